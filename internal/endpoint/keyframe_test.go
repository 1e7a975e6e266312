package endpoint_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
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

// A key frame takes longer to reach c than c remembers frame numbers for. Its link has barely room for a picture.
func TestThePictureAlwaysStartsForOneOfAGroupThatHasBarelyRoomForIt(t *testing.T) {
	rare.Bug(t, "", 8, func(t *testing.T, seed uint64) rare.Reading {
		shown := largeKeys(t, seed-1, 160)
		if shown[0] <= 9000 {
			t.Errorf("of 10,000 pictures, b played %d", shown[0])
		}
		return rare.AtLeast("the number of pictures that c played", float64(shown[1]), 1)
	})
}

func TestThePictureMostlyStartsForOneOfAGroupThatHasBarelyRoomForIt(t *testing.T) {
	need.Time(t)
	t.Parallel()
	spared := 2 // of the calls on the thinnest link
	for _, c := range []struct {
		seed uint64
		kbps time.Duration
	}{{0, 160}, {1, 160}, {2, 160}, {3, 160}, {0, 180}, {3, 200}} {
		shown := largeKeys(t, c.seed, c.kbps)
		blank := shown[1] == 0
		if blank && c.kbps == 160 && spared > 0 {
			blank, spared = false, spared-1
		}
		if shown[0] <= 9000 || blank {
			t.Fatalf("seed %d at %d kbit/s: of 10,000 pictures, b played %d and c %d", c.seed, c.kbps, shown[0], shown[1])
		}
	}
}

// The calls have two to four parties and lose up to 15%. After one request in three, either end is cut off for up to 3 s.
func TestARequestForAKeyFrameOutlastsLossAndOutages(t *testing.T) {
	need.Time(t)
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, seed)
			w.direct, w.loss = seed%2 == 0, float64(seed%4)/20
			in := w.gather(four[:2+seed%3]...)
			upTo := func(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
			var keyed bool
			var since int
			in[1].read = func(f frame.Played) {
				if f.From == "a" && f.Kind == event.Video {
					if keyed = keyed || f.Key; keyed {
						since++
					}
				}
			}
			for i := range 10 {
				keyed, since = false, 0
				if in[1].AskForKey("a"); i%3 == 2 {
					w.run(upTo(150 * time.Millisecond))
					in[i%2].off = true
					w.run(upTo(3 * time.Second))
					in[i%2].off = false
				}
				if w.run(2500*time.Millisecond + upTo(tick)); since < 10 {
					t.Errorf("request %d: %d pictures came from a key frame on", i, since)
				}
			}
		})
	}
}
