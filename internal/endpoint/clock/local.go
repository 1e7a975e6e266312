package clock

import (
	"slices"
	"time"
)

// mostRelays bounds memory. It is more than a party talks to at once.
const mostRelays = 16

// An Offset says that true time is a party's clock plus something from Least to Most.
type Offset struct{ Least, Most time.Duration }

// A reading bounds true time minus our clock, by one source. Its two sides need not come from one exchange.
type reading struct {
	relay       string
	most, least limit // least is of its negative
}

// A Local is what a party knows of true time. The zero value knows nothing.
type Local struct {
	vouch  reading
	relays []reading
}

// Vouch takes the application's word that true time is now+ahead, to within an error. It replaces any earlier one.
// An error that is too great to be of use, or has overflowed, promises nothing.
func (c *Local) Vouch(now, ahead, within time.Duration) {
	if c.vouch = (reading{}); within >= 0 && within < time.Hour {
		c.vouch = reading{most: limit{ahead + within, now, true}, least: limit{within - ahead, now, true}}
	}
}

// Vouched reports whether the application has promised anything.
func (c *Local) Vouched() bool { return c.vouch.most.known }

// Answered notes that a relay's clock read stamp at some moment between sent and now, and that
// the relay vouches for it to within an error. The reply must be authentic.
func (c *Local) Answered(now time.Duration, relay string, sent, stamp, within time.Duration) {
	r := reading{relay: relay}
	if i := slices.IndexFunc(c.relays, func(r reading) bool { return r.relay == relay }); i >= 0 {
		r = c.relays[i]
		c.relays = slices.Delete(c.relays, i, i+1)
	} else if len(c.relays) == mostRelays {
		c.relays = slices.Delete(c.relays, 0, 1) // the one that has been silent longest
	}
	r.most.tighten(now, oneDrifts, stamp+within-sent, sent)
	r.least.tighten(now, oneDrifts, now+within-stamp, now)
	c.relays = append(c.relays, r)
}

// Offset returns the tightest bounds that the application has vouched for, or that two relays agree to.
// So one relay that vouches wrongly, or lies, cannot make them wrong.
func (c *Local) Offset(now time.Duration) (Offset, bool) {
	side := func(of func(reading) limit) time.Duration {
		first, second, vouched := unbounded, unbounded, unbounded
		for _, r := range c.relays {
			v := of(r).valueAt(now, oneDrifts)
			first, second = min(first, v), min(second, max(first, v))
		}
		if c.Vouched() {
			vouched = of(c.vouch).valueAt(now, oneDrifts)
		}
		return min(second, vouched)
	}
	o := Offset{Least: -side(func(r reading) limit { return r.least }), Most: side(func(r reading) limit { return r.most })}
	return o, o.Most != unbounded && o.Least <= o.Most // sources that contradict each other say nothing
}

const unbounded = time.Duration(1<<63 - 1)
