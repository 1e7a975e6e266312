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
	// Any path's first packets may have met a queue. What they took beyond the probes' word and unprobed is taken for one.
	unprobed = 30 * time.Millisecond
)

// A Baseline is one path's arrival time less sending time, with no queue.
type Baseline struct {
	least time.Duration
	// checked says that least has been held against the probes.
	known, checked bool
	// Probed is how long the router's probes make the path, or 0 if they cannot say.
	// Lead is a best guess at how far the receiver's clock is ahead of ours.
	Probed, Lead time.Duration
}

func (b *Baseline) lower(to time.Duration) {
	if !b.known || to < b.least {
		b.least, b.known = to, true
	}
}

// standing follows the part of the delay to one receiver that does not clear between frames.
// All its paths that cross the same access links meet the same queues, so each one's packets count.
type standing struct {
	length time.Duration
	// quickest is the least wait since spanStart, and last the newest packet's.
	quickest, last     time.Duration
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

// cross starts afresh on other access links. A baseline that probes bore out still says what to expect of a path that is about as long.
func (q *standing) cross(b *Baseline) {
	sure := q.sure
	if *q = (standing{}); b.Probed != 0 && sure.Probed != 0 && b.Probed-sure.Probed < farthest {
		q.sure = sure
	}
}

// add takes a packet's arrival time less its sending time.
func (q *standing) add(took time.Duration, b *Baseline) {
	if q.adopt(b); !b.checked && b.Probed != 0 {
		b.checked = true
		b.lower(b.Probed + b.Lead + unprobed)
	}
	b.lower(took)
	wait := took - b.least
	if q.last = wait; wait <= rise && (b.Probed != 0 || q.sure.Probed == 0) {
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
