package share

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
)

// This file splits a downlink by need. Each sender asks the receiver for what keeps its picture sharp,
// and hears back what the others have asked for. Only what nobody needs is shared evenly.

const (
	// A sender asks for margin times its need, since frames come out larger or smaller than ordered.
	margin = 1.15
	// gathering is how long every other party is expected to send, before it is heard to.
	gathering = 2 * time.Second
	// feedbackRate is about what our reports take of a downlink.
	feedbackRate = 2500
)

const (
	// A need moves by needStep each frame. A path's limit moves by calmStep, but by stallStep in a stall, to leave its layer in time.
	needStep, calmStep, stallStep = 0.3, 0.04, 0.18
	// Repair costs what it lately did, over a memory that fades by costFade each frame, but at least leastRepair of what is planned.
	costFade, leastRepair = 0.985, 0.7
	// A path has stalled if a packet is overdue this long. Less may only be other senders' frames.
	overdue = 70 * time.Millisecond
	// One of its links has fallen if packets wait over fallWait and ever longer, and its forecast foresees fallQueue.
	fallWait, fallQueue = 100 * time.Millisecond, 250 * time.Millisecond
	// A TCP leg that holds less than streamQueue is keeping up.
	streamQueue = 100 * time.Millisecond
)

// A demand is one receiver's claim on the uplink. Its rates are of video before repair.
type demand struct {
	// need is the least that is not mush, and cost the bytes that each byte takes with its repair.
	need, cost float64
	// free is what the other senders do not need of its downlink, and extra our part of what nobody needs.
	free, extra float64
	// least is its share if the senders need more than there is, and most what its path is thought to pass.
	least, most float64
	upload      int
}

// ask is what to ask of the downlink, for a layer with the given need. To save an
// encoding it may be more than this receiver needs, if the other senders can spare that.
func (d demand) ask(need float64) float64 { return max(margin*d.need, min(margin*need, d.free)) }

// room is what the receiver could be sent after such an ask.
func (d demand) room(need float64) float64 {
	ask := d.ask(need)
	if ask > d.free {
		return min(max(d.free, d.least), d.most)
	}
	return min(ask+d.extra*(d.free-ask), d.most)
}

// gross is what video at the given rate takes of the downlink, with all that goes with it. Net is the reverse.
func (p *portion) gross(video float64) float64 { return video*p.cost + p.audio + feedbackRate }
func (p *portion) net(rate float64) float64    { return max(rate-p.audio-feedbackRate, 0) / p.cost }

// stalled reports that the path's own forecast knows of trouble that spans and spacing are yet to show.
func (m *Member) stalled() bool {
	fallen := m.queue.last > max(fallWait, m.queue.length) && m.outlook.Queue > fallQueue
	return m.outlook.Stalled > overdue || m.outlook.Silent > fresh || fallen
}

// reckon updates a member's demand.
func (g *Group) reckon(now time.Duration, c Claim) {
	o, senders, asked := *c.Outlook, float64(c.crowd.Rivals+1), c.crowd.Asked
	rate := c.downlink.rate(c.crowd.Line)
	usable := c.downlink.usable(rate)
	if all := float64(len(g.members)); (c.since == 0 || now-c.since < gathering) && all > senders {
		asked, senders = asked+usable*(all-senders)/all, all
	}
	c.equal, c.extra, c.upload = rate/senders, c.downlink.surplus()/senders, c.Upload

	if c.Stream && o.Queue >= streamQueue {
		c.choked = now
	}
	if c.downlink.filled && o.Slack() < scantSlack {
		c.extra = min(c.extra, scantSurplus/senders)
	}
	if o.Unseen() {
		c.extra = min(c.extra, unseenSurplus/senders)
	}
	if c.choked != 0 && now-c.choked < shakyFor*time.Second {
		c.extra = 0 // TCP stalls the more often, the nearer it runs to its limit
	}
	sharp := plan.Sharp(o, min(g.rate, c.equal))
	c.cost, sharp.Repair = 1+min(max(leastRepair*sharp.Repair, c.repair/max(c.fresh, 1)), 2*sharp.Repair+0.1), 0
	c.fresh, c.repair = c.fresh*costFade, c.repair*costFade
	follow(&c.need, sharp.Wire()*(1+o.Loss), needStep) // after a loss, frames lean on older references

	part := 1 / senders
	if c.asked > 0 {
		part = min(part, c.asked/(c.asked+asked))
	}
	c.free, c.least = c.net(usable-asked), c.net(usable*part)

	most, step := mostVideo, calmStep
	if c.Stream || c.stalled() {
		most, step = plan.Next(o, plan.Frame{Cost: 1, Audio: c.audio}).Wire()/c.cost, stallStep
	}
	if c.Stream && o.Queue < streamQueue {
		most = max(most, margin*c.need)
	}
	follow(&c.most, most, step)
}

// follow moves a level a step toward a value, or all the way if it has none yet.
func follow(level *float64, to, step float64) {
	if *level == 0 {
		step = 1
	}
	*level += step * (to - *level)
}
