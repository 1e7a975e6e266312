package registrar_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
)

func TestTheNotesOfCallsThatAreOverGoBeforeThoseOfOneThatTalks(t *testing.T) {
	c := newCluster(t, 100<<10)
	c.dial("a", "a's").enter()
	for n := range 500 {
		g := c.dial("b", "b's")
		g.Call = fmt.Sprint("short-", n)
		g.enter()
		g.Leaving, g.Left, g.Note = true, true, note(9)
		g.say()
	}
	if w := c.dial("c", "c's").enter(); len(w.Notes) != 1 {
		t.Errorf("a newcomer is given %d notes", len(w.Notes))
	}
	c.wantTold("a", "joined 0")
}

func TestAnEndedCallIsNotifiedOnlyUntilItsReportsHaveCome(t *testing.T) {
	c := newCluster(t, 0)
	c.run(10 * time.Minute) // until then a new roster may lack somebody
	c.dial("a", "a's").enter()
	d := c.nodes[1].registrar
	id := d.Roster().Call("c1").Named("a").ReportID("c1")
	c.remove("", c.now())
	if c.run(5 * time.Second); len(d.Notified(c.now())) != 1 {
		t.Fatal("a party that may talk on is not summoned")
	}
	if d.Apply(c.now(), c.now(), roster.Entry{Filed: id}); len(d.Notified(c.now())) != 0 {
		t.Error("it is summoned after its report")
	}
}
