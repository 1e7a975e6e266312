package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// The other party's media goes on arriving by UDP, which says nothing of the way out.
func TestSoundIsSoonBackOverTLSWhenOutgoingUDPStops(t *testing.T) {
	t.Parallel()
	outlastsAOneWayCut(t, 2.2)
}

func TestAOneWayCutOfUDPCostsNoMoreThanAFailover(t *testing.T) {
	need.Time(t)
	need.Fix(t, "CB3")
	outlastsAOneWayCut(t, 1.5)
}

func outlastsAOneWayCut(t *testing.T, seconds float64) {
	for seed := range uint64(4) {
		s := nearAndFar(t, dsl, fibre)
		s.Core[0].Blocked = seed%2 == 0
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(5 * second)
		call.BlockUDP("tech/dsl/up")
		call.Run(6 * second)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			gap := call.Heard(way[0], way[1]).Between(4*second, 11*second).LongestGap()
			atMost(t, "the longest silence, in seconds,", gap.Seconds(), seconds)
		}
	}
}
