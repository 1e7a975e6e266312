package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// Relays a and b are in eu, and c is not. They all tell of each other.
func TestACallThatIsKeptToARegionFailsOverWithinItAndNeverLeaves(t *testing.T) {
	w := newWorld(t, 1, 100, 100, 100)
	w.regions[0], w.regions[1] = ",eu,", ",eu,"
	w.loses = func(_ *party, d wire.Datagram) bool {
		if d.Addr == w.relays[2].addr {
			t.Fatalf("at %v a packet goes to the other region", w.now-start)
		}
		return false
	}
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(10)
	home, spare := w.inUse(), w.otherNear()
	home.dead = true
	w.runWithNews(5)
	w.expectGaps(1500 * ms)
	spare.dead = true
	w.runWithNews(30)
	spare.dead = false
	w.runWithNews(10)
	if silent := w.now - w.parties[0].got[1]; silent > time.Second {
		t.Errorf("with a relay back, nothing has come for %v", silent)
	}
}

// The other would rather use a or b, which are nearer.
func TestAPartyThatIsKeptToARegionIsMetThereByOneThatIsNot(t *testing.T) {
	for confined := range wire.Slot(2) {
		w := newWorld(t, 1, 100, 100, 100)
		w.regions[confined] = ",us,"
		w.loses = func(p *party, d wire.Datagram) bool {
			if p.slot == confined && (d.Addr == w.relays[0].addr || d.Addr == w.relays[1].addr) {
				t.Fatalf("at %v a packet goes to the other region", w.now-start)
			}
			return false
		}
		w.join(0, 25*ms)
		w.join(1, 5*ms)
		w.runWithNews(10)
		if got := w.inUse().id; got != "c" {
			t.Errorf("with party %d kept to c, they use %s", confined, got)
		}
	}
}
