package route

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/seat"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// deadAfter unlists a path that stays in doubt, or fails to open, while another works.
	deadAfter = 2 * time.Second
	// usedFor is how long after the plan last wanted a path it counts as in use, so that a plan may switch to and fro.
	usedFor = time.Second
)

// A path is a Path and its signs of life. Feedback is never one: it may be seconds old.
type path struct {
	Path
	near *lane
	// relay and link are nil, and place is 0, if it is direct.
	relay *seat.Relay
	link  *seat.Link
	place wire.Topic
	state State
	since time.Duration

	// wanted is when our plan last asked for it, and peerUses since when the peer has said that its own does, or 0.
	wanted, peerUses time.Duration
	// heard and sent cover media too. presented is our last Presence.
	heard, sent, presented time.Duration
	// checkBy, if set, is when it stops counting as heard unless it is heard again.
	checkBy time.Duration
	// hears says that we hear the peer by it, and saidHears what our last Presence by it said of that.
	hears, saidHears bool
	// tries counts our questions since it last worked. owed says that the peer has asked one.
	tries uint8
	owed  bool

	// A direct path is proven when challenge comes back from addr. heardAt is another address that the peer seems to be at.
	challenge, echo  uint32
	proven, echoOwed bool
	addr, heardAt    netip.AddrPort
	// from is where its latest packet came from, and strayed when one last came from another address than addr.
	from    netip.AddrPort
	strayed time.Duration
}

func (w *path) used(now time.Duration) bool { return now < w.wanted+usedFor }
func (w *path) busy(now time.Duration) bool { return w.used(now) || w.peerUses != 0 }
func (w *path) works() bool                 { return w.state == Open && w.checkBy == 0 }

// stranded reports that nothing has come by the path, nor from its relay, since the alarm.
func (w *path) stranded(now time.Duration) bool {
	switch {
	case w.state != Doubted:
		return w.state == Open && w.checkBy != 0
	case w.relay == nil:
		return !w.hears
	}
	return w.relay.Down(now) || !w.hears && w.link.Heard <= w.since-quickest/2
}

// Heard takes note of a sealed packet that was authentic and not a replay, and
// returns the path that it came by, as seen from here.
func (r *Router) Heard(now time.Duration, d wire.Datagram, h wire.Header) Path {
	r.Now = now - r.epoch
	by, near, y, p := r.origin(d, h)
	if near == nil || p == nil {
		return by
	}
	r.seats.Came(r.Now, &near.Lane, len(d.Data))
	far := p.where.lane(h.From)
	if h.Type.Late() || y == nil && !near.mayGoDirect() || y != nil && y.Link(&near.Lane) == nil {
		return by
	}
	if y != nil && h.Type == wire.Media {
		y.Link(&near.Lane).Took(r.Now, wire.ParseStamp(d.Data).Count)
	}
	if y != nil && y.Link(&near.Lane).State == seat.Standby {
		r.seats.Overhear(r.Now, y.Link(&near.Lane), h.From)
		return by
	}
	if !far.exists {
		if h.Type != wire.Presence {
			return by
		}
		far.exists, p.unlaid = true, true
	}
	p.informed, near.heard = r.Now, r.Now
	w := r.pathTo(p, near, h.From, y)
	if y != nil {
		// That the peer is seated there may not have been said yet.
		w.link.Heard, w.link.Lanes = r.Now, w.link.Lanes|h.From.Mask()
		w.link.Fresh = max(w.link.Fresh, r.Now-r.Queued(now, by, wire.ParseStamp(d.Data)))
	} else if w.from = d.Addr; d.Addr != w.addr {
		// Anyone on the way could have copied this packet, so its address is only worth a challenge.
		if w.strayed = r.Now; d.Addr != w.heardAt {
			w.heardAt, w.tries, r.Due = d.Addr, 0, 0
		}
		if w.proven {
			return by
		}
	}
	if y != nil && h.Type == wire.Media {
		y.Brought(r.Now, r.config.Beat)
	}
	p.flowing = p.flowing || h.Type == wire.Media
	r.hear(p, w)
	return by
}

// Repeated takes note of an authentic packet that had come before. If copies from elsewhere are outrunning
// those of a direct path, these are the only signs of its life.
func (r *Router) Repeated(now time.Duration, d wire.Datagram, h wire.Header) {
	r.Now = now - r.epoch
	by, _, y, p := r.origin(d, h)
	if w := r.find(by); w != nil && y == nil && !h.Type.Late() && w.proven && d.Addr == w.addr && r.Now < w.strayed+slowest {
		r.hear(p, w)
	}
}

// PathOf is Heard for a packet that is no sign of the peer's life.
func (r *Router) PathOf(d wire.Datagram, h wire.Header) Path {
	by, _, _, _ := r.origin(d, h)
	return by
}

func (r *Router) origin(d wire.Datagram, h wire.Header) (by Path, near *lane, y *seat.Relay, p *peer) {
	near, y, p = r.laneOn(d.Network, d.TLS), r.seats.At(d.Addr), r.meet(h.From.Slot())
	if by.Far.Lane = h.From; y != nil {
		by.Relay = y.ID()
	}
	if near != nil && p != nil {
		by.Near, by.Far.Life = near.leg(), p.where.lane(h.From).life
	}
	return by, near, y, p
}

func (r *Router) hear(p *peer, w *path) {
	if p.silent && w.relay != nil && w.state == Doubted {
		p.intake.stalled = r.Now
	}
	if !w.hears || w.checkBy != 0 || p.silent {
		r.Due = 0
	}
	r.take(p)
	w.heard, w.checkBy = r.Now, 0
}

// shuns reports that a direct path may not rest on a. Anyone who sees our Presences can pass them on, and so prove its own
// address. So a host that the peer has not named serves only while no relay does. A NAT may show each party another port.
// It may also show another host. The peer can then prove the path, where we cannot at a host that it named, and so we follow it there.
// One that only listens leads nowhere, so for it any host will do.
func (r *Router) shuns(p *peer, w *path, a netip.AddrPort) bool {
	far := p.where.lane(w.Far.Lane)
	named := func(a netip.AddrPort) bool { return a.Addr() == far.public.Addr() || a.Addr() == far.local.Addr() }
	follows := (w.peerUses != 0 || r.config.Listens != nil && r.config.Listens(p.slot)) && !(w.proven && named(w.addr))
	return !named(a) && !follows && p.has(func(o *path) bool { return o.relay != nil && o.works() })
}

// judge moves each path between open and doubted, and says whether the peer is lost.
func (r *Router) judge(p *peer) {
	if !p.silent && p.heard != 0 && r.Reached(p.heard+r.patience(p)) {
		p.silent, p.alarm = true, r.Now
		r.checkPaths(p)
		for _, w := range p.paths {
			if w.busy(r.Now) || w.heard == p.heard {
				w.checkBy = r.Now
			}
		}
		// If media had begun to flow this is a failover, though no path was ever proved.
		p.everOpen, r.begun = p.everOpen || p.flowing, r.begun || p.flowing
	}
	for _, w := range p.paths {
		r.judgePath(p, w)
	}
	r.dropPaths(p, func(w *path) bool {
		shunned := w.relay == nil && w.proven && r.shuns(p, w, w.addr)
		p.unlaid = p.unlaid || shunned
		return shunned
	})
	// A direct path ends no search while a relay is needed: in a group each peer would need an upload of its own.
	relayed := r.seats.Known() && (r.inGroup(p) || p.has(func(w *path) bool { return w.relay != nil && w.state == Doubted && w.used(r.Now) }))
	switch {
	case p.has(func(w *path) bool { return w.works() && (w.relay != nil || !relayed) }):
		p.lost, r.begun = 0, true
	case p.lost == 0:
		p.lost, p.alarm = r.Now, r.Now
	}
}

func (r *Router) judgePath(p *peer, w *path) {
	theirs, bit := p.theirs.at(w.place), pair(w.Far.Lane, w.Near.Lane)
	if theirs.uses&bit == 0 {
		w.peerUses = 0
	} else if w.peerUses == 0 {
		w.peerUses = r.Now
	}
	if w.busy(r.Now) {
		w.near.used = r.Now
	}
	w.hears = w.heard != 0 && (w.checkBy == 0 || !r.Reached(w.checkBy)) && !r.Reached(r.expires(w))
	switch open := w.proven && w.hears && theirs.hears&bit != 0; {
	case open && w.state != Open:
		if w.state == Opening {
			r.emit(event.Path{State: "open", Path: w.Name(), Network: w.near.Network})
		}
		w.state, w.since, p.everOpen = Open, r.Now, true
	case !open && w.state == Open:
		w.state, w.since, w.tries = Doubted, r.Now, 0
		if w.checkBy == 0 && !w.hears {
			w.checkBy = r.Now
		}
		if w.relay == nil && !w.hears {
			w.near.Unsure = true // a NAT may have moved us
		}
	}
	if w.works() {
		w.tries = 0
	}
}

// checkPaths asks every path to a peer whether it still works, since what broke one may have broken the others.
func (r *Router) checkPaths(p *peer) {
	for _, w := range p.paths {
		if w.works() {
			w.checkBy = r.Now + max(4*w.near.RTT, presentEvery)
		}
		if w.proven && w.heard != 0 {
			w.tries = 0
		}
	}
}
