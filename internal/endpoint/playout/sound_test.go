package playout

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func TestAnApplicationWithItsOwnBufferGetsSoundAsSoonAsItIsInOrder(t *testing.T) {
	ready := [...]time.Duration{30 * ms, 50 * ms, 110 * ms, 90 * ms, 111 * ms, 130 * ms}
	var read [len(ready)]time.Duration
	s := New(event.Microphone, 0, &Pace{ToPlay: 35 * ms}, func(n uint32, why string) { t.Errorf("frame %d was lost: %s", n, why) })
	for now := ms; now < time.Second; now += ms {
		for n, at := range ready {
			if at == now {
				s.Offer(now, 0, Frame{Played: frame.Played{Number: uint32(n), Captured: time.Duration(n) * 20 * ms}})
			}
		}
		for f, ok := s.Read(now, 0); ok; f, ok = s.Read(now, 0) {
			read[f.Number] = now
		}
	}
	if want := [...]time.Duration{30 * ms, 50 * ms, 110 * ms, 110 * ms, 111 * ms, 130 * ms}; read != want {
		t.Errorf("frames were read at %v, want %v", read, want)
	}
	if s.pace.tardy > firstLeeway {
		t.Errorf("a wait for a missing frame was taken for a reader that is %v late", s.pace.tardy)
	}
}
