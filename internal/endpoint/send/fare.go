package send

import (
	"cmp"

	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// Uplink returns the rate and the loss of the first leg of a path, which is the whole of a direct one, and how old
// its frames are when they arrive. All are 0 if it is not known.
func (s *Sender) Uplink(by route.Path) (rate leg.Rate, loss float64, takes leg.Seconds) {
	for _, p := range s.peers[by.Far.Lane.Slot()].usable {
		if p.Path == by {
			first := cmp.Or(p.Legs())
			return first.Level, first.Loss, p.Transit + p.Queued()
		}
	}
	return 0, 0, 0
}
