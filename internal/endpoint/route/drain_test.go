package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func (w *world) expectDrainToEnd() {
	w.t.Helper()
	for _, y := range w.relays {
		if y.Load().Calls > 0 {
			y.Drain(true)
			if w.run(20 * time.Second); y.Load().Calls > 0 {
				w.t.Errorf("20 s into its drain, %s still holds the call, though two other relays are empty", y.id)
			}
			return
		}
	}
}

func TestADrainMovesAPartyThatWaitsAlone(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, 100, 100, 100)
			w.join(wire.Slot(seed%2), 5*ms)
			w.run(5 * time.Second)
			w.expectSeats(1)
			w.expectDrainToEnd()
			w.join(wire.Slot(1-seed%2), 25*ms)
			w.run(1500 * ms)
			w.expectGaps(1500 * ms)
		})
	}
}

func TestADrainMovesAPartyWhosePeerHasGone(t *testing.T) {
	settled(t, nil, func(w *world, phone, clinic *party) {
		phone.Leave(w.now, phone)
		clinic.Forget(w.now, phone.slot)
		w.parties = []*party{clinic}
		w.run(time.Second)
		w.expectDrainToEnd()
	})
}
