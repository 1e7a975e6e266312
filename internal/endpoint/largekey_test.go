package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
)

// largeKeys has a send key frames of 1 MB to b, whose link is fast, and to c. It returns how many of 10,000 pictures each played.
func largeKeys(t *testing.T, seed uint64, kbps time.Duration) (shown [2]int) {
	perByte := 8 * time.Millisecond / kbps
	w := newWorld(t, seed)
	a, b, c := w.dial("a", "a's"), w.dial("b", "b's"), w.dial("c", "c's")
	b.slow, c.slow = true, true
	a.size = func(o frame.Order) int {
		if o.Key {
			return 1_000_000
		}
		return 30
	}
	var free time.Duration // when c's downlink, which holds a second, is next idle
	w.drops = func(to netip.AddrPort, bytes int) bool {
		if free, w.lag = max(free, w.Now()), 0; to != c.addr || free > w.Now()+time.Second {
			return to == c.addr
		}
		free += time.Duration(bytes) * perByte
		w.lag = free - w.Now()
		return false
	}
	for i, d := range []*device{b, c} {
		d.read = func(f frame.Played) {
			if f.Kind == event.Video && !f.DecodeOnly {
				shown[i]++
			}
		}
	}
	w.run(200 * time.Second)
	return shown
}

// A key frame takes longer to reach c than c remembers frame numbers for. Its link has barely room for a picture, so it may be sent none.
func TestThePictureCanStartForOneOfAGroupHoweverLongItsKeyFrameTakes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := range uint64(4) {
		if shown := largeKeys(t, seed, 180); shown[0] > 9000 && shown[1] > 0 {
			return
		}
	}
	t.Error("in no call did both have a picture")
}

func TestThePictureAlwaysStartsForOneOfAGroupThatHasBarelyRoomForIt(t *testing.T) {
	need.Time(t)
	need.Fix(t, "E1c")
	for seed := range uint64(4) {
		if shown := largeKeys(t, seed, 160); shown[0] < 9000 || shown[1] == 0 {
			t.Fatalf("seed %d: of 10,000 pictures, b played %d and c %d", seed, shown[0], shown[1])
		}
	}
}
