package seat

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is how a party that does not offer feature.Legs chooses among the three relays that it watches: by delay and loss, with a rule
// for each kind of trouble. It cannot see a route's rate. choose.go replaces all of it.

// outdoes says why a standby is the better home, if it is.
func (s *Seats) outdoes(y, home *Relay) cause {
	gain, known := s.gain(y)
	better := known && gain > margin+s.allowance(y, home)
	switch {
	case s.spent():
	case s.narrow(home) && known && home.anyLink(func(k *Link) bool { return k.least != 0 && s.oneWay(k.least)-gain < farthest }):
		return spoiled
	case y.Region() != home.Region() && (y == s.refuge() || s.Now >= s.move.fled+shunFor && s.anyView(home, func(v *View) bool { return v.Shunned })):
		return spoiled
	case better && s.call.Long:
		return tooLong
	case better && y.Ring >= home.Ring && s.Now < s.probes.suspected+suspectFor:
		return spoiled
	case better && y.Ring >= home.Ring, home.Health < y.Health/2 && !s.tooFar(y, home):
		return poor
	case known && y.Ring == table.Home && home.Ring != table.Home && y.Free(table.NewCall) > 0:
		// It must be most of the way as near as the table says, or it may still be in the trouble that we left it for.
		if expected := time.Duration(home.RTTMs-y.RTTMs) * time.Millisecond; gain > max(margin/2, expected/3) {
			return abroad
		}
	}
	return stay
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

// longer returns by how much our round trip to y exceeds that to the home, in the worse of the last two rounds
// that both answered. The access link adds the same to each. Of replies that were held back, only the way out is known.
func (s *Seats) longer(y *Relay) (by time.Duration, known bool) {
	overTLS := false
	for k := range y.Links {
		home := s.order[0].Link(k.Lane)
		laneSilent := k.Lane.Asked != 0 && s.Now > k.Lane.Asked+time.Second
		if home == nil || !k.Answers() || laneSilent {
			continue
		}
		if k.Lane.TLS {
			if !known && home.least != 0 {
				by, known, overTLS = k.least-home.least, true, true
			}
			continue
		}
		if d, ok := k.gauge.against(&home.gauge); ok && (!known || overTLS || d > by) {
			by, known, overTLS = d, true, false
		}
	}
	return by, known
}

func (g *gauge) against(home *gauge) (by time.Duration, known bool) {
	rounds := 0
	for _, m := range g.samples {
		for _, h := range home.samples {
			if m.sent == 0 || (m.sent-h.sent).Abs() > sameRound || rounds == 2 {
				continue
			}
			d := m.rtt - h.rtt
			if max(m.rtt, h.rtt) >= heldBack {
				d = 2 * (m.outward - h.outward)
			}
			if rounds++; rounds == 1 || d > by {
				by = d
			}
		}
	}
	return by, rounds == 2
}

// lossier returns how much more y loses than the best watched relay, on the lane where it is least so.
func (s *Seats) lossier(y *Relay) float64 {
	excess := 1.0
	for k := range y.Links {
		least := k.gauge.loss
		for _, z := range s.order[:min(len(s.order), watched)] {
			if other := z.Link(k.Lane); other != nil && other.Answers() {
				least = min(least, other.gauge.loss)
			}
		}
		// Loss that all relays share is doubled before it is taken off: a dozen probes measure it that roughly.
		excess = min(excess, max(k.gauge.loss-2*least, 0))
	}
	return excess
}

// gain is how much sooner y would deliver a frame than the home does, between us and the peer who gains least. Loss counts as delay.
// Half of it, up to the margin, is what the party with the longest link gains, if one stands out: the relay tells it of its uplink, so the nearer the better.
func (s *Seats) gain(y *Relay) (time.Duration, bool) {
	home := s.order[0]
	ours, known := s.longer(y)
	here, there := s.lossier(home), s.lossier(y)
	theirs, peers := time.Duration(0), 0
	weakest := ours
	for slot, views := range s.views {
		if len(views) == 0 {
			continue
		}
		v := Find(views, y.ID())
		if v == nil || !v.Measured || views[0].ID != home.ID() {
			return 0, false
		}
		if peers++; peers == 1 || v.Longer > theirs {
			theirs = v.Longer
		}
		if wire.Slot(slot) == s.call.Weakest {
			weakest = v.Longer
		}
		here, there = max(here, views[0].Loss), max(there, v.Loss)
	}
	longer := (ours + theirs) / 2
	if s.call.Uneven && !s.call.Long {
		longer += min(max((weakest-longer)/2, -margin), margin)
	}
	priced := max(here-lossNoise, 0) - max(there-lossNoise, 0)
	return time.Duration(priced*float64(lossCost)) - longer, known
}
