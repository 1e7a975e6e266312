package registrar_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// apartAtRegistrars lets two parties in, each at a registrar of its own.
func apartAtRegistrars(t *testing.T) (c *cluster, a, b *guest) {
	c = newCluster(t, 0)
	c.run(time.Second / 2)
	a, b = c.dial("a", "a's"), c.dial("b", "b's")
	a.at, b.at = 1, 2
	a.enter()
	b.enter()
	c.run(10 * time.Millisecond)
	return c, a, b
}

func (g *guest) wantNote(where byte) meet.Welcome {
	g.c.t.Helper()
	_, w := g.say()
	if len(w.Notes) != 1 || !slices.Equal(w.Notes[0].Where, []byte{where}) || w.Notes[0].Offered {
		g.c.t.Fatalf("%s was given %+v, want a note that says %d", g.Party, w.Notes, where)
	}
	return w
}

func TestANoteWakesAPartyThatWaitsAtAnotherRegistrar(t *testing.T) {
	c, a, b := apartAtRegistrars(t)
	n := a.wantNote(1).Notes[0]
	a.Seen[n.Slot], a.Wait, c.nodes[1].woken = n.Version, true, nil
	if answer, _ := a.say(); answer.Hold != meet.MaxWait {
		t.Fatalf("it was held for %v", answer.Hold)
	}
	b.Note = note(9)
	b.say()
	if c.run(5 * time.Millisecond); !slices.Equal(c.nodes[1].woken, []string{"a"}) {
		t.Errorf("woke %q", c.nodes[1].woken)
	}
	a.wantNote(9)
}

func TestNotesPassWithNoLeader(t *testing.T) {
	c, a, b := apartAtRegistrars(t)
	c.nodes[0].cut = true
	c.run(1200 * time.Millisecond)
	b.Note = note(9)
	b.say()
	if c.run(5 * time.Millisecond); !a.wantNote(9).Partial {
		t.Error("a desk with no leader did not say so")
	}
}

func TestARegistrarThatWasCutOffPassesOnWhatItHeard(t *testing.T) {
	c, a, b := apartAtRegistrars(t)
	c.nodes[2].cut, b.Note = true, note(9)
	b.say()
	c.run(time.Minute)
	a.wantNote(1)
	c.nodes[2].cut = false
	c.run(2 * roster.TellEvery)
	a.wantNote(9)
}

func TestARegistrarThatHasRestartedIsGivenTheNotesThatItLacks(t *testing.T) {
	c, a, _ := apartAtRegistrars(t)
	c.boot(1, c.nodes[1].registrar.Roster())
	a.say()
	c.run(5 * time.Millisecond)
	a.wantNote(1)
}

func TestALateBatchUndoesNothing(t *testing.T) {
	c, a, b := apartAtRegistrars(t)
	c.nodes[2].cut = true
	b.say()
	late, _ := c.nodes[2].registrar.Share(c.now(), 1)
	b.at, b.Note = 0, note(9)
	b.say()
	c.run(5 * time.Millisecond)
	c.nodes[1].registrar.Merge(c.now(), late)
	a.wantNote(9)
}

func TestEveryRegistrarKnowsWhoHasBeenToldOfARemoval(t *testing.T) {
	c, a, _ := apartAtRegistrars(t)
	stay := roster.Stay{Holder: a.holder(), Number: a.Stay}
	c.remove("b", c.now())
	_, w := a.say()
	if c.run(5 * time.Millisecond); !c.nodes[0].registrar.Untold("c1", stay) {
		t.Error("it counts as told before it has said so")
	}
	a.Removals, a.Note = []uint64{w.RemovalsSum}, note(9)
	a.say()
	if c.run(5 * time.Millisecond); c.nodes[0].registrar.Untold("c1", stay) {
		t.Error("it is still untold at another desk")
	}
}
