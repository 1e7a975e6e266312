package consensus

import (
	linked "container/list"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// pending are the times at which the reads and the waits for room that are under way began, oldest first.
type pending struct {
	mu    sync.Mutex
	began linked.List
}

func (p *pending) begin() (end func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	e := p.began.PushBack(time.Now())
	return func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.began.Remove(e)
	}
}

// longest returns how long the oldest has taken.
func (p *pending) longest() time.Duration {
	p.mu.Lock()
	defer p.mu.Unlock()
	if e := p.began.Front(); e != nil {
		return time.Since(e.Value.(time.Time))
	}
	return 0
}

// A timedFile counts its reads as pending. A slow write matters only to whoever waits for it, and Pebble makes most in the background.
type timedFile struct {
	vfs.File
	pending *pending
}

func (f timedFile) Read(b []byte) (int, error) {
	defer f.pending.begin()()
	return f.File.Read(b)
}

func (f timedFile) ReadAt(b []byte, offset int64) (int, error) {
	defer f.pending.begin()()
	return f.File.ReadAt(b, offset)
}
