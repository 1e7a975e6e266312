package send

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// This file is what a path is told of the paths before it. Its forecast starts afresh,
// but the access links and their queues do not: see journal/hidden-queues.md.

const (
	// A path that carried the media within stillKnown keeps its own forecast. A new one's is trusted alone after settleFor.
	stillKnown = 1500 * time.Millisecond
	settleFor  = 2 * time.Second
	// untriedDirect is the most, in bytes a second, that a direct path starts from before a train has crossed it.
	untriedDirect = 800_000.0 / 8
)

// inherit starts a path from what is known of the same access links, unless it has just been
// measured to be faster. A path with only one link in common starts from no more than the old one had room for.
func (p *path) inherit(from *path) {
	v := &p.survey
	if idle := from.survey.usedAt - v.usedAt; p.Relay != "" && v.usedAt != 0 && idle > 0 && idle < stillKnown {
		return
	}
	faster := v.trains > 0 && v.edge >= nearEqual || v.trains == 0 && v.last.twin != nil
	relayDied := p.Relay != "" && from.Relay != "" && from.Stranded
	if p.sameLinks(from) && (!faster || relayDied) {
		least, known := p.forecast.Least()
		if p.forecast = from.forecast.Sibling(); known {
			p.forecast.Expect(least + lengthError)
		}
		if p.Relay == "" { // it may have a bottleneck of its own
			p.forecast.Cap(cmp.Or(v.trainRate, untriedDirect))
		}
	} else if _, known := p.forecast.Least(); !known && (p.Near == from.Near || p.Far == from.Far) {
		p.forecast.Cap(from.forecast.Spare())
	}
}

// complete adds to a path's outlook what its own forecast cannot know: how late feedback
// was before the path began, and what other paths have put in the same queue.
func (p *peer) complete(now time.Duration, c *path, o *plan.Outlook) {
	const longerPath = 100 * time.Millisecond
	if lag := now - (p.reportAt - p.likelyLead); p.reportAt != 0 {
		if p.promptest == 0 || lag < p.promptest {
			p.promptest = max(lag, 1)
		}
		if late := lag - p.promptest - longerPath; late > o.Late {
			o.Late, o.Age = late, max(o.Age, late+min(o.RoundTrip, frame.Deadline))
		}
	}
	if !o.Measured {
		o.Delay += max(p.theirLead+p.likelyLead, 0) // what the receiver adds to be safe
	}
	if c != p.planned() {
		return
	}
	if o.Measured && (p.also == nil || !p.also.sameLinks(p.active)) && now-p.movedAt > o.Age {
		p.busyUntil = now + min(o.Queue, stallQueue)
	}
	// Reports that list nothing from a new path show for how long its first packets have been held up.
	if least, ok := c.forecast.Least(); ok && !o.Measured {
		held := p.reportAt - least - max(c.survey.usedFrom, cmp.Or(c.Seated, c.survey.since)) - plan.Interval
		o.Queue, o.QueueAtBest = max(o.Queue, held), max(o.QueueAtBest, held)
	}
	if p.backlog.on != c || now-p.movedAt < settleFor {
		p.backlog.temper(now, c, o)
	}
	o.Queue, o.QueueAtBest = max(o.Queue, p.busyUntil-now), max(o.QueueAtBest, p.busyUntil-now)
	o.QueueAtLow = max(o.QueueAtLow, o.Queue)
}

// occupy counts bytes against our own link: a packet, and the reports and signs of life that went before it.
func (p *peer) occupy(now time.Duration, by *path, size int) {
	if c := p.planned(); c != nil && c.sameLinks(by) && p.outlook.Rate > 0 {
		p.busyUntil = max(p.busyUntil, now) + time.Duration(float64(size)/max(p.outlook.Rate, p.outlook.Train/2)*float64(time.Second))
	}
}
