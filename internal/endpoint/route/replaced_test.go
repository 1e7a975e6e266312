package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
)

// runWithNews is run, with each relay told of the living ones every second.
func (w *world) runWithNews(seconds int) {
	for range seconds {
		var entries []table.Entry
		for _, y := range w.relays {
			if !y.dead {
				entries = append(entries, y.Entry())
			}
		}
		for _, y := range w.relays {
			y.Learn(w.now, entries)
		}
		w.run(time.Second)
	}
}

// An operator replaces the only spare relay during a call, and then the one in use dies.
func TestACallFailsOverToARelayThatWasReplacedMeanwhile(t *testing.T) {
	for name, replace := range map[string]func(*world, *testRelay){
		"a new id at the old address": func(w *world, y *testRelay) { y.id, w.noRegistrar = "new", true },
		"the old id at a new address": func(_ *world, y *testRelay) { y.addr = address(1, 9, 0) },
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, ", seed ", seed), func(t *testing.T) {
				w := newWorld(t, seed, 100, 100)
				w.join(0, 25*ms)
				w.join(1, 5*ms)
				w.runWithNews(5)
				home, spare := w.inUse(), w.otherNear()
				replace(w, spare)
				spare.Relay = relay.New(w.now, relay.Config{ID: spare.id, Region: "eu", Addr: spare.addr, Capacity: 100, Keys: []ticket.RelayKey{fleetKey.For(spare.id)}})
				w.runWithNews(15)
				home.dead, w.noRegistrar = true, true
				w.runWithNews(3)
				w.expectGaps(1500 * ms)
			})
		}
	}
}

func TestACallFailsOverThoughAllItsOtherRelaysWereReplaced(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, slices.Repeat([]int{100}, 12)...)
			w.join(0, 25*ms)
			w.join(1, 5*ms)
			w.runWithNews(5)
			home := w.inUse()
			for i, y := range w.relays {
				if y != home {
					y.id, y.addr = "new "+y.id, address(1, i, 1)
					y.Relay = relay.New(w.now, relay.Config{ID: y.id, Region: "eu", Addr: y.addr, Capacity: 100, Keys: []ticket.RelayKey{fleetKey.For(y.id)}})
				}
			}
			w.runWithNews(15)
			home.dead, w.noRegistrar = true, true
			w.runWithNews(3)
			w.expectGaps(1500 * ms)
		})
	}
}

// leavesARevokedRelay revokes the one in use, which goes on running.
func leavesARevokedRelay(t *testing.T, within time.Duration) {
	w := newWorld(t, 1, 100, 100, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(5)
	stolen := w.inUse()
	w.revoked = []string{stolen.id}
	w.registrar.Unlist(stolen.id)
	w.run(within)
	if w.expectGaps(1500 * ms); w.inUse() == stolen || stolen.Load().Calls > 0 {
		t.Fatalf("the call is still at a relay that was revoked %v ago", within)
	}
	w.inUse().Drain(true)
	if w.run(20 * time.Second); stolen.Load().Calls > 0 {
		t.Error("a drain sent the call back to the revoked relay")
	}
}

func TestACallLeavesARevokedRelayAtItsNextCheckIn(t *testing.T) {
	leavesARevokedRelay(t, meet.CheckInEvery+10*time.Second)
}
