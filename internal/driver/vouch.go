package driver

import (
	"time"

	"github.com/harborline/harborline/internal/sys/steady"
	"github.com/harborline/harborline/internal/sys/wait"
)

// worthStating is the error beyond which the system's time is no better than a round trip's.
const worthStating = 100 * time.Millisecond

// Vouch promises that true time is the system's wall clock plus ahead, to within an error.
// From then on, what the system itself says is ignored.
func (d *Driver) Vouch(ahead, within time.Duration) {
	d.step(func(now time.Duration) {
		d.vouched = true
		d.vouch(now, ahead, within)
	})
}

func (d *Driver) vouch(before, ahead, within time.Duration) {
	wall := time.Duration(time.Now().UnixNano())
	doubt := (d.clock.Now() - before) / 2 // the wall clock was read somewhere in between
	d.endpoint.Vouch(before, wall+ahead-before-doubt, within+doubt)
}

// followSystem vouches for the wall clock as far as the operating system does.
func (d *Driver) followSystem() {
	var system steady.System
	for again := true; again; again = wait.For(d.ctx, time.Second) && d.ctx.Err() == nil {
		d.step(func(now time.Duration) {
			if within, ok := system.Within(); ok && within < worthStating && !d.vouched {
				d.vouch(now, 0, within)
			}
		})
	}
}
