package seat

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is how a call flees a spoiled relay while feedback is late. No Probe is answered for a second or two, which is longer than
// the picture can wait. So it goes by the media that comes in and by signs of life, unmeasured, and to another region.

// blind reports that the survey, if there is one, cannot say in time where to go.
func (s *Seats) blind() bool { return s.explorer == nil || s.explorer.Blind() }

// blindFlight returns the relay to flee to, or nil: our own refuge, or that of a peer who has gone ahead.
func (s *Seats) blindFlight() *Relay {
	if !s.blind() || s.spent() {
		return nil
	}
	y := s.refuge()
	if y == nil && s.Now >= s.move.fled+fleeFor && s.anyView(s.order[0], func(v *View) bool { return v.Shunned }) {
		y = first(s.order[1:], s.invited)
	}
	if y == nil || !s.welcomes(y) || !y.anyLink((*Link).Answers) {
		return nil
	}
	return y
}

// shun keeps the call from a relay that it leaves. If the way out leads to another region, the trouble is probably the whole region's.
func (s *Seats) shun(from, to *Relay, until time.Duration) {
	for _, y := range s.ranked {
		if y == from || y.Region() == from.Region() && to.Region() != from.Region() {
			y.shunned = until
		}
	}
}

// prompter returns a standby in another region whose Pong has overtaken the home's since the media turned late, or nil.
// A queue in an access link would have kept them in order.
func (s *Seats) prompter() *Relay {
	home, late := s.order[0], s.probes.late
	if s.Now >= late+scrambleFor {
		return nil
	}
	return first(s.order[1:min(len(s.order), watched)], func(y *Relay) bool {
		return y.Region() != home.Region() && s.usable(y) && !s.full(y, wire.Move) && home.anyLink(func(h *Link) bool {
			k := y.Link(h.Lane)
			if k == nil || h.Lane.TLS || h.proved+h.rtt < late || k.proved < h.proved-sameRound {
				return false
			}
			return h.rtt > h.least+2*margin && h.proved+h.rtt > k.proved+k.rtt+max(h.least-k.least, 0)+margin
		})
	})
}

// refuge returns a standby in another region that is worth going to unmeasured, or nil:
// media through the home is ragged, and the probes that would say why are being held back.
// A long call has none. It may play nothing at all from another region.
func (s *Seats) refuge() *Relay {
	if s.fleeing() || s.call.Long {
		return nil
	}
	if s.Now < s.move.fled+shunFor || s.spent() {
		return s.prompter() // a call in which nothing plays has nothing to lose by one more move
	}
	if y := s.outrunner(); y != nil || s.Now >= s.probes.ragged {
		return y
	}
	abroad := func(y *Relay) bool { return y.Region() != s.order[0].Region() && s.usable(y) }
	// One that is too full to take us shows that as well as the next would, and sooner.
	heldBack := first(s.order, func(y *Relay) bool { return abroad(y) && s.full(y, wire.Move) && y.anyLink((*Link).overtaken) }) != nil
	return first(s.order[1:min(len(s.order), watched)], func(y *Relay) bool {
		return abroad(y) && !s.full(y, wire.Move) && (y.anyLink((*Link).overtaken) || heldBack && y.anyLink((*Link).Answers))
	})
}

// overtaken reports that Pings have overtaken probes. A queue would hold Pings too, and loss would let some replies by.
func (k *Link) overtaken() bool {
	n := 0
	for _, counter := range k.gauge.waiting {
		if counter > k.Lane.replied && time.Duration(counter)*CounterStep <= k.proved+sameRound {
			n++
		}
	}
	return n >= 2 && !k.Lane.TLS
}

// outrunner returns a relay in another region that a search has opened while the home lagged behind it, or a prompter, or nil.
// The stall was then the home's doing, and to go back would only be to flee again.
func (s *Seats) outrunner() *Relay {
	home := s.order[0]
	if y := s.prompter(); y != nil {
		return y
	}
	lagged := func(k *Link) bool { return s.Now < k.lagged+time.Second && !k.Lane.TLS }
	if !home.anyLink(lagged) {
		return nil
	}
	return first(s.order[1:], func(y *Relay) bool {
		open := y.seated() && s.usable(y)
		return open && y.Region() != home.Region() && !y.anyLink(lagged)
	})
}
