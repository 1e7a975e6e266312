package desk_test

import (
	"fmt"
	"testing"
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
