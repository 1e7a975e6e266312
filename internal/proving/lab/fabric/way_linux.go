package fabric

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/proving/link"
)

// This file is a packet's way, step by step. The steps run on the sender's loop
// until the packet has crossed the core, and then on the receiver's.

// leave takes a packet that the node sent from this port.
func (from *Port) leave(p *packet) {
	switch {
	case from.node.mute.Load(), from.node.familyCut(p.is6()).mute.Load():
	case from.Up == nil:
		from.cross(p)
	default:
		from.Up.send(p, from.cross)
	}
}

// cross finds the packet's destination and carries it over the core.
func (from *Port) cross(p *packet) {
	f := from.node.fabric
	// A private address leads nowhere, and neither does one that a NAT has given up.
	found, ok := f.ports.Load(p.destination())
	if !ok || !from.available.Load() || p.source().IsPrivate() {
		return
	}
	to := found.(*Port)
	if core := from.node.coreTo(to.node); core != nil {
		core.send(p, func(p *packet) {
			if held := from.node.hold(p, to.node); held || to.node.loop != from.node.loop {
				to.node.loop.at(p.at, func() { to.approach(p) })
			} else {
				to.approach(p)
			}
		})
	}
}

// coreTo returns the link to another node, or nil if there is none.
func (n *Node) coreTo(to *Node) *Link {
	core, listed := n.core[to]
	if !listed {
		spec := link.Spec{Delay: CoreDelay}
		if delay := n.fabric.config.Delay; delay != nil {
			spec.Delay = delay(n, to)
		}
		core = n.fabric.newLine(n.loop, n.ID+">"+to.ID, LinkSpec{Spec: spec})
		n.core[to] = core
	}
	return core
}

// approach carries a packet from the core to the port.
func (to *Port) approach(p *packet) {
	if degraded := to.node.degraded.Load(); degraded != nil {
		degraded.send(p, to.descend)
	} else {
		to.descend(p)
	}
}

func (to *Port) descend(p *packet) {
	switch {
	case !to.available.Load():
	case to.Down == nil:
		to.arrive(p)
	default:
		to.Down.send(p, to.arrive)
	}
}

func (to *Port) arrive(p *packet) {
	if to.available.Load() && !to.node.deaf.Load() && !to.node.familyCut(p.is6()).deaf.Load() {
		to.node.fabric.fail(to.tap.Write(p.data))
	}
}

// hold applies feedback_delay to a packet from n, and reports whether it put it off.
// News that rides on other packets cannot be put off, so it is erased.
func (n *Node) hold(p *packet, to *Node) bool {
	f := n.fabric
	if len(f.config.Stale) == 0 {
		return false
	}
	hold := n.holds[to]
	if hold == nil {
		// One seed for each receiver, so that no path brings its feedback sooner than another.
		hold = &link.Hold{Windows: f.config.Stale, Seed: f.config.Seed ^ hash(to.ID)}
		n.holds[to] = hold
	}
	now := f.clock.since(p.at)
	if to.party && !f.config.WebRTC && hold.Holds(now) {
		p.withholdNews()
	}
	if !p.feedback(f.config.WebRTC) || !f.held.here(p, n.party, to.party) {
		return false
	}
	wait := hold.Release(now) - now
	p.at += wait
	return wait > 0
}

// heldOnce chooses the one hop on which a packet of feedback is held. That is
// the hop that reaches a party. But TLS hides a hop, so where some party may be
// on TLS it is the first hop in the clear, and the packet is remembered.
type heldOnce struct {
	early atomic.Bool

	mu          sync.Mutex
	tags, older map[uint64]bool
	aged        time.Duration
}

// memory is longer than any feedback takes from one party to another.
const memory = 30 * time.Second

func (h *heldOnce) expectTLS(blocksUDP bool) {
	if blocksUDP {
		h.early.Store(true)
	}
}

func (h *heldOnce) here(p *packet, fromParty, toParty bool) bool {
	if !h.early.Load() {
		return toParty
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.tags == nil || p.at-h.aged > memory {
		h.tags, h.older, h.aged = map[uint64]bool{}, h.tags, p.at
	}
	if fromParty {
		h.tags[p.tag()] = true
		return true
	}
	return toParty && !h.tags[p.tag()] && !h.older[p.tag()]
}
