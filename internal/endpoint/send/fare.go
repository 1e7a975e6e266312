package send

import (
	"cmp"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// Uplink returns the model of the first leg of a path, which is the whole of a direct one, how old
// its frames are when they arrive, and how much of that is a queue. All are zero if it is not known.
func (s *Sender) Uplink(by route.Path) (_ forecast.Model, takes, queued forecast.Seconds) {
	for _, p := range s.peers[by.Far.Lane.Slot()].usable {
		if p.Path == by {
			return cmp.Or(p.Legs()).Model, p.Transit + p.Queued(), p.Queued()
		}
	}
	return forecast.Model{}, 0, 0
}
