package playout

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

func TestTheLastFrameNumberDoesNotWrap(t *testing.T) {
	verdicts := 0
	s := New(event.Microphone, math.MaxUint32-1, new(Pace), func(uint32, string) {
		if verdicts++; verdicts > 2 {
			t.Fatal("the verdicts began again from 0")
		}
	})
	for i, number := range []uint32{math.MaxUint32 - 1, math.MaxUint32, math.MaxUint32} {
		now := time.Duration(i+1) * time.Second
		s.Offer(now, 0, Frame{Played: frame.Played{Kind: event.Audio, Number: number, Captured: now}})
		s.Read(now+frame.Deadline-time.Millisecond, 0)
	}
}
