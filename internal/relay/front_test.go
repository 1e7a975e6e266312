package relay

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// crowdedTicks has each party of ten calls send 200 packets a tick, a tenth fewer after each in which the relay is crowded if they yield, and lose a share on the way.
// It returns the ticks after which the relay said that it was crowded.
func crowdedTicks(t *testing.T, yield bool, loss func(tick, party int, rate float64) float64) (crowded []int) {
	r, random := newRig(t, Config{Capacity: 20}), rand.New(rand.NewPCG(1, 2))
	var parties []*caller
	for n := range 20 {
		parties = append(parties, r.seated(uint32(n/2), wire.Slot(n%2)))
	}
	for tick := range 40 {
		rate := 200.0
		if yield {
			rate *= math.Pow(0.9, float64(len(crowded)))
		}
		for n, c := range parties {
			for range int(rate) {
				if packet := c.sealed(wire.Media, 100, 0); random.Float64() >= loss(tick, n, rate) {
					r.deliver(c.peer, packet)
				}
			}
		}
		if r.Tick(r.now, r.send); r.Load().Health < 1 {
			crowded = append(crowded, tick)
		}
		if _, ok := r.room(wire.NewCall); !ok {
			t.Fatalf("it refuses calls at tick %d", tick)
		}
	}
	return crowded
}

func TestARelayIsCrowdedOnlyByLossThatAllShareAndThatFallsAsTheySlowDown(t *testing.T) {
	for name, c := range map[string]struct {
		yield       bool
		loss        func(tick, party int, rate float64) float64
		least, most int
	}{
		"no loss":              {true, func(int, int, float64) float64 { return 0 }, 0, 0},
		"most on bad networks": {true, func(_, party int, _ float64) float64 { return 0.3 * float64(min(party/4, 1)) }, 0, 0},
		"short outages":        {true, func(tick, _ int, _ float64) float64 { return 0.6 * float64(tick%10/9) }, 0, 0},
		"trying direct paths":  {true, func(tick, _ int, _ float64) float64 { return 0.05 * float64(1-min(tick/8, 1)) }, 0, 0},
		"all on bad networks":  {true, func(int, int, float64) float64 { return 0.12 }, 1, 3},
		"all at their floor":   {false, func(int, int, float64) float64 { return 0.12 }, 1, trialTicks},
		"a limit":              {true, func(_, _ int, rate float64) float64 { return 1 - 100/rate }, 6, 7},
	} {
		if got := crowdedTicks(t, c.yield, c.loss); len(got) < c.least || len(got) > c.most {
			t.Errorf("%s: crowded after ticks %v, want %d to %d of them", name, got, c.least, c.most)
		}
	}
}

func TestAFewCallsThatFeignLossCrowdNoRelay(t *testing.T) {
	r := newRig(t, Config{Capacity: 20})
	var parties []*caller
	for n := range 12 {
		parties = append(parties, r.seated(uint32(n/4), wire.Slot(n%4)))
	}
	for tick := range 10 {
		for _, c := range parties {
			for range 100 {
				c.sealed(wire.Media, 100, 0)
				r.deliver(c.peer, c.sealed(wire.Media, 100, 0))
			}
		}
		if r.Tick(r.now, r.send); r.Load().Health < 1 {
			t.Fatalf("it is crowded at tick %d", tick)
		}
	}
}
