package endpoint_test

import (
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Directly a packet takes 145 ms, and by the only relay twice that. Two parties go direct.
func TestAGroupGoesDirectWhenItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 0)
	w.direct, w.lag = true, 130*time.Millisecond
	in := w.gather(four...)
	w.run(12 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}

// behindPool gives two devices a quick direct path, on which the first shows a host that it does not know to be its own.
func behindPool(w *world, pooled, other *device) {
	pool := netip.MustParseAddrPort("203.0.113.9:1")
	w.tap = func(sender *device, out wire.Datagram) {
		to, from := other, pool
		if sender == other {
			to, from = pooled, other.addr
		}
		if out.Addr == other.addr || out.Addr == pool {
			in := wire.Datagram{Network: "net", Addr: from, Data: slices.Clone(out.Data)}
			w.After(hop, func() {
				to.Receive(to.now(), in)
				to.poll()
			})
		}
	}
}

// It is judged from the moment that the relay becomes too far.
func TestAPartyBehindANATPoolIsReachedDirectlyWhenItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		in := []*device{w.dial("a", "a's"), w.dial("b", "b's")}
		behindPool(w, in[seed%2], in[1-seed%2])
		w.run(6 * time.Second)
		since := w.Now()
		w.lag = 220 * time.Millisecond
		w.run(15 * time.Second)
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond {
			t.Errorf("seed %d: a voice stopped for %v", seed, gap)
		}
	}
}
