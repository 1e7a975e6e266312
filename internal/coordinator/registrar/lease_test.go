package registrar_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

const day = 24 * time.Hour

// alone is a Hello to a registrar that has lost its disk, and has no majority.
func (g *guest) alone(at time.Duration) (meet.Welcome, error) {
	d := newRegistrar(registrar.Config{}, noon+at)
	_, err := d.Hello(noon+at, g.Caller, g.Hello)
	return d.Welcome(noon+at, g.Caller, g.Hello), err
}

func TestAStayThatChecksInIsRenewedForAsLongAsItLasts(t *testing.T) {
	g := newCluster(t, 0).dial("a", "a's")
	g.enter()
	for at := 20 * time.Hour; at < 40*day; at += 20 * time.Hour {
		w, err := g.alone(at)
		if err != nil || w.Renewal == nil {
			t.Fatalf("after %v it got %+v, %v", at, w, err)
		}
		if expiry := time.Duration(binary.BigEndian.Uint32(w.Renewal.Ticket[1:])) * time.Second; expiry != noon+at+11*time.Minute+ticket.Grace {
			t.Fatalf("after %v its ticket lasts %v", at, expiry-noon-at)
		}
		g.Lease = w.Renewal.Lease
	}
	if _, err := g.alone(42 * day); err != registrar.ErrExpired {
		t.Errorf("two days after its last check-in it got %v", err)
	}
}

func TestALeaseIsOneStaysAndCannotBeAltered(t *testing.T) {
	c := newCluster(t, 0)
	a, b := c.dial("a", "a's"), c.dial("b", "b's")
	a.enter()
	b.enter()
	w, _ := a.alone(20 * time.Hour)
	a.Lease, b.Lease = append([]byte{0x7f}, w.Renewal.Lease[1:]...), w.Renewal.Lease
	for _, g := range []*guest{a, b} {
		if _, err := g.alone(30 * time.Hour); err != registrar.ErrExpired {
			t.Errorf("%s got %v", g.Party, err)
		}
	}
}

func TestOnlyAStayThatHoldsItsPlaceIsRenewed(t *testing.T) {
	for name, end := range map[string]func(*cluster, *guest){
		"talks":    func(*cluster, *guest) {},
		"hung up":  func(_ *cluster, g *guest) { g.Leaving = true },
		"removed":  func(c *cluster, _ *guest) { c.remove("a", noon) },
		"ended":    func(c *cluster, _ *guest) { c.remove("", noon) },
		"replaced": func(c *cluster, _ *guest) { c.dial("a", "a's").enter() },
	} {
		c := newCluster(t, 0)
		g := c.dial("a", "a's")
		g.Expires = noon + 5*time.Minute
		g.enter()
		end(c, g)
		if _, w := g.say(); (w.Renewal != nil) != (name == "talks") {
			t.Errorf("%s, and its renewal is %v", name, w.Renewal)
		}
	}
}
