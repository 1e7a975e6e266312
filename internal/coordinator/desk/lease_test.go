package desk

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

const day = 24 * time.Hour

// Each check-in is at a desk that has lost its disk.
func TestAStayThatChecksInIsRenewedForAsLongAsItLasts(t *testing.T) {
	g := dial("a", "a's")
	g.say(t, newDesk(0), 0)
	for at := 20 * time.Hour; at < 40*day; at += 20 * time.Hour {
		_, w := g.say(t, newDesk(0), at)
		if w.Renewal == nil {
			t.Fatalf("after %v it got %+v", at, w)
		}
		if expiry := time.Duration(binary.BigEndian.Uint32(w.Renewal.Ticket[1:])) * time.Second; expiry != noon+at+leaseFor+ticket.Grace {
			t.Fatalf("after %v its ticket lasts %v", at, expiry-noon-at)
		}
		g.Lease = w.Renewal.Lease
	}
	if _, err := newDesk(0).Hello(noon+42*day, g.Caller, g.Hello); err != ErrExpired {
		t.Errorf("two days after its last check-in it got %v", err)
	}
}

func TestALeaseIsOneStaysAndCannotBeAltered(t *testing.T) {
	a, b := dial("a", "a's"), dial("b", "b's")
	a.say(t, newDesk(0), 0)
	b.say(t, newDesk(0), 0)
	_, w := a.say(t, newDesk(0), 20*time.Hour)
	a.Lease, b.Lease = append([]byte{0x7f}, w.Renewal.Lease[1:]...), w.Renewal.Lease
	for _, g := range []*guest{a, b} {
		if _, err := newDesk(0).Hello(noon+30*time.Hour, g.Caller, g.Hello); err != ErrExpired {
			t.Errorf("%s got %v", g.Party, err)
		}
	}
}

func TestOnlyAStayThatHoldsItsPlaceIsRenewed(t *testing.T) {
	for name, end := range map[string]func(*Desk, *guest){
		"hung up": func(d *Desk, g *guest) { g.Leaving = true },
		"removed": func(d *Desk, g *guest) { d.Remove(noon, meet.Removal{Call: "c1", Party: "a", At: seconds(noon)}) },
		"ended":   func(d *Desk, g *guest) { d.Remove(noon, meet.Removal{Call: "c1", At: seconds(noon)}) },
		"replaced": func(d *Desk, g *guest) {
			next := dial("a", "a's")
			next.say(t, d, time.Minute)
			next.say(t, d, time.Minute)
		},
	} {
		d, g := newDesk(0), dial("a", "a's")
		g.say(t, d, 0)
		g.say(t, d, 0)
		end(d, g)
		if _, w := g.say(t, d, 55*time.Minute); w.Renewal != nil {
			t.Errorf("%s, and was renewed", name)
		}
	}
}
