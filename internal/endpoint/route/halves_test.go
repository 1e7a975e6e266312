package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// For a while each half of a group reaches one relay of twelve, and not the same one.
func TestAGroupThatFailedOverInTwoHalvesComesTogetherAgain(t *testing.T) {
	need.Time(t)
	for seed := range 6 {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, uint64(seed), slices.Repeat([]int{100}, 12)...)
			for slot := range wire.Slot(4) {
				w.join(slot, time.Duration(5+10*slot)*ms)
			}
			w.run(5 * time.Second)
			w.noRegistrar = true
			reached := [...]*testRelay{w.relays[3+seed], w.relays[11-seed/2]}
			w.loses = func(from *party, d wire.Datagram) bool { return d.Addr != reached[from.slot%2].addr }
			w.run(10*time.Second + time.Duration(seed)*700*ms)
			if w.now-w.parties[0].got[2] > 200*ms || w.now-w.parties[1].got[3] > 200*ms {
				t.Fatal("the halves have not formed")
			}
			w.loses = nil
			healed := w.now
			apart := func(p *party) bool {
				return slices.ContainsFunc(w.parties, func(o *party) bool { return o != p && w.now-p.got[o.slot] > 200*ms })
			}
			for slices.ContainsFunc(w.parties, apart) && w.now < healed+time.Minute {
				w.run(100 * ms)
			}
			if w.now-healed > 5*time.Second {
				t.Errorf("the halves were still apart %v after the heal", w.now-healed)
			}
			for range 100 {
				if w.run(100 * ms); slices.ContainsFunc(w.parties, apart) {
					t.Fatal("they came apart again")
				}
			}
			seats := 0
			for _, y := range w.relays {
				seats += y.Load().Calls
			}
			if seats != 1 {
				t.Errorf("10 s later the call holds %d seats", seats)
			}
		})
	}
}
