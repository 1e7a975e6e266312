package send

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
)

const (
	// recovering is how long a silent path whose relay still answers gets to
	// come back after another has opened: an outage ends on both at once.
	recovering = 150 * time.Millisecond
	// together is how far apart two relays are first heard when it was our own link that came back.
	together = 45 * time.Millisecond
	// A path that carried the media within stillKnown keeps its own forecast. A new one's is trusted alone after settleFor.
	stillKnown = 1500 * time.Millisecond
	settleFor  = 2 * time.Second
	// untriedDirect is the most, in bytes a second, that a direct path starts from before a train has crossed it.
	untriedDirect = 800_000.0 / 8
)

// successor returns the path to take when there is none. In a group a relay that is
// still opening comes before direct paths, which would each need an upload of their own.
func (s *Sender) successor(p *peer) *path {
	relayed := p.best(func(c *path) bool { return c.Relay != "" && (c.State == route.Open || c.State == route.Opening) })
	if relayed != nil && s.group.Shared() && p.active != nil {
		return relayed
	}
	return p.best(func(c *path) bool { return c.State != route.Standby })
}

// escape looks for a way off a path that is not known to work. Most silences are
// outages of an access link, so it keeps the old path until a new one has proved itself.
func (s *Sender) escape(now time.Duration, p *peer, also *path) {
	from := p.active
	if s.group.Shared() && from.Relay != "" && from.State == route.Doubted && !from.Stranded && now-from.survey.since < frame.Deadline &&
		p.best(func(c *path) bool { return c.State == route.Open && !c.sameLinks(from) }) == nil {
		return // the relay answers, so this is an access link's doing, and another relay would need an upload of its own
	}
	// With several peers, a direct path would need an upload of its own: give the relays time first.
	allowed := func(c *path) bool {
		return c != from && (c.Relay != "" || len(s.peers) == 1 || now-from.survey.since > 2*frame.Deadline)
	}
	to := p.best(func(c *path) bool { return allowed(c) && c.State == route.Open && !c.Stranded })
	if other := p.best(func(c *path) bool { return allowed(c) && c.State == route.Open && !c.sameLinks(from) }); to == nil &&
		other != nil && (!s.group.Shared() || other.Relay != from.Relay) && from.State == route.Doubted && now-from.survey.since > together {
		// It is either the network or the relay that has failed. Change the one, and try the other too.
		// A group, whose relay is the likelier culprit once so many have fallen silent, waits for proof.
		s.move(now, p, other, whyStall)
		s.escape(now, p, also)
		return
	}
	if to == nil && (from.Stranded || from.State == route.Opening && !from.Heard) {
		to = p.best(func(c *path) bool {
			return allowed(c) && (c.State == route.Opening || c.State == route.Open && c.Relay != from.Relay)
		})
	}
	if to == nil {
		return
	}
	if from.State == route.Doubted && (to != also || from.Stranded) {
		from.writtenOff = now
	}
	if to != also {
		to.inherit(from)
		p.lengths.expect(to, from)
	}
	if replaces(now, to, from) {
		s.move(now, p, to, whySilent)
	} else if from.State != route.Opening {
		p.also = to
	}
}

// replaces reports whether there is proof enough to leave one path for another.
func replaces(now time.Duration, to, from *path) bool {
	switch {
	case from.State == route.Opening:
		return to.State == route.Open || to.Heard || to.Met && !from.Met
	case to.State == route.Opening:
		return from.Stranded && to.Heard && now-to.heardFrom > together
	case to.Stranded:
		return false
	case now-from.survey.since <= together: // on a thin link, one train on the other path is silence enough
		return false
	case !to.sameLinks(from):
		return true
	case from.Stranded:
		return now-to.heardFrom > together
	}
	return now-max(to.survey.since, from.survey.since) > recovering && (!from.TLS || now-from.survey.since > frame.Deadline)
}

// gaveUpOn reports whether a packet should be sent again without waiting for news of it.
// Its forecast still learns from it if it does arrive.
func (p *path) gaveUpOn(packet *forecast.Packet) bool {
	return packet.Sent < p.Seated-time.Millisecond || packet.Sent < p.writtenOff && packet.Sent > p.writtenOff-2*frame.Deadline
}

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

// failingOver reports that the media is leaving a path, or has only just left one.
func (r *routes) failingOver(now time.Duration) bool {
	return r.also != nil && r.active.State != route.Open || r.moved && now-r.movedAt < frame.Deadline
}

// unsure reports that the media has moved, and no report has yet shown it arriving.
func (p *peer) unsure(now time.Duration) bool {
	return p.failingOver(now) && p.also != nil || p.moved && (!p.outlook.Measured || p.backlog.at < p.movedAt)
}

// planned is the path whose forecast sets the rate. A stranded one says nothing of the access links.
func (r *routes) planned() *path {
	if r.also != nil && r.active.Stranded {
		return r.also
	}
	return r.active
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
