package plan

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
)

// Chosen on calls whose two directions both follow recorded traces: see journal/two-way.md.
const (
	// The other direction is jammed once its newest audio is jamAfter older than usual.
	jamAfter = 90 * time.Millisecond
	// Our queue is then taken to be jamShare of theirs.
	jamShare = 0.7
	// hedgeFor bounds the cost of being wrong, and of a peer that has muted.
	hedgeFor = 2 * time.Second
	// After silenceFor the queue is taken to be at most floorQueue, so that a mere guess never stops the video for long.
	silenceFor = 500 * time.Millisecond
	floorQueue = 100 * time.Millisecond
	// A jam struck us too if feedback about its first moments shows a queue of struckQueue.
	struckQueue = 200 * time.Millisecond
)

// mostBelief is how many jams must strike both ways before the next is expected to. One may be chance.
const mostBelief = 2

// A Hedge reads trouble in the other direction as a warning about ours. When a radio fades,
// both directions do, and the feedback that would say so is stuck behind the peer's own media.
// It learns whether that holds for this link. The zero value is ready to use.
type Hedge struct {
	// belief rises with each jam that struck both ways, and falls with each that did not.
	belief         int
	began          time.Duration
	jammed, judged bool
}

// Apply returns the outlook to plan by. Jam is how much older than usual the peer's newest audio is.
func (h *Hedge) Apply(now, jam time.Duration, o Outlook) Outlook {
	jammed := jam > jamAfter && o.Late > jamAfter/2 && o.Slack() > floorQueue // with less, any hedge would stop the video
	if jammed && !h.jammed && (h.judged || h.began == 0) {
		h.began, h.judged = now, false
	}
	h.jammed = jammed
	switch {
	case h.judged || h.began == 0:
	case o.Queue > struckQueue:
		h.judged, h.belief = true, min(max(h.belief, 0)+1, mostBelief)
	case now-o.Age > h.began+frame.Deadline/4:
		h.judged, h.belief = true, max(h.belief-1, -1)
	}
	if jammed && h.belief == mostBelief && now-h.began < hedgeFor {
		queue := time.Duration(jamShare * float64(jam))
		if now-h.began > silenceFor {
			queue = min(queue, floorQueue)
		}
		o.Queue, o.QueueAtLow, o.QueueAtBest = max(o.Queue, queue), max(o.QueueAtLow, queue), max(o.QueueAtBest, queue)
	}
	return o
}
