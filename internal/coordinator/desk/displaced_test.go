package desk

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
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
		d.config.Events = func(_, party string, _ uint64, _ int, joined bool) { left = left || party == "b" && !joined }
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

// The desk that gave it the last slot takes that back, or has restarted and knows only the other party.
func TestAPartyThatWaitsForAnotherSlotIsListed(t *testing.T) {
	d, other := newDesk(0), newDesk(0)
	for _, name := range []string{"x", "y", "z"} {
		g := dial(name, name)
		g.enter(t, d, 0)
		g.say(t, other, 0)
	}
	a, b := dial("a", "a's"), dial("b", "b's")
	a.enter(t, other, time.Minute)
	b.enter(t, d, time.Minute+time.Millisecond)
	a.say(t, d, time.Minute+2*time.Millisecond)
	b.say(t, other, time.Minute+3*time.Millisecond)
	for i, d := range []*Desk{d, other} {
		listed := func(at time.Duration) (n int) {
			for _, p := range d.LiveCall(noon+at, b.Call).Parties {
				if p.Name == "b" {
					n++
				}
			}
			return n
		}
		at := time.Minute + time.Second
		for ; at < time.Minute+8*time.Second; at += time.Second {
			if n := listed(at); n != 1 {
				t.Fatalf("desk %d lists it %d times at %v", i, n, at)
			}
			again := *b
			again.say(t, d, at)
		}
	}
}

// The three that seemed to sleep answer the roll, so there is no slot for it.
func TestAPartyThatWaitedAndWasRefusedIsNotListed(t *testing.T) {
	d, other := newDesk(0), newDesk(0)
	var seated []*guest
	for _, name := range []string{"x", "y", "z"} {
		g := dial(name, name)
		g.enter(t, d, 0)
		g.say(t, other, 0)
		seated = append(seated, g)
	}
	a, b := dial("a", "a's"), dial("b", "b's")
	a.enter(t, other, time.Minute)
	b.enter(t, d, time.Minute+time.Millisecond)
	a.say(t, d, time.Minute+2*time.Millisecond)
	b.say(t, d, time.Minute+3*time.Millisecond)
	for _, g := range append(seated, a) {
		g.say(t, d, time.Minute+time.Second)
	}
	if _, w := b.say(t, d, time.Minute+2*time.Second); w.Refused == "" {
		t.Fatalf("it was not refused: %+v", w)
	}
	if listed := d.LiveCall(noon+time.Minute+2*time.Second, b.Call).Parties; len(listed) != 4 {
		t.Errorf("listed are %+v", listed)
	}
}

// It crashes while it waits alone, and is listed for 12 hours.
func TestACrashedPartysLeaveIsToldThoughTheDeskWasDownWhenItWasDue(t *testing.T) {
	need.Fix(t, "K10b")
	before, after := newDesk(0), newDesk(0)
	var kept Kept
	left := false
	before.config.Keep = func(k Kept) { kept = k }
	after.config.Events = func(_, party string, _ uint64, _ int, joined bool) { left = left || party == "a" && !joined }
	dial("a", "a's").enter(t, before, 0)
	after.Recall(noon+noteLife+time.Minute, kept)
	other := dial("b", "b's")
	other.Call, other.Expires = "c2", noon+3*noteLife
	if other.enter(t, after, 2*noteLife+time.Hour); !left {
		t.Error("its leave is never told")
	}
}

// A page sends its withdrawal by another connection than its Worker's first Hello.
func TestAHelloThatItsWithdrawalHasOvertakenGetsNoPlace(t *testing.T) {
	d, joins := newDesk(0), 0
	d.config.Events = func(_, _ string, _ uint64, _ int, joined bool) {
		if joined {
			joins++
		}
	}
	withdraw := func(g guest) {
		g.Hello = g.Withdrawing()
		g.say(t, d, 0)
	}
	tech := dial("tech", "phone")
	withdraw(*tech)
	if _, w := tech.say(t, d, time.Millisecond); w.Place != nil || joins != 0 || len(d.LiveCall(noon+time.Second, tech.Call).Parties) != 0 {
		t.Fatalf("it has the place %x, %d joins were told, and the call is %+v", w.Place, joins, d.LiveCall(noon+time.Second, tech.Call))
	}
	// Its next dial is let in, though another device has withdrawn in that stay's name.
	again := dial("tech", "phone")
	liar := *again
	liar.Device = []byte("another")
	withdraw(liar)
	again.enter(t, d, time.Second)
}
