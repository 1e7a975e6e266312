package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// An hour from a camera that jitters, and now and then pauses or changes its rate.
func TestAHistoryNeverCountsTooFewAndSeldomManyMore(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 1))
	var h History
	var times []time.Duration
	for at, every := time.Duration(0), time.Second/30; at < time.Hour; at += every {
		if dice.IntN(5000) == 0 {
			at, every = at+time.Duration(dice.IntN(3))*time.Second, time.Second/time.Duration(10+dice.IntN(21))
		}
		times = append(times, at+time.Duration(dice.IntN(10))*time.Millisecond)
		h.Note(event.Camera, times[len(times)-1], uint32(len(times)-1))
	}
	for at := time.Duration(0); at < time.Hour+time.Second; at += 77 * time.Millisecond {
		want, _ := slices.BinarySearch(times, at+1)
		if got := int(h.By(at, body.Counts{event.Video: uint32(len(times))})[event.Video]); got < want || got > want+8 {
			t.Fatalf("by %v it says %d, and there were %d", at, got, want)
		}
		if got := int(h.Before(at, body.Counts{event.Video: uint32(len(times))})[event.Video]); got > want || got < want-8 {
			t.Fatalf("before %v it says %d, and there were %d", at, got, want)
		}
	}
}
