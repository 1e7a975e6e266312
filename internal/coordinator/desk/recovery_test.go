package desk_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
)

// lose empties every disk, while a relay hears one seat.
func (c *cluster) lose(seat uint32) {
	c.wipe()
	for _, n := range c.nodes {
		n.desk.Seats(c.now(), "eu-0", []uint32{seat})
	}
}

// It would not have checked in for five minutes.
func TestAPartyThatHangsUpIsToldOfThoughTheRosterHasLostIt(t *testing.T) {
	c := newCluster(t, 0)
	a := c.dial("a", "phone")
	c.lose(a.enter().Seat)
	a.Left = true
	for a.at = range c.nodes {
		a.say()
	}
	c.wantTold("a", "hung_up 0")
}

// The ending came late, so the two talk at the seat from before it.
func TestANewcomerJoinsThoseWhoTalkInAnEarlierVisitThoughTheRosterIsLost(t *testing.T) {
	c := newCluster(t, 0)
	in := c.gather("a", "b")
	_, w := in[0].say()
	c.remove("", in[0].Issued-time.Second)
	c.lose(w.Seat)
	if got := c.dial("c", "c's").enter(in...); got.Seat != w.Seat || got.Slot < 2 {
		t.Errorf("it has slot %d of seat %x, and they talk at %x", got.Slot, got.Seat, w.Seat)
	}
}

// One coordinator's backends.pem is old, so it takes the token.
func TestAPlaceIsNotPutBackForAKeyThatTheMajorityLacks(t *testing.T) {
	c := newCluster(t, 0)
	list := func(keys ...string) {
		for i, key := range keys {
			c.nodes[i].desk.List(roster.Listed{Trusted: []string{key}, Signers: []string{key}})
		}
		c.run(time.Second)
	}
	list("stolen", "stolen", "stolen")
	thief := c.dial("thief", "phone")
	thief.Signer = "stolen"
	seat := thief.enter().Seat
	list("stolen", "new", "new")
	c.lose(seat)
	list("stolen", "new", "new")
	thief.say()
	c.run(time.Second)
	c.run(time.Second)
	c.wantTold("thief")
}

func TestPartiesMeetInARoomThatWasLastLeftWhileTheDateWasAhead(t *testing.T) {
	c := newCluster(t, 0)
	first := c.gather("first")[0]
	c.group.Skew, first.Left = 365*24*time.Hour, true
	first.say()
	c.group.Skew = 0
	c.run(time.Hour)
	a, b := c.dial("a", "a's"), c.dial("b", "b's")
	a.enter()
	if w := b.enter(); len(w.Notes) != 1 || w.Apart != "" {
		t.Errorf("it has %d notes, and is told %q", len(w.Notes), w.Apart)
	}
}
