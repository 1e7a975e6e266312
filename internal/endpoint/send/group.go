package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/endpoint/share"
	"github.com/harborline/harborline/internal/wire"
)

// This file is how a call of three or four parties differs. There each path shares both of
// its access links with others, so package share budgets the links, in place of each path's plan.

// company is what it is worth, in natural logs of rate, to leave by the same network as all the other peers' media.
const company = 0.45

// stayFor is the least time between moves for a stall.
const stayFor = time.Second

// A packet over TLS takes tlsOverhead bytes more than over UDP. TCP acknowledges about every second one, with twice ackShare.
const tlsOverhead, ackShare = 48, 30

// Repair waits while the uplink is repairBacklog behind. In a failover it would hold up the packets that open the next path.
const repairBacklog, failoverBacklog = 90 * time.Millisecond, 30 * time.Millisecond

// twoCopies is the rate, in bytes a second, that carries the best video twice.
const twoCopies = 2 * frame.MaxKbps * 125

// Spend counts a packet of any kind, of the given size on the wire, that the endpoint sent.
func (s *Sender) Spend(now time.Duration, size int, tls bool) {
	if tls {
		size += tlsOverhead
	}
	s.group.Spend(now, size)
}

// HeardOverTLS counts the acknowledgement that a packet which came over TLS takes of the uplink.
func (s *Sender) HeardOverTLS(now time.Duration) { s.group.Spend(now, ackShare) }

// Ask is the rate, in bytes a second, that we need of a party's downlink, or 0 if it is not shared.
func (s *Sender) Ask(slot wire.Slot) float64 {
	if p := s.peer(slot); p != nil && s.group.Shared() {
		return p.Ask()
	}
	return 0
}

// charge counts a piece of video or of repair against its receivers' budgets.
func (s *Sender) charge(o outgoing) {
	for _, p := range s.peers {
		if o.to.has(p.slot) && s.group.Shared() {
			p.Charge(o.size(), o.tail.Tail == body.Repair || len(o.cargo.copies) > 0)
		}
	}
}

// noRoomForRepair reports that a group's uplink is too far behind, counting what waits in the pacer.
func (s *Sender) noRoomForRepair(now time.Duration, p *peer) bool {
	if !s.group.Shared() {
		return false
	}
	most := repairBacklog
	if p.failingOver(now) || s.carrier(p).State != route.Open {
		most = failoverBacklog
	}
	return s.group.BacklogAfter(now, s.pacer.waiting(p.slot)) > most
}

// divide gives each peer that has a path its layer and its budget for the next frame.
func (s *Sender) divide(now time.Duration, peers []*peer) {
	claims := make([]share.Claim, 0, wire.MaxParties)
	for _, p := range peers {
		p.Stream, p.Unproved = p.active.TLS, s.carrier(p).State != route.Open && (p.moved || p.active.State != route.Opening)
		p.Upload = slices.IndexFunc(peers, func(other *peer) bool { return other == p || s.carrier(other).shares(s.carrier(p)) })
		claims = append(claims, share.Claim{Member: &p.Member, Outlook: &p.outlook})
	}
	s.group.Divide(now, claims, s.KeyFramesOnly)
	s.roomForTwo = s.group.RoomForTwo(now)
}

// choose sizes a peer's next frame.
func (s *Sender) choose(now time.Duration, p *peer, f plan.Frame) plan.Choice {
	if s.group.Shared() {
		return s.group.Next(now, &p.Member, p.outlook, f)
	}
	o := p.hedge.Apply(now, p.jam.Age, p.outlook)
	p.cliff.Watch(now, p.jam, &o)
	p.cliff.Hold(now, &o)
	return p.cliff.Trim(now, p.jam, &o, plan.Next(o, f))
}

// carrier is the path that a peer's media takes, and second the one that takes a copy of it, if any.
// Where the uplink has no room for both, there is only the likelier.
func (s *Sender) carrier(p *peer) *path {
	if p.active != nil && p.also != nil && s.second(p) == nil {
		return p.planned()
	}
	return p.active
}

func (s *Sender) second(p *peer) *path {
	if s.group.Shared() && !s.roomForTwo && p.also != nil && p.also.Near == p.active.Near {
		return nil
	}
	if !s.group.Shared() && p.also != nil && p.also.sameLinks(p.active) && p.outlook.Train < twoCopies {
		return nil
	}
	return p.also
}

// stamp marks the first copy of a packet, so that its arrival can measure the access links.
func (s *Sender) stamp(p *peer, by *path, size int) share.Stamp {
	by.baseline.Probed = p.lengths[by.Path]
	return s.group.Stamp(&p.Member, size, by.Path, &by.baseline)
}

// together corrects another path's lead over the one in use. Each relay and each network needs an upload of its own,
// so a group leans to one network, and stays on the one that the router has chosen for it, whatever a few trains say of another.
func (s *Sender) together(p *peer, c *path, lead float64) float64 {
	switch from := p.active; {
	case s.group.Shared() && c.Near != from.Near:
		if s.blameless(p, c) {
			lead = min(lead, 0)
		}
		return lead + company*(s.othersOn(p, c.Near)-s.othersOn(p, from.Near))
	case !s.group.Shared() || !c.sameLinks(from) || c.Relay == "" || from.Leaving:
		return lead
	case p.outlook.Slack() < ownQueue && c.Delay != 0 && from.Delay != 0 && (from.Delay-c.Delay).Abs() > ownQueue/2:
		return float64(from.Delay-c.Delay) / float64(ownQueue) // but a frame that has no time to spare needs the nearest
	case c.Home && !c.Stranded && slices.ContainsFunc(s.peers, func(o *peer) bool { return o.active != nil && o.active.shares(c) }):
		return max(lead, 4*nearEqual)
	case from.Home:
		return 0
	}
	return lead
}

// blameless reports that a path would change only our own network, though the wait is at the peer's end:
// another peer's media gets through by the same one. An idle path does not see that queue, and would always look better.
func (s *Sender) blameless(p *peer, c *path) bool {
	from := p.active
	return c.Far == from.Far && c.Near != from.Near && from.survey.wait > ownQueue && slices.ContainsFunc(s.peers, func(o *peer) bool {
		return o.active != nil && o.active.Near == from.Near && o.active.survey.wait < from.survey.wait/2
	})
}

// justMoved keeps a group's media from fleeing a queue again before it could have drained. Each move forgets what was known of it.
func (s *Sender) justMoved(now time.Duration, p *peer) bool {
	return s.group.Shared() && p.moved && now-p.movedAt < stayFor
}

// othersOn is the share of the other peers whose media leaves by a leg.
func (s *Sender) othersOn(p *peer, near route.Leg) (share float64) {
	for _, other := range s.peers {
		if other != p && other.active != nil && other.active.Near == near {
			share += 1 / float64(len(s.peers)-1)
		}
	}
	return share
}
