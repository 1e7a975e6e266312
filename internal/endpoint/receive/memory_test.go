package receive

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func heap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

// The application reads all that is due. The sender's frames lack a piece, or their reference, or are dated an hour ahead.
func TestNoSenderMakesAReceiverHoldMuchMemory(t *testing.T) {
	const most, now = 32 << 20, time.Minute
	lead := new(clock.Lead)
	lead.Arrived(now, now, 0)
	lead.Claimed(now, now, clock.Claim{Lead: 10 * time.Millisecond})
	before, peak := heap(), 0
	r := New(0, "mallory", body.Counts{}, lead, func(time.Duration, event.Event) {})
	var counter uint32
	var seq [frame.MaxLayers]uint32
	send := func(layer int, number uint32, v body.Video, withhold int) {
		v.Data = make([]byte, 900*body.MaxPiece-20)
		pieces := slices.Collect(slices.Chunk(v.Append(nil), body.MaxPiece))
		for i, data := range pieces[:len(pieces)-withhold] {
			piece := body.Piece{Frame: number, Index: i, Count: len(pieces), Data: data}
			r.Media(now, counter, &body.Media{Tail: body.Source, Layer: layer, Seq: seq[layer], Data: piece.Append(nil)}, "direct")
			counter, seq[layer] = counter+1, seq[layer]+1
		}
		for ok := true; ok; {
			_, ok = r.Read(now)
		}
		if number%10 == 9 {
			peak = max(peak, heap()-before)
		}
	}
	for layer := range frame.MaxLayers {
		for n := range uint32(60) {
			send(layer, 1000+n, body.Video{Back: 500}, int(n%2))
		}
	}
	t.Logf("unfinished frames: %d MB", peak>>20)
	for n := range uint32(150) {
		send(0, 2000+n, body.Video{Captured: time.Hour}, 0)
	}
	if peak > most {
		t.Errorf("one sender made it hold %d MB", peak>>20)
	}
	runtime.KeepAlive(r)
}
