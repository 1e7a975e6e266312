package server

import (
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
)

// The kernel and the process each have a window, of the packets that it saw. Options decide here which of them that is.
func TestAPacketThatIsAWindowBehindIsDroppedByTheKernelAndByTheProcess(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.seated(1, 0).keepSeat(), r.seated(1, 1)
		a.reachInKernel(b)
		overtake := func(wrapped bool) {
			if a.withOptions(wrapped); wrapped {
				a.reach(wire.Media, 100, b)
			} else {
				a.reachInKernel(b)
			}
		}
		for _, wrapped := range []bool{false, true} {
			old := a.packet(wire.Media, 200, b.lane.Mask())
			a.counters[0] += 63
			overtake(wrapped)
			overtake(!wrapped) // the kernel's lease may lapse at any time
			a.withOptions(wrapped)
			r.dropped(relay.Replayed, func() { a.send(old) })
			b.gotNothing(a, func(got []byte) bool { return sameButForStamp(got, old) })
		}
	})
}
