package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
)

const (
	// recovering is how long a silent path whose relay still answers gets to
	// come back after another has opened: an outage ends on both at once.
	recovering = 150 * time.Millisecond
	// together is how far apart two relays are first heard when it was our own link that came back.
	together = 45 * time.Millisecond
	// relaysFirst is how long a group looks for another relay before it sends to each peer directly.
	relaysFirst = 500 * time.Millisecond
)

// successor returns the path to take when there is none. In a group a relay that is
// still opening comes before direct paths, which would each need an upload of their own.
func (s *Sender) successor(now time.Duration, p *peer) *path {
	relayed := p.best(func(c *path) bool {
		return c.Relay != "" && (c.State == route.Open || c.State == route.Opening) && !p.inVain(c)
	})
	if relayed == nil && now-p.relayedAt <= relaysFirst {
		relayed = p.best(func(c *path) bool { return c.Relay != "" && c.State == route.Doubted })
	}
	if relayed != nil && s.group.Shared() && p.active != nil {
		return relayed
	}
	return p.best(func(c *path) bool { return c.State != route.Standby && !p.inVain(c) })
}

// lastResort returns a direct path, once no relay has brought word of the peer for too long.
// Relays that are dead or full keep offering new paths to try, so their number is no sign of hope.
func (r *routes) lastResort(now time.Duration) *path {
	if slices.ContainsFunc(r.paths, func(c *path) bool { return c.Relay != "" && c.Heard && !c.Stranded }) {
		r.relayedAt = now
	}
	if r.active == nil || r.active.Relay == "" || now-r.relayedAt <= relaysFirst {
		return nil
	}
	return r.best(func(c *path) bool { return c.Relay == "" && c.State == route.Open && !c.Stranded })
}

// escape looks for a way off a path that is not known to work. Most silences are
// outages of an access link, so it keeps the old path until a new one has proved itself.
func (s *Sender) escape(now time.Duration, p *peer, also *path) {
	from := p.active
	if s.group.Shared() && from.Relay != "" && from.State == route.Doubted && !from.Stranded && now-from.survey.since < frame.Deadline &&
		p.best(func(c *path) bool { return c.State == route.Open && !c.sameLinks(from) }) == nil {
		return // the relay answers, so this is an access link's doing, and another relay would need an upload of its own
	}
	// With several peers, a direct path would need an upload of its own: it is only a last resort.
	allowed := func(c *path) bool {
		return c != from && !p.inVain(c) && (c.Relay != "" || len(s.peers) == 1 || from.Relay == "")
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
