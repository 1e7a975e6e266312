package route_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// hide has the party in a slot join as one whose token has direct: false.
func (w *world) hide(slot wire.Slot) *party {
	w.features[slot] = feature.RelayedOnly
	p := w.join(slot, 25*ms)
	p.networks[0].RelayedOnly = true
	p.setNetworks(p.networks)
	return p
}

func TestAPartyThatHidesItsAddressSendsNothingToARelayThatOnlyAPeerNames(t *testing.T) {
	for hidden := range wire.Slot(2) {
		w := newWorld(t, 1, 100, 100)
		madeUp, shown := w.relays[0].Entry(), 0
		madeUp.ID, madeUp.Addr = "made-up", address(1, 9, 0)
		w.lists = func(to *party, relays []table.Entry) []table.Entry {
			if to.slot != hidden {
				relays = append(relays, madeUp)
			}
			return relays
		}
		w.loses = func(from *party, d wire.Datagram) bool {
			if from.slot == hidden && d.Addr == madeUp.Addr {
				shown++
			}
			return false
		}
		w.join(1-hidden, 5*ms)
		w.hide(hidden)
		w.runWithNews(10)
		w.inUse().dead = true
		w.runWithNews(10)
		if w.expectGaps(1500 * ms); shown > 0 {
			t.Errorf("party %d sent %d packets to an address of its peer's choosing", hidden, shown)
		}
	}
}

// Lists differ from one region to another, and from one moment to the next.
func TestAPartyThatHidesItsAddressMeetsOthersAtARelayThatItsListLacks(t *testing.T) {
	for _, slots := range [][]wire.Slot{{0, 1}, {1, 0}, {2, 0, 1}, {0, 1, 2}} {
		for seed := range uint64(4) {
			w := newWorld(t, seed, 100, 100, 100)
			hidden, lacking := slots[0], ""
			for _, slot := range slots[1:] {
				w.join(slot, 5*ms)
			}
			w.run(5 * time.Second)
			for _, y := range w.relays {
				if y.Load().Calls > 0 {
					lacking = y.id
				}
			}
			w.lists = func(to *party, relays []table.Entry) []table.Entry {
				return slices.DeleteFunc(relays, func(e table.Entry) bool { return to.slot == hidden && e.ID == lacking })
			}
			w.hide(hidden)
			w.run(3 * time.Second)
			w.expectGaps(500 * ms)
		}
	}
}
