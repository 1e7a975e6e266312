package registrar_test

import (
	"testing"
	"time"
)

func TestAStayThatComesBackStillReadsTheNotesOfThoseItMet(t *testing.T) {
	for _, restart := range []bool{false, true} {
		c := newCluster(t, 0)
		anna, bob, tablet := c.dial("anna", "phone"), c.dial("bob", "desk"), c.dial("anna", "tablet")
		bob.Expires = c.now() + time.Second
		anna.enter()
		bob.enter()
		tablet.enter(bob)
		tablet.Left = true
		tablet.say()
		if c.run(time.Minute); restart {
			c.restart()
		}
		anna.enter(bob)
		if _, w := bob.say(); len(w.Notes) != 1 || w.Apart != "" {
			t.Errorf("restart %v: bob has %d notes, and is told %q", restart, len(w.Notes), w.Apart)
		}
	}
}
