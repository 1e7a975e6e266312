package signalling_test

import (
	"testing"
	"time"
)

func (r *rig) asks() (sum int) {
	r.each(func(n *node) { sum += n.asks })
	return sum
}

func TestANewcomerOnAClearLinkAddsLittleToSwampedCoordinators(t *testing.T) {
	r := newRig(t, 1)
	r.each(func(n *node) { n.paused = true })
	r.say(time.Second)
	r.wantAsks(1, 1, 1, 0, 0)
	r.Run(4 * time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
	if r.Run(10 * time.Second); r.asks() > 7 {
		t.Errorf("it asked %d times in 10 s", r.asks())
	}
}

func TestAPartyThatIsToldOfAQueueSoonAsksAMajorityAndTheRestLater(t *testing.T) {
	r := newRig(t, 1)
	r.nodes[0].welcome.Busy = true
	r.say(time.Second)
	r.each(func(n *node) { n.paused, n.asks = true, 0 })
	if r.say(5 * time.Second); r.asks() != 3 {
		t.Errorf("it asked %d in 5 s", r.asks())
	}
	r.Run(r.Now() + 5*time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
}

func TestOnlyANewcomersSecondHopeIsMarkedAsAHedge(t *testing.T) {
	for _, first := range []node{{paused: true}, {hint: time.Second}} {
		r := newRig(t, 1)
		r.nodes[0] = first
		r.say(time.Second)
		r.hello.Broadcast = 2 // as for a removal, which must not be put off
		r.say(time.Second)
		for i, n := range r.nodes {
			if n.hedged != (first.paused && i == 1) {
				t.Errorf("with the first paused: %v, coordinator %d had a hedge: %v", first.paused, i, n.hedged)
			}
		}
	}
}

func TestANewcomerWhoseHedgesAreTurnedAwayWaitsForItsFirstAskButNotForEver(t *testing.T) {
	r := newRig(t, 1)
	r.each(func(n *node) { n.swamped = true })
	r.nodes[0].paused = true
	r.say(3 * time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
	r.Run(3100 * ms)
	r.wantAsks(1, 2, 1, 1, 1)
	r.wantTold()
}

func TestAPartyWaitsLongerForItsPeerAtABusyCoordinatorBeforeItDoesAtAll(t *testing.T) {
	r := newRig(t, 1)
	r.each(func(n *node) { n.welcome.Busy = true })
	r.hello.Wait, r.hello.Seen[1] = true, 1
	r.say(9 * time.Second)
	r.wantAsks(1, 0, 0, 0, 0)
	r.Run(11 * time.Second)
	r.wantAsks(1, 1, 1, 1, 1)
}
