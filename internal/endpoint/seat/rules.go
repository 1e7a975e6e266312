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
