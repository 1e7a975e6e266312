package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"slices"
)

// stoppedAfter is two frames and the jitter of a calm link. A false alarm costs only a race of the families.
const stoppedAfter = 0.1

func (q *Queue) stopped() bool {
	pause, _ := q.overdue(q.Level)
	return pause > stoppedAfter
}

// switched is moved for a new way to the same relay.
func (q *Queue) switched(now Seconds, relay string) {
	q.Flight = slices.DeleteFunc(q.Flight, func(p *forecast.Packet) bool { return p.Relay == relay })
	q.moved(now, relay, relay, true)
	q.before = nil // that the relay lives does not bring the old way back
}
