package desk

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// missingAfter is two check-ins. A party that a peer has lost, and that misses those too, has crashed.
const missingAfter = 2 * meet.CheckInEvery

// retriesWithin is ample for a party to repeat the Hellos that a desk has missed.
const retriesWithin = time.Minute

// silent reports whether a peer has lost m, and there has been no news of it since.
func (m *member) silent() bool { return m.witnessed-max(m.seen, m.heard) >= meet.FreeAfter }

// miss marks a call to be looked at again, if one of its parties has fallen silent.
func (d *Desk) miss(c *call) {
	if len(c.displaced) > 0 || c.find(func(m *member) bool { return m.left == 0 && m.silent() }) != nil {
		d.missing[c.id] = true
	}
}

// dropMissing ends the stays of the parties that have crashed. One that was only cut off shows its place again.
func (d *Desk) dropMissing(now time.Duration) {
	const every = 10 * time.Second
	if now < d.missed+every {
		return
	} else if d.missed != 0 && now > d.missed+2*every { // no relay has reached this desk, and perhaps no party could
		d.missed = now + retriesWithin
		return
	}
	d.missed = now
	for id := range d.missing {
		delete(d.missing, id)
		if c := d.board.get(id); c != nil {
			for slot, m := range c.slots {
				if m != nil && m.left == 0 && m.silent() && now-max(m.seen, m.heard) >= missingAfter {
					c.slots[slot] = nil
					d.drop(c, m)
					d.keep(now, c)
				}
			}
			c.displaced = slices.DeleteFunc(c.displaced, func(m *member) bool {
				late := now >= m.heard+unseatedFor
				if late {
					d.drop(c, m)
				}
				return late
			})
			d.miss(c)
		}
	}
}
