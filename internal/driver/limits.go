package driver

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
)

// SetLimits replaces the most that the party sends and receives.
func (d *Driver) SetLimits(l endpoint.Limits) (err error) {
	stopped := d.step(func(time.Duration) { err = d.endpoint.SetLimits(l) })
	return cmp.Or(stopped, err)
}

// Stats returns the bytes that it has sent and received.
func (d *Driver) Stats() endpoint.Stats {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.countTCP(*d.sockets.Load()...)
	return d.endpoint.Stats()
}

func (d *Driver) countTCP(networks ...*network) {
	for _, n := range networks {
		d.endpoint.CountTCP(n.TakeTCP())
	}
}
