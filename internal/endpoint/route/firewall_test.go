package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestACallStartsSoonWhereUDPReachesOnlyTheMirror(t *testing.T) {
	for seed := range uint64(10) {
		w := newWorld(t, seed, 100, 100, 100)
		phone := w.join(0, 25*ms)
		w.join(1, 5*ms)
		w.loses = func(from *party, d wire.Datagram) bool { return from == phone && !d.TLS && d.Addr != mirror }
		w.run(1200 * ms)
		w.expectGaps(200 * ms)
		w.run(10 * time.Second)
		w.expectGaps(100 * ms)
	}
}
