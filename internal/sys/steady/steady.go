// Package steady is a clock that never steps and that counts the time a machine
// spends asleep, with an alarm precise enough to pace packets.
//
// Go's own monotonic clock stops while a phone is suspended, so by it a frame
// that waited an hour in a socket's buffer would look fresh.
package steady

import "time"

// Skew makes a clock wrong on purpose.
type Skew struct {
	Offset   time.Duration
	DriftPPM float64
}

// A Clock tells the time since the Unix epoch. It starts from the wall clock,
// and then ignores it.
type Clock struct {
	origin, booted time.Duration
	drift          float64
}

// New returns a running clock.
func New(s Skew) Clock {
	return Clock{
		origin: time.Duration(time.Now().UnixNano()) + s.Offset,
		booted: uptime(),
		drift:  s.DriftPPM / 1e6,
	}
}

// Now returns the time.
func (c Clock) Now() time.Duration {
	elapsed := uptime() - c.booted
	return c.origin + elapsed + time.Duration(float64(elapsed)*c.drift)
}

// Of returns what the clock read at t, a recent result of time.Now. If a suspend
// or a step of the wall clock leaves that in doubt, it errs early.
func (c Clock) Of(t time.Time) time.Duration {
	now := c.Now() // first, so that a pause between the two readings errs early too
	wall := time.Now()
	return now - max(wall.Sub(t), wall.Round(0).Sub(t), 0)
}
