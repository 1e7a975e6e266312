package receive

import (
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// Of returns the rate and the loss of the downlink that a path ends in. They are 0 if no media has come by it.
func (d *Downlinks) Of(by route.Path) (rate leg.Rate, loss float64) {
	for _, k := range d.links {
		if k.key == keyOf(by) {
			m := k.Model()
			return m.Level, m.Loss
		}
	}
	return 0, 0
}
