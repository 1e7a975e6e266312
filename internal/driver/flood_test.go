package driver

import (
	"runtime"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// A peer need not wait for acknowledgements, so it can send messages as fast as the link carries them.
func TestMessagesThatNobodyListensToTakeLittleMemory(t *testing.T) {
	heap := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc)
	}
	var q Events
	before := heap()
	for range 70_000 {
		q.Add(event.Message{From: "mallory", Data: make([]byte, 4096)})
	}
	if held := heap() - before; held > 32<<20 {
		t.Errorf("the queue holds %d MB", held>>20)
	}
	runtime.KeepAlive(&q)
}
