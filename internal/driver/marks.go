package driver

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// Point replaces the party's mark.
func (d *Driver) Point(m event.Mark) (err error) {
	stopped := d.capture(func(time.Duration) { err = d.endpoint.Point(m) })
	return cmp.Or(stopped, err)
}
