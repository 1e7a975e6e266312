package leg

import "slices"

// Stopped is for how long the leg is known to have passed nothing, though a packet was due.
func (q *Queue) Stopped() Seconds {
	pause, _ := q.overdue(q.Level)
	return pause
}

// Switched is Moved for a new way to the same relay.
func (q *Queue) Switched(now Seconds, relay string) {
	q.flight = slices.DeleteFunc(q.flight, func(p *Packet) bool { return p.Relay == relay })
	q.Moved(now, relay, relay, true)
	q.before = nil // that the relay lives does not bring the old way back
}
