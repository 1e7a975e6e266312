package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// lose empties every disk, while a relay hears one seat.
func (c *cluster) lose(seat uint32) {
	c.wipe()
	for _, n := range c.nodes {
		n.registrar.Seats(c.now(), "eu-0", []uint32{seat})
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
			c.nodes[i].registrar.List(roster.Listed{Trusted: []string{key}, Signers: []string{key}})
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

// While the roster is new, it would put back any true place.
func TestAPlaceThatIsAlteredOrAnothersIsNotPutBack(t *testing.T) {
	c := newCluster(t, 0)
	a := c.dial("a", "phone")
	c.lose(a.enter().Seat)
	lies := []func(*guest){
		func(g *guest) { g.Call = "other" },
		func(g *guest) { g.Party = "other" },
		func(g *guest) { g.Stay++ },
		func(g *guest) { g.Device = []byte("other") },
		func(g *guest) { g.Key = []byte("other") },
		func(g *guest) { g.Issued += time.Second },
	}
	for i := range a.Place {
		lies = append(lies, func(g *guest) { g.Place = slices.Clone(g.Place); g.Place[i] ^= 1 })
	}
	for i, lie := range lies {
		g := *a
		lie(&g)
		if _, shown := c.nodes[0].registrar.Removals(g.Caller, g.Hello); shown {
			t.Errorf("lie %d is believed", i)
		}
	}
	if _, shown := registrar.New(registrar.Config{Secret: []byte("another cluster's")}).Removals(a.Caller, a.Hello); shown {
		t.Error("another cluster believes it")
	}
	a.say()
	c.run(time.Second)
	c.wantTold("a", "joined 0")
}

// Its stay ended so long ago that the roster has forgotten how.
func TestAnOldPlacePutsNobodyOutAfterTheRosterIsLost(t *testing.T) {
	c := newCluster(t, 0)
	old := c.dial("a", "phone")
	old.enter()
	c.run(30 * time.Minute)
	in := c.gather("a", "b", "c", "d")
	_, w := in[0].say()
	c.lose(w.Seat)
	old.say()
	c.run(time.Second)
	for _, g := range in {
		g.say()
	}
	c.run(time.Second)
	for _, g := range in {
		if _, w := g.say(); w.Pending || w.Refused != "" || w.Place != nil {
			t.Errorf("%s got %+v", g.Party, w)
		}
	}
}

// The other two coordinators know that the call is under way.
func TestANamesakeDoesNotPutOutATalkerThroughARegistrarThatHearsNoRelay(t *testing.T) {
	c := newCluster(t, 0)
	a := c.dial("a", "phone")
	seat := a.enter().Seat
	c.wipe()
	for _, n := range c.nodes[:2] {
		n.registrar.Seats(c.now(), "eu-0", []uint32{seat})
	}
	c.run(3 * roster.TellEvery)
	namesake := c.dial("a", "laptop")
	if namesake.at = 2; namesake.ask(a).Refused != meet.InUse {
		t.Errorf("the backend is told %q", c.told("a"))
	}
}
