package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The talker's relay is first heard 8 s after the coordinators start. Their disks are blank, or list it.
func TestANamesakeWaitsForARelayThatIsSlowToBeHeardAfterALoss(t *testing.T) {
	for _, listed := range [][]string{nil, {"eu-0"}} {
		c := newCluster(t, 0)
		a := c.dial("a", "phone")
		seat := a.enter().Seat
		c.wipe()
		for _, n := range c.nodes {
			n.registrar.Expect(listed, listed == nil)
		}
		c.After(6*time.Second, func() { c.nodes[0].registrar.Seats(c.now(), "eu-0", []uint32{seat}) })
		namesake := c.dial("a", "laptop")
		for range 60 {
			namesake.say()
			c.run(100 * time.Millisecond)
		}
		if namesake.ask(a).Refused != meet.InUse {
			t.Errorf("with %q listed, the backend is told %q", listed, c.told("a"))
		}
	}
}

func TestARelayThatStaysSilentHoldsUpNewCallsForOnlyTenSeconds(t *testing.T) {
	c := newCluster(t, 0)
	began := c.now()
	c.wipe()
	c.nodes[0].registrar.Expect([]string{"dead"}, false)
	if c.dial("a", "phone").enter(); c.now()-began > 11*time.Second {
		t.Errorf("it took %v", c.now()-began)
	}
}

func TestEveryCallThatARelayHearsIsNotifiedAfterALossAndIsPartialMeanwhile(t *testing.T) {
	c := newCluster(t, 0)
	seats := []uint32{c.dial("a", "phone").enter().Seat}
	for seat := range uint32(200) {
		seats = append(seats, seat)
	}
	c.wipe()
	d := c.nodes[0].registrar
	d.Seats(c.now(), "eu-0", slices.Clone(seats))
	if !d.MayLack(c.now(), "c1") || d.MayLack(c.now(), "idle") {
		t.Error("it is wrong about which call it may lack parties of")
	}
	for range 30 {
		notified := d.Recall(c.now(), "eu-0")
		if c.run(500 * time.Millisecond); len(notified) > 64 {
			t.Fatalf("%d are summoned at once", len(notified))
		}
		for _, s := range notified {
			seats = slices.DeleteFunc(seats, func(seat uint32) bool { return seat == s.Seat })
		}
	}
	if len(seats) > 0 || d.Recall(c.now(), "eu-0") != nil {
		t.Errorf("%d were never summoned, or some still are", len(seats))
	}
}

// Of two stays that only the store still has, one shows its place and one has crashed.
func TestAStayThatIsRecoveredLeavesUnlessItShowsItsPlace(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b")
	joins := c.nodes[0].registrar.Roster().Events(0, 2)
	c.wipe()
	c.group.Propose(c.nodes[0], []roster.Entry{{Recovered: joins}, {Recovered: joins}})
	c.talk(12, in[0])
	c.wantTold("a", "joined 0", "joined 0")
	c.wantTold("b", "joined 0", "unknown 0")
}

// The one that lives checks in only under every other leader.
func TestACrashIsToldOfThoughTheLeaderKeepsChanging(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("lives", "crashes")
	for term := range 7 {
		if c.run(2*time.Minute + time.Second); term%2 == 1 {
			in[0].say()
		}
		if c.run(time.Second); term < 5 {
			c.wantTold("crashes", "joined 0")
		}
		c.restart()
	}
	c.wantTold("lives", "joined 0")
	c.wantTold("crashes", "joined 0", "timeout 0")
}
