package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// A phone that slept, or a process that was kept from running, finds every timer overdue at once.
func TestAPartyThatSleptThroughAFailoverDoesNotPanic(t *testing.T) {
	need.TimeOrCI(t)
	for seed := range uint64(300) {
		w := newWorld(t, seed, 2, 2, 2, 2, 2, 2)
		phone, clinic := w.join(0, 25*ms), w.join(1, 10*ms)
		w.run(3 * time.Second)
		for _, y := range w.relays {
			y.dead = y == w.inUse() || w.rand.IntN(2) == 0
		}
		w.run(time.Duration(w.rand.IntN(4000)) * ms)
		w.parties = []*party{clinic}
		w.run(6 * time.Second)
		w.parties = []*party{phone, clinic}
		w.run(2 * time.Second)
	}
}
