package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

// proves sends a marker and four full packets for each frame of 20 s, and returns when the proof held, or 0.
// Delay says how long a marker takes, after so many bytes of ours.
func proves(loss float64, delay func(r *rand.Rand, at time.Duration, load int) time.Duration) time.Duration {
	var p Proof
	random, load, lost := rand.New(rand.NewPCG(1, 2)), 0, 0
	for at := time.Duration(0); at < 20*time.Second; at += 33 * ms {
		if p.Marked(at+delay(random, at, load), at, "relay:a"); p.Holds() {
			return at
		}
		for range 4 {
			if load += fullSize; random.Float64() < loss {
				lost++
			} else {
				p.Carried(fullSize, lost)
				lost = 0
			}
		}
	}
	return 0
}

func TestOnlyALinkWithRoomProvesLong(t *testing.T) {
	still := func(*rand.Rand, time.Duration, int) time.Duration { return 300 * ms }
	for name, c := range map[string]struct {
		loss   float64
		delay  func(r *rand.Rand, at time.Duration, load int) time.Duration
		within time.Duration // 0 for never
	}{
		"a satellite":       {0.01, still, time.Second},
		"a lossy satellite": {0.04, still, 3 * time.Second},
		"clocks that part":  {0, func(_ *rand.Rand, at time.Duration, _ int) time.Duration { return 300*ms + at/1000 }, time.Second},
		"clocks that close": {0, func(_ *rand.Rand, at time.Duration, _ int) time.Duration { return 300*ms - at/1000 }, time.Second},
		"a busy host": {0.01, func(r *rand.Rand, _ time.Duration, _ int) time.Duration {
			return 300*ms + time.Duration(r.IntN(2)*r.IntN(5000))*time.Microsecond
		}, 2 * time.Second},

		"a full queue": {stillTrial.full, still, 0},
		"a queue that is only just full": {0.035, func(r *rand.Rand, _ time.Duration, _ int) time.Duration {
			return 450*ms + time.Duration(r.IntN(1000))*time.Microsecond // half on the floor, as in jam 493
		}, 0},
		"a queue that drains": {0, func(_ *rand.Rand, at time.Duration, _ int) time.Duration { return 600*ms - at/200 }, 0},
		"a queue that keeps what we add, at 100 Mbit/s": {0, func(_ *rand.Rand, _ time.Duration, load int) time.Duration {
			return 600*ms + time.Duration(load)*80
		}, 0},
	} {
		if got := proves(c.loss, c.delay); got > c.within || got == 0 && c.within != 0 {
			t.Errorf("%s: proved long after %v, want within %v (0s is never)", name, got, c.within)
		}
	}
}

func TestAQueueThatChangesDirectionIsNotTakenForALongLink(t *testing.T) {
	var l Lead
	for i := range time.Duration(12) {
		out, back := 520*ms, 20*ms
		if i >= 6 {
			out, back = back, out
		}
		pair{}.exchange(&l, i*600*ms, out, back, [2]time.Duration{540 * ms, 30 * ms})
	}
	if most, _ := l.Most(8 * time.Second); most < 0 {
		t.Errorf("frames are taken to be %v younger than they are", -most)
	}
}

func TestALinkThatBecomesMuchShorterMustProveItselfAgain(t *testing.T) {
	var l Lead
	l.RequireProof()
	links := [2]time.Duration{580 * ms, 30 * ms}
	pair{}.exchange(&l, 0, 290*ms, 290*ms, links)
	if l.Proof(Way{}).holds = true; !l.Assumed(time.Second) {
		t.Fatal("a satellite is not believed")
	}
	for i := range time.Duration(5) {
		pair{}.exchange(&l, (i+1)*time.Second, 150*ms, 400*ms, links)
	}
	if l.Assumed(6 * time.Second) {
		t.Error("the jam that took its place is believed too")
	}
}
