package plan

import (
	"math"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

// Ordered is what a layer's encoder has been told, in kbit/s. The zero value is for one that obeys at once.
type Ordered struct {
	// Next is the next frame's bitrate, whatever is ordered now. Last is the newest order, which holds until there is another.
	Next, Last float64
}

const ( // searched
	// Those behind a frame that is larger than wanted will be too. For each natural log of the excess, it costs them excessPrice.
	excessPrice = 4.0
	// A key frame behind a queue of over keyWait would arrive no sooner than one captured later, which has more time for resends.
	// It waits for that for up to keyPatience frames.
	keyWait     = 0.06
	keyPatience = 30.0
	// A frame is made in vain if that makes the next one vainGain times smaller.
	vainGain = 1.5
	// A stream starts again at resumeShare of its thinnest leg.
	resumeShare = 0.3
)

// allowForLag splits the plan in two for an encoder that lags: what to order for later
// frames, and whether this one is worth sending at the size that it is bound to have.
func (p *Planner) allowForLag(s *Situation, usual [frame.MaxLayers]float64) {
	wanted := p.Plan
	var inTime flight.Set
	for layer, o := range s.Ordered {
		if o.Next == 0 || p.Audience(layer, s.Audience) == 0 {
			continue
		}
		// A key frame comes with its order. Any other cost is this frame's alone.
		kbps, cost := wanted.Kbps[layer], wanted.cost[layer]
		if kbps == 0 || cost < KeyCost {
			p.Orders[layer] = max(usual[layer], frame.MinKbps)
		}
		keyWaits := cost == KeyCost && kbps > 0 && o.Next == o.Last && s.draining(&p.Plan, layer)
		if keyWaits || s.SkipsLess && s.flinching(&p.Plan, layer) {
			p.Kbps[layer], p.Orders[layer] = 0, 0
			continue
		}
		p.Kbps[layer] = 0
		without := s.value(&p.Plan) + excessPrice*max(math.Log(o.Next/p.Orders[layer]), 0)
		p.Kbps[layer] = o.Next
		if s.SkipsLess && s.inTime(&p.Plan, layer, cost) {
			inTime |= p.Audience(layer, s.Audience)
			continue
		}
		if s.value(&p.Plan) > without && p.Getting(layer, s.Audience) != 0 {
			continue
		}
		// An encoder hears orders only along with frames, so skipping them all would leave it at its last.
		resume := kbps * cost
		if kbps == 0 {
			resume = max(resumeShare*s.thinnest(&p.Plan, layer)/125, frame.MinKbps*cost)
		}
		costAfter := max(s.Rejoin, cost)
		switch p.Kbps[layer] = 0; {
		case o.Last*cost > vainGain*max(resume, frame.MinKbps*costAfter):
			p.Orders[layer] = max(resume/costAfter, frame.MinKbps)
		case o.Last >= o.Next && kbps > 0: // nothing smaller is coming
			p.Kbps[layer] = o.Next
		default:
			p.Orders[layer] = 0
		}
	}
	s.value(&p.Plan)
	for slot := range inTime.All {
		p.To[slot].Gets = true
	}
	for layer, kbps := range p.Kbps {
		if kbps > 0 && p.Getting(layer, s.Audience) == 0 {
			for slot := range p.Audience(layer, s.Audience).All {
				p.To[slot].Gets = wanted.To[slot].Gets
			}
		}
	}
}

// inTime reports that a layer's frame would reach all its receivers with time to spare, though it is larger than the plan would now choose.
// To skip it would cost more than its queue does: the next frame is larger for that, or is a key frame.
func (s *Situation) inTime(plan *Plan, layer int, cost float64) bool {
	for slot := range plan.Audience(layer, s.Audience).All {
		r := &s.Receivers[slot]
		path := &r.Paths[plan.To[slot].Path]
		// In a group, other layers and other senders may be doing the same.
		if bytes := path.withRepair(wireBytes(plan.Kbps[layer] * cost)); r.Rests || r.Most > 0 || !path.hasTime(bytes*float64(1+s.Audience.Len())/2) {
			return false
		}
	}
	return cost < KeyCost && !s.Squeezed
}

// flinching reports that all of a layer's receivers are. The frame cannot be made small in time, so it is skipped.
func (s *Situation) flinching(plan *Plan, layer int) bool {
	for slot := range plan.Audience(layer, s.Audience).All {
		if !s.Receivers[slot].Flinching {
			return false
		}
	}
	return true
}

// draining reports whether all of a layer's receivers are in a short pause, and behind a queue.
func (s *Situation) draining(plan *Plan, layer int) bool {
	for slot := range plan.Audience(layer, s.Audience).All {
		r := &s.Receivers[slot]
		path := &r.Paths[plan.To[slot].Path]
		wait := path.Down.Futures[forecast.Expected].Wait
		if path.Up != nil {
			wait = max(wait, path.Up.Futures[forecast.Expected].Wait)
		}
		if wait <= keyWait || r.Skipped == 0 || float64(r.Skipped) > keyPatience {
			return false
		}
	}
	return true
}

// thinnest is the least rate that is expected of any leg that a layer crosses.
func (s *Situation) thinnest(plan *Plan, layer int) forecast.Rate {
	rate := math.Inf(1)
	for slot := range plan.Audience(layer, s.Audience).All {
		path := &s.Receivers[slot].Paths[plan.To[slot].Path]
		if rate = min(rate, path.Down.Futures[forecast.Expected].Rate); path.Up != nil {
			rate = min(rate, path.Up.Futures[forecast.Expected].Rate)
		}
	}
	return rate
}
