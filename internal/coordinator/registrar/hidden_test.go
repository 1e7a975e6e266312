package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// hide has m lose its name to another device while it is silent, and returns that one.
func hide(c *cluster) (peer, next *guest, hidden *meet.Silence) {
	peer, hider, next := c.dial("a", "a's"), c.dial("m", "phone"), c.dial("m", "laptop")
	peer.enter()
	w := hider.enter()
	hidden = &peer.Peers[w.Slot]
	next.enter(peer)
	*hidden = meet.Silence{Holder: hider.holder(), Ms: 20, Granted: w.Version, Live: true}
	return peer, next, hidden
}

func (g *guest) hangUp() {
	g.Left = true
	g.say()
}

func TestAPartyThatAPeerHearsIsListedAgain(t *testing.T) {
	c := newCluster(t, 0)
	peer, next, hidden := hide(c)
	c.talk(1, peer, next)
	next.hangUp()
	hidden.Ms = meet.FreeAfter.Milliseconds()
	peer.say()
	c.wantTold("m", "joined 0", "replaced 0", "joined 0", "hung_up 0")
	hidden.Ms = 20
	c.talk(15, peer)
	c.wantTold("m", "joined 0", "replaced 0", "joined 0", "hung_up 0", "joined 1")
}

func TestPacketsThatWaitedForASleeperBringBackNoPartyThatHasCrashed(t *testing.T) {
	c := newCluster(t, 0)
	peer, next, hidden := hide(c)
	next.hangUp()
	for woke := c.now(); c.now() < woke+10*time.Second; c.run(500 * time.Millisecond) {
		hidden.Ms = (c.now() - woke).Milliseconds()
		peer.say()
	}
	c.wantTold("m", "joined 0", "replaced 0", "joined 0", "hung_up 0")
}

func TestLateHellosOfAPartyThatHasJustWokenBringNobodyBack(t *testing.T) {
	c := newCluster(t, 0)
	peer, next, hidden := hide(c)
	next.hangUp()
	hidden.Live = false
	c.talk(2, peer)
	c.wantTold("m", "joined 0", "replaced 0", "joined 0", "hung_up 0")
}

func TestTheLastWordsOfADevicesLaterStayBringBackNoEarlierOne(t *testing.T) {
	c := newCluster(t, 0)
	peer, next, hidden := hide(c)
	next.hangUp()
	again := c.dial("m", "phone")
	hidden.Granted = again.enter().Version
	again.hangUp()
	c.talk(2, peer)
	c.wantTold("m", "joined 0", "replaced 0", "joined 0", "hung_up 0", "joined 0", "hung_up 0")
}

func TestAPeerIsToldThatAStayHasNoPlaceHoweverOftenItsDeviceHasRedialled(t *testing.T) {
	expectToldAfterRedials(t, func(*cluster) {})
}

func TestAPeerIsToldThatAStayFromBeforeARestartHasNoPlace(t *testing.T) {
	need.Fix(t, "CB4")
	expectToldAfterRedials(t, func(c *cluster) {
		for _, n := range c.nodes {
			n.registrar.Roster().Found(c.now())
			n.registrar.Apply(c.now(), c.now(), roster.Entry{Seeded: c.now()})
		}
		c.restart()
	})
}

func expectToldAfterRedials(t *testing.T, first func(*cluster)) {
	c := newCluster(t, 0)
	peer, last := c.dial("a", "a's"), c.dial("m", "m's")
	peer.enter()
	hidden := last.enter()
	first(c)
	for range 20 {
		last = c.dial("m", "m's")
		last.enter(peer)
	}
	last.hangUp()
	peer.Peers[hidden.Slot] = meet.Silence{Holder: last.holder(), Ms: 20, Granted: hidden.Version}
	if _, w := peer.say(); !slices.Contains(w.Forgotten, hidden.Version) {
		t.Errorf("the places that are forgotten are %v, and not %v", w.Forgotten, hidden.Version)
	}
}
