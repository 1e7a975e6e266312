package share

import "time"

const (
	// The quickest packet of each span shows the standing queue, whatever the trains were doing.
	span = 60 * time.Millisecond
	// A standing queue that has grown by rise shows a link that is full.
	rise = 15 * time.Millisecond
	// A delay that has stood for stubborn on idle links is not our queue, and is forgiven by forgive seconds a second.
	stubborn = 1000 * time.Millisecond
	forgive  = 0.03
)

const (
	// A new path is taken to be unexplained longer than probes say, but at most farthest longer than the last.
	unexplained, farthest = 10 * time.Millisecond, 150 * time.Millisecond
)

// A Baseline is one path's arrival time less sending time, with no queue.
type Baseline struct {
	least time.Duration
	known bool
	// Probed is how long the router's probes make the path, or 0 if they cannot say.
	Probed time.Duration
}

// standing follows the part of the delay to one receiver that does not clear between frames.
// All its paths that cross the same access links meet the same queues, so each one's packets count.
type standing struct {
	length time.Duration
	// quickest is the least wait since spanStart.
	quickest           time.Duration
	spanStart, emptyAt time.Duration
	sampled            bool
	// sure is the last baseline that a packet bore out, by a path that probes have measured if there was one.
	sure Baseline
}

// adopt gives a new path a baseline, or a queue that stands as it begins would be taken for distance.
func (q *standing) adopt(b *Baseline) {
	if !b.known && q.sure.known {
		b.least, b.known = q.sure.least+min(max(b.Probed-q.sure.Probed, 0)+unexplained, farthest), true
	}
}

// add takes a packet's arrival time less its sending time.
func (q *standing) add(took time.Duration, b *Baseline) {
	if q.adopt(b); !b.known || took < b.least {
		b.least, b.known = took, true
	}
	wait := took - b.least
	if wait <= rise && (b.Probed != 0 || q.sure.Probed == 0) {
		q.sure = *b
	}
	if !q.sampled || wait < q.quickest {
		q.quickest, q.sampled = wait, true
	}
}

// update ends the span if it is over by the receiver's clock, and reports whether it did.
// Busy says that the links are loaded enough to explain a queue.
func (q *standing) update(at time.Duration, busy bool, b *Baseline) bool {
	passed := min(at-q.spanStart, time.Second)
	if !q.sampled || passed < span {
		return false
	}
	creep := passed / 300 // more than two clocks can drift apart
	if at-q.emptyAt > stubborn && !busy {
		creep = time.Duration(forgive * float64(passed))
	}
	creep = min(creep, q.quickest)
	b.least += creep
	if q.length = q.quickest - creep; q.length <= rise {
		q.emptyAt = at
	}
	q.spanStart, q.sampled = at, false
	return true
}
