package route

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/wire"
)

// A Network is one of a party's interfaces.
type Network struct {
	Name string
	// Addr is its UDP socket's own address.
	Addr    netip.AddrPort
	Metered bool
}

// A Leg is one life of a lane. A lane that is reused for another network gets a
// new Life, so that nothing learned about the old one applies.
type Leg struct {
	Lane wire.Lane
	Life uint8
}

// A Path runs from one of our legs to one of a peer's, through a relay unless Relay is "".
type Path struct {
	Near, Far Leg
	Relay     string
}

// Name is the path as the records spell it.
func (p Path) Name() string {
	if p.Relay == "" {
		return "direct"
	}
	return "relay:" + p.Relay
}

// State is how far a path can be relied on.
type State uint8

const (
	// Standby paths answer probes, but carry nothing until they are wanted and admitted.
	Standby State = iota
	// Opening paths may be sent on, but have not yet proved that they reach the peer.
	Opening
	// Open paths are admitted and proven.
	Open
	// Doubted paths were open and have fallen silent. Dead ones are not listed at all.
	Doubted
)

// A Candidate is a path to one peer, and what is known of it without sending media.
type Candidate struct {
	Path
	State State
	// Network is the name of the near leg's interface.
	Network string
	// Delay, one way, and Loss, from 0 to 1, come from relay probes. Delay is 0 if unknown.
	Delay time.Duration
	Loss  float64
	// Metered and TLS are set if they hold for either leg.
	Metered, TLS bool
	// Home marks the relay that the call's parties should share, other things being equal.
	Home bool
	// Leaving marks a relay that asked its calls to go.
	Leaving bool
	// Ragged marks a relay whose incoming media has suddenly got holes, and Refuge any other while the call flees that one.
	Ragged, Refuge bool
	// Stranded marks a Doubted path whose relay has not answered since. Without
	// it, the fault lies at the peer's end or in our own uplink. It also marks an idle
	// Open path that has not been heard since another failed.
	Stranded bool
	// Heard is set while the peer's packets arrive by it, and Met if the relay has said that the peer is there.
	Heard, Met bool
	// Seated is from when, since dialling, both ends are known to have had their seats, or 0. What was sent earlier is lost.
	Seated time.Duration
}

// Candidates lists the paths to a peer, in a stable order. It is cheap, and its
// result is valid until the next call of another method.
func (r *Router) Candidates(slot wire.Slot) []Candidate {
	if p := r.peer(slot); p != nil {
		return p.listed
	}
	return nil
}

// list rebuilds what Candidates returns.
func (r *Router) list(p *peer) {
	p.listed = p.listed[:0]
	for _, w := range p.paths {
		if r.worthListing(p, w) && !r.fleesFrom(p, w) {
			c := r.describe(p, w.near, w.Far.Lane, w.relay)
			c.State, c.Heard = w.state, w.said&hearsYou != 0
			if w.relay != nil {
				c.Met, c.Ragged, c.Refuge = w.meetsPeer(), w.intake.ragged(r.now), w.relay != r.spoiled && r.fleeing()
				if seated := max(w.link().seatedAt, w.farSeatedAt); seated != 0 {
					c.Seated = seated - dialled
				}
			}
			c.Stranded = w.stranded() || w.state == Open && w.checked != 0
			p.listed = append(p.listed, c)
		}
	}
	for _, y := range r.order[:min(len(r.order), watched)] {
		if theirs := p.where.sighting(y.ID); theirs != nil && !y.Draining && !y.refuses(r.now, wire.Move) {
			r.listStandbys(p, y, theirs.reach)
		}
	}
}

func (r *Router) worthListing(p *peer, w *path) bool {
	switch w.state {
	case Opening:
		// A direct path may not be sent on until its address has been proved.
		return w.relay != nil && !w.link().silent(r.now) && p.where.worthTrying(w.Far.Lane) &&
			(p.lost != 0 || r.now < w.since+deadAfter)
	case Doubted:
		return (p.lost != 0 || r.now < w.since+deadAfter) && !r.superseded(p, w)
	}
	return !r.superseded(p, w)
}

// superseded reports that a path's relay ignores us while another, which we have joined, does not.
func (r *Router) superseded(p *peer, w *path) bool {
	since := w.since
	if w.state == Open {
		since = w.checked
	}
	if w.relay == nil || !w.stranded() && (w.state != Open || w.checked == 0) {
		return false
	}
	k := w.link()
	return k.silent(r.now) && k.outdone != 0 && r.reached(k.outdone+firstRetry) &&
		p.has(func(o *path) bool {
			return o.relay != nil && o.relay != w.relay && o.near == w.near && o.state != Doubted && o.link().heard > since && !o.link().silent(r.now)
		})
}

func (r *Router) listStandbys(p *peer, y *relay, reach laneSet) {
	for _, k := range y.links {
		if k == nil || k.seat != unseated || !k.answers() {
			continue
		}
		for n := range wire.LanesPerParty {
			if far := wire.NewLane(p.slot, n); reach.has(far) && p.where.lane(far).exists {
				p.listed = append(p.listed, r.describe(p, k.lane, far, y))
			}
		}
	}
}

func (r *Router) describe(p *peer, near *lane, far wire.Lane, y *relay) Candidate {
	theirs := p.where.lane(far)
	c := Candidate{
		Path:    Path{Near: near.Leg, Far: Leg{far, theirs.life}},
		Network: near.Name, Metered: near.Metered || theirs.metered, TLS: near.tls || theirs.tls,
	}
	if y == nil {
		return c
	}
	ours := &y.link(near).gauge
	c.Relay, c.Home, c.Leaving, c.Loss = y.ID, y == r.home, y.Draining, ours.loss/2
	if s := p.where.sighting(y.ID); s != nil && s.measured && ours.rtt > 0 {
		c.Delay = (ours.rtt + theirs.rtt + s.excess) / 2
		c.Loss += s.loss / 2
	}
	return c
}
