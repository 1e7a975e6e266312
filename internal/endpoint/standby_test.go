package endpoint_test

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

// The two hear only one relay, so their Hellos wait at the coordinators.
func TestACallLearnsThatItsSilentStandbyHasMoved(t *testing.T) {
	need.Time(t)
	for seed := range uint64(3) {
		w := newWorld(t, seed)
		w.standby = w.newRelay("b", netip.MustParseAddrPort("192.0.2.9:7000"))
		w.run(time.Second)
		in := w.gather(two...)
		w.run(8 * time.Second)
		w.standby = w.newRelay("b", spareAddr)
		for range 10 {
			w.run(time.Second)
			w.relay.Learn(w.now(), []table.Entry{w.standby.Entry()})
		}
		since := w.Now()
		w.dead = relayAddr
		for _, n := range w.registrars {
			n.down = true
		}
		w.run(4 * time.Second)
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond {
			t.Errorf("seed %d: a voice stopped for %v", seed, gap)
		}
	}
}
