package desk

import (
	"testing"
	"time"
)

// Three sleep, and two desks give the last slot to two others. One of those then waits for a sleeper's.
func TestAPartyThatWaitsForAnotherSlotHasNotLeft(t *testing.T) {
	for _, waits := range []bool{true, false} {
		d, other := newDesk(0), newDesk(0)
		for _, name := range []string{"x", "y", "z"} {
			g := dial(name, name)
			g.enter(t, d, 0)
			g.say(t, other, 0)
		}
		left := false
		d.config.Events = func(_, party string, _ uint64, joined bool) { left = left || party == "b" && !joined }
		a, b := dial("a", "a's"), dial("b", "b's")
		a.say(t, other, time.Minute)
		b.enter(t, d, time.Minute+time.Millisecond)
		a.say(t, d, time.Minute+2*time.Millisecond)
		for at := time.Minute + time.Second; at < 2*time.Minute; at += time.Second {
			if d.Summoned(noon + at); waits {
				b.say(t, d, at)
			}
		}
		if left == waits {
			t.Errorf("it waited: %v; told that it left: %v", waits, left)
		}
	}
}
