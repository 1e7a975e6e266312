package relay

import (
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestWhatCallsSentElsewhereIsNoLossWhenTheyComeBack(t *testing.T) {
	r := newRig(t, Config{Capacity: 40})
	var parties []*caller
	for n := range 40 {
		c := r.seated(uint32(n/2), wire.Slot(n%2))
		r.deliver(c.peer, c.sealed(wire.Media, 100, 0))
		parties = append(parties, c)
	}
	if r.wait(2 * wire.SeatTimeout); r.Load().Calls != 0 {
		t.Fatal("the calls have not gone")
	}
	for some := range slices.Chunk(parties, 10) {
		for _, c := range some {
			for range 500 {
				c.sealed(wire.Media, 100, 0)
			}
			c.mustJoin()
			for range 64 {
				r.deliver(c.peer, c.sealed(wire.Media, 100, 0))
			}
		}
		if r.Tick(r.now, r.send); r.Load().Health < 1 {
			t.Fatalf("with %d calls back, its health is %v", r.Load().Calls, r.Load().Health)
		}
	}
}
