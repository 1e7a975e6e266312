package send

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
)

// A path's worth is the natural log of the video that it would carry, less its drawbacks in the same unit.
const (
	// enough is the rate, in bytes a second, beyond which a path is no better for a call.
	enough = 3_000_000.0 / 8
	// lossCost is more than the repair that loss needs, since repair also takes time.
	lossCost = 3.0
	// delayCost makes 100 ms worth a fifth of the rate.
	delayCost = 2.2
	// A lead under nearEqual moves nothing. A greater one must add up to decisive, in seconds times itself.
	nearEqual = 0.2
	decisive  = 0.06
	// A path on the same access links can be better only in the core, which changes slowly. It needs more proof.
	decisiveInCore = 0.15
	// stallLead is the lead that moves the media at once, off a path that has stalled.
	stallLead = 0.2
	// returnAfter keeps the media from going straight back to such a path.
	returnAfter = 3 * time.Second
	// A fresh measurement counts for freshTrust, and fades over sampleMemory into the mean over usualMemory.
	freshTrust   = 0.7
	sampleMemory = time.Second
	usualMemory  = 2 * time.Second
	// ownQueue is as much as the plan builds by itself, and stallQueue a wait that costs frames.
	ownQueue   = 60 * time.Millisecond
	stallQueue = 130 * time.Millisecond
)

// weigh works out what a path is worth now.
func (s *Sender) weigh(now time.Duration, p *peer, c *path) {
	o, v := p.outlookOf(now, c), &c.survey
	v.settle(now, p, c, o)
	v.rate, v.loss, v.wait = o.Rate, o.Loss, max(o.Queue, o.Stalled)
	if c == p.active || c == p.also {
		v.use(now)
	} else if v.usedAt == 0 || now-v.usedAt > frame.Deadline+o.Late {
		// An idle path's own forecast has only a train now and then to go by.
		if c.forecast.Forget(now - frame.Deadline - o.Age); v.trainHeard > v.usedAt {
			v.rate = v.trainRate
		} else if o.Stalled > 0 {
			v.rate = o.Train
		}
		v.wait, v.loss = v.waited(p), v.lost/(v.packets+4)
	}
	delay := o.Base - p.likelyLead
	if !o.Measured {
		v.loss, delay = c.Loss, c.Delay
	}
	if !o.Measured && p.active != nil && c.sameLinks(p.active) {
		v.rate = p.outlook.Train
	}
	if delay == 0 {
		delay = frame.Deadline / 4
	}
	v.rate = v.expect(now, v.rate)
	if v.measured {
		p.widths.note(c, min(now-p.chosenAt, plan.Interval))
	}
	v.bias = s.bias(c) - delayCost*delay.Seconds()
	timely := 1 - float64(max(v.wait-ownQueue, 0))/float64(frame.Deadline/2)
	timely = max(min(timely, float64(o.Slack()-v.wait)/float64(frame.Deadline/4)), 0.05)
	v.worth = logRate(v.rate) + math.Log(timely) - lossCost*v.loss + v.bias
}

func logRate(rate float64) float64 { return math.Log(min(max(rate, 1), enough)) }

// bias is what makes a path better or worse besides what it carries.
func (s *Sender) bias(c *path) (bias float64) {
	for _, term := range [...]struct {
		holds bool
		adds  float64
	}{
		{c.Relay == "" && len(s.peers) == 1, 0.3}, // it needs no seat
		{c.Relay == "" && len(s.peers) > 1, -1.5}, // it needs an upload of its own
		{c.Metered, -1},
		{c.TLS, -1},
		{c.Leaving, -1},
	} {
		if term.holds {
			bias += term.adds
		}
	}
	return bias
}

// best returns the path that passes the test and is likeliest to work, or nil.
func (r *routes) best(test func(*path) bool) (best *path) {
	rank := func(c *path) float64 {
		rank := c.survey.worth + [...]float64{route.Open: 300, route.Opening: 200, route.Doubted: 100}[c.State]
		if c.Home {
			rank += 2 * nearEqual
		}
		// State outweighs the signs of life, and any of those outweighs worth.
		for _, sign := range [...]bool{c.Heard, c.State == route.Opening && c.Met, !c.Stranded, c.State == route.Opening && c.Seated != 0} {
			if sign {
				rank += 20
			}
		}
		return rank
	}
	for _, c := range r.paths {
		if test(c) && (best == nil || rank(c) > rank(best)) {
			best = c
		}
	}
	return best
}

// better returns an open path that has earned the media, if there is one, and why.
func (s *Sender) better(now time.Duration, p *peer) (*path, string) {
	from, passed := p.active, min(now-p.chosenAt, plan.Interval).Seconds()
	if from.survey.wait > stallQueue && !s.justMoved(now, p) {
		if to := p.best(func(c *path) bool {
			return c.State == route.Open && !c.sameLinks(from) && c.survey.wait < ownQueue && c.survey.worth > from.survey.worth+stallLead &&
				!s.blameless(p, c)
		}); to != nil {
			return to, whyStall
		}
	}
	if to := p.best(func(c *path) bool {
		return c.State == route.Open && c.sameLinks(from) && c.Path == p.scout.trying &&
			c.survey.overtook(p) > ownQueue && c.survey.bias > from.survey.bias-1
	}); to != nil && from.survey.wait > ownQueue {
		return to, whyStall
	}
	for _, c := range p.paths {
		if c == from || c.State != route.Open {
			c.lead = 0
			continue
		}
		lead := s.together(p, c, p.leadOf(c))
		if c.sameLinks(from) && c.survey.leftAt != 0 && now-c.survey.leftAt < returnAfter {
			lead -= nearEqual
		}
		c.lead = max(c.lead+(lead-nearEqual)*passed, 0)
	}
	to := p.best(func(c *path) bool { return c.lead > decisiveInCore || c.lead > decisive && !c.sameLinks(from) })
	switch {
	case to == nil:
		return nil, ""
	case from.Leaving:
		return to, whyDrain
	}
	return to, whyBetter
}

// leadOf is how much more another path is worth than the active one.
func (p *peer) leadOf(c *path) float64 {
	from := p.active
	ours, theirs := &from.survey, &c.survey
	if !c.sameLinks(from) {
		if theirs.measured || from.TLS {
			return theirs.worth - ours.worth
		}
		return 0
	}
	// Whatever the access links do, they do to both. Only trains sent at the same moments tell the two apart.
	lead := theirs.bias - ours.bias
	if from.Relay == "" && lead < 0 {
		lead /= 3 // a seat is worth more than a little delay, but not more than a sharper picture
	}
	if theirs.trains > 0 {
		lead += theirs.edge + lossCost*theirs.lossAvoided(ours.loss)
	} else if c.Relay == "" && !c.Home {
		return min(lead, 0)
	}
	if c.Relay != "" && from.Relay != "" && c.Home {
		// The router has compared the relays for all the parties, and paced the move.
		if lead += 2 * nearEqual; theirs.leftAt == 0 || theirs.trains > 0 {
			lead = max(lead, min(theirs.edge, 0)+4*nearEqual)
		}
	}
	return lead
}
