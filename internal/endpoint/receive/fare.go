package receive

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// Of returns the model of the downlink that a path ends in, and how long the peer's last packet waited there. Both are zero if no media has come by it.
func (d *Downlinks) Of(by route.Path) (_ forecast.Model, waited forecast.Seconds) {
	for _, k := range d.links {
		if k.key == keyOf(by) {
			return k.Model(), k.senders[by.Far.Lane.Slot()].wait
		}
	}
	return forecast.Model{}, 0
}
