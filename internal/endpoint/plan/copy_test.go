package plan

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/flight"
)

func TestACopyBehindTheSameLinksLeavesEachHalfTheRoom(t *testing.T) {
	copied := func(network int) float64 {
		other := direct(network, 1000, 0)
		other.Up, other.Uplink, other.Upload = steady(20000, 0), network, 9
		s := &Situation{Rejoin: 1, Audience: flight.Only(0)}
		s.Receivers[0] = by(direct(0, 1000, 0), other)
		s.Prepare()
		p := Plan{cost: [...]float64{1, 1, 1}}
		p.To[0].Copy = 1
		s.settle(&p)
		return p.gets(0)
	}
	within(t, "the bitrate, over that with a copy between other networks", copied(0)/copied(1), 0.35, 0.7)
}
