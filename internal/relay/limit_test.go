package relay

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// crowdedTicks has each party of ten calls send 200 packets a tick, a tenth fewer after each in which the relay is crowded if they yield, and lose a share on the way.
// It returns the ticks after which the relay said that it was crowded, and whether it ever said that it was near a limit.
func crowdedTicks(t *testing.T, yield bool, loss func(tick, party int, rate float64) float64) (crowded []int, near bool) {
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
		if r.Tick(r.now, r.send); r.Load().Health == nearHealth {
			near = true
		} else if r.Load().Health < 1 {
			crowded = append(crowded, tick)
		}
		if r.standing.Load().lowest(Peer{}) != wire.NewCall {
			t.Fatalf("it refuses calls at tick %d", tick)
		}
	}
	return crowded, near
}

func TestARelayIsCrowdedOnlyByLossThatAllShareAndThatFallsAsTheySlowDown(t *testing.T) {
	for name, c := range map[string]struct {
		yield       bool
		loss        func(tick, party int, rate float64) float64
		least, most int
	}{
		"no loss":             {true, func(int, int, float64) float64 { return 0 }, 0, 0},
		"13 on bad networks":  {true, func(_, party int, _ float64) float64 { return 0.3 * float64(min(party/7, 1)) }, 0, 0},
		"16 on bad networks":  {true, func(_, party int, _ float64) float64 { return 0.3 * float64(min(party/4, 1)) }, 1, 3},
		"short outages":       {true, func(tick, _ int, _ float64) float64 { return 0.6 * float64(tick%10/9) }, 0, 0},
		"trying direct paths": {true, func(tick, _ int, _ float64) float64 { return 0.05 * float64(1-min(tick/8, 1)) }, 0, 0},
		"all on bad networks": {true, func(int, int, float64) float64 { return 0.12 }, 1, 3},
		"all at their floor":  {false, func(int, int, float64) float64 { return 0.12 }, 1, trialTicks},
		"a limit":             {true, func(_, _ int, rate float64) float64 { return 1 - 100/rate }, 6, 7},
	} {
		got, near := crowdedTicks(t, c.yield, c.loss)
		if len(got) < c.least || len(got) > c.most {
			t.Errorf("%s: crowded after ticks %v, want %d to %d of them", name, got, c.least, c.most)
		}
		if near != (name == "a limit") {
			t.Errorf("%s: near a limit is %v", name, near)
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

func TestALimitIsKeptInMindUntilMoreHasPassedOrTwoMinutesHave(t *testing.T) {
	met := func() (f *hiddenLimit, tick func(packets, loss float64, times int)) {
		f = new(hiddenLimit)
		tick = func(packets, loss float64, times int) {
			for range times {
				f.observe(lossSurvey{calls: 4, packets: packets, losses: slices.Repeat([]float64{loss}, 8)}, 4)
			}
		}
		tick(2000, 0.3, 4)
		tick(1700, 0.03, 1) // the cure shows in the packets before the last holes have passed
		tick(1200, 0, 2)
		return f, tick
	}
	f, tick := met()
	if f.near(0) || !f.fitsAnother() {
		t.Error("well under its limit, it has no room")
	}
	if tick(1600, 0, 2); f.near(0) || f.fitsAnother() {
		t.Error("with no room for another call, it should let none move in, and slow none down")
	}
	if tick(1900, 0, 2); !f.near(0) {
		t.Error("it lets its calls climb back into the limit")
	}
	if tick(1900, 0, knownTicks); f.near(0) {
		t.Error("it never forgets")
	}
	f, tick = met()
	if tick(2200, 0, 2); f.near(0) {
		t.Error("it believes in a limit that has been passed")
	}
}

func TestOneMemberCannotHoldARelayNearItsLimitBySkippingCounters(t *testing.T) {
	r := newRig(t, Config{Capacity: 20})
	r.gauge.in = hiddenLimit{limit: 100_000, known: knownTicks}
	c := r.seated(1, 0)
	for tick := range 6 {
		c.counter += 95_000
		for range 300 {
			r.deliver(c.peer, c.sealed(wire.Media, 100, 0))
		}
		if r.now = r.Tick(r.now, r.send); r.Load().Health < 1 {
			t.Fatalf("300 packets a tick slow every call down, at tick %d", tick)
		}
	}
}

func TestARelaySeesALimitThatSparesAFifthOfItsParties(t *testing.T) {
	crowded, _ := crowdedTicks(t, true, func(_, party int, rate float64) float64 { return (1 - 100/rate) * float64(min(party/4, 1)) })
	if len(crowded) == 0 {
		t.Error("it never asked its calls to slow down")
	}
}

func TestCallsThatSlowedDownForALimitMayClimbBackToIt(t *testing.T) {
	f := new(hiddenLimit)
	tick := func(packets, fill, loss float64, times int) {
		for range times {
			f.observe(lossSurvey{calls: 4, packets: packets, fill: fill, losses: slices.Repeat([]float64{loss}, 8)}, 4)
		}
	}
	tick(2000, 1, 0.6, 6)
	tick(2000, 0.4, 0.6, 3) // they have slowed down, but their reports are older
	if tick(2400, 0.6, 0, 2); f.near(0) {
		t.Error("at 72% of the bytes that passed, it slows them down")
	}
	if tick(2400, 0.8, 0, 2); !f.near(0) {
		t.Error("at 96% it does not")
	}
}

func TestSeatsThatAHiddenLimitKeepsBackAreNotOfferedAndSoonTriedAgain(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Reserve: 5})
	r.gauge.out = hiddenLimit{known: knownTicks, seats: 2}
	for call := range uint32(4) {
		if offered := r.Entry().Admits(table.NewCall); offered != max(2-int(call), 0) || admitted(r.caller(call, 0).join(wire.NewCall)) != (offered > 0) {
			t.Fatalf("call %d was offered %d seats", call, offered)
		}
	}
	if r.wait(40 * time.Second); r.Entry().Admits(table.NewCall) < 5 {
		t.Errorf("after 40 s with no loss it offers %+v", r.Entry().Load)
	}
}

func TestPartiesOnBadNetworksCrowdNoRelayWhileOthersLoseNothing(t *testing.T) {
	need.Fix(t, "K118")
	sixteen := func(_, party int, _ float64) float64 { return 0.3 * float64(min(party/4, 1)) }
	if got, _ := crowdedTicks(t, true, sixteen); len(got) > 0 {
		t.Errorf("crowded after ticks %v", got)
	}
}
