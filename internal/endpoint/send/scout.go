package send

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
)

const (
	// scoutShare of the media's bytes may go on other paths. With the router's probes it stays under 2%.
	scoutShare = 0.009
	// A call may overdraw by a few trains, and saves up for its bad spells.
	overdraft  = 25_000.0
	mostCredit = 150_000.0
	// On a thin link, ticks take all that is earned. So a network that was never measured may overdraw further.
	unknownOverdraft = 40_000.0
	// A train is three full packets: a token bucket lets the first through unmeasured.
	trainLength = 3
	// Trains follow each other quickly while a better path is needed, less so on another network once it is known, and otherwise seldom.
	trainQuickly = 200 * time.Millisecond
	trainApart   = 800 * time.Millisecond
	trainSeldom  = 3 * time.Second
	// A tick is a tiny packet, which shows a queue, a stall or loss.
	tickQuickly = 100 * time.Millisecond
	tickSeldom  = 500 * time.Millisecond
	// needy is how far below a perfect path's worth the active one must be for another to be sought.
	needy = 0.4
	// Probes that show our relay to be worse than another by hint or hintLoss are a reason to try that one.
	hint     = 8 * time.Millisecond
	hintLoss = 0.07
	// A standby relay is tried for tryFor. The wait until the next try doubles, from firstRest to longestRest.
	tryFor      = 1500 * time.Millisecond
	firstRest   = 8 * time.Second
	longestRest = 2 * time.Minute
)

var trainPadding = make([]byte, body.MaxPiece)

// A scout measures the paths that carry no media, within a budget.
type scout struct {
	credit  float64 // in bytes
	inNeed  bool    // the active path is worth so little that another is sought
	counted time.Duration
	// trying is a standby relay that is opened to be measured, until tryUntil.
	trying            route.Path
	tryUntil, tryNext time.Duration
	tried             float64 // the shortfall that the last try ended with
	rest              time.Duration
}

// scout runs after each frame has been chosen.
func (s *Sender) scout(now time.Duration, p *peer) {
	from, sc := p.active, &p.scout
	if from == nil || len(p.paths) == 1 {
		return
	}
	passed := min(now-sc.counted, time.Second)
	o := &p.outlook
	earned := scoutShare * min(o.Train, enough) * passed.Seconds() / float64(len(s.peers))
	sc.credit, sc.counted = min(sc.credit+earned, mostCredit), now

	// shortfall is how much less the active path is worth than a perfect one.
	shortfall := float64(max(o.Queue-ownQueue, 0))/float64(frame.Deadline/2) +
		logRate(enough) - logRate(min(o.Train, o.Rate)) + lossCost*o.Loss
	if from.Relay == "" && p.jam.Age > stallQueue { // then the news of our own direction is stuck too
		shortfall += float64(p.jam.Age) / float64(frame.Deadline/2)
	}
	sc.inNeed = (shortfall > needy || o.Slack() < stallQueue) && o.Measured
	s.tryStandby(now, p, shortfall)
	for _, c := range p.paths {
		if c == from || c == p.also || c.State != route.Open {
			continue
		}
		if watch, quickly := p.interest(now, c, shortfall); watch {
			s.sound(now, p, c, quickly)
		}
	}
}

// interest says whether an idle path is worth measuring, and whether that is pressing.
func (p *peer) interest(now time.Duration, c *path, shortfall float64) (watch, quickly bool) {
	from, sc, v := p.active, &p.scout, &c.survey
	// A path that could win on its bias alone is watched even when all is well.
	favoured := v.bias > from.survey.bias+nearEqual/2
	promising := favoured && v.trainRate > 0.9*min(p.outlook.Train, enough)
	apart := !c.sameLinks(from) && c.Relay == from.Relay
	worthItsPrice := !c.Metered || !v.measured || sc.inNeed && shortfall > from.survey.bias-v.bias
	onTrial := c.Path == sc.trying && now < sc.tryUntil
	return apart && worthItsPrice || favoured || onTrial, sc.inNeed && (apart || !favoured) || !v.measured || promising
}

// tryStandby opens another relay for a moment when the call is short of room, in case the fault lies in the core.
func (s *Sender) tryStandby(now time.Duration, p *peer, shortfall float64) {
	sc := &p.scout
	if now < sc.tryUntil {
		sc.tried = shortfall
		s.Network.Want(now, sc.trying)
		return
	}
	// A direct path has no probes to speak for it, so a fresh fall in its worth is a reason by itself.
	fallen := p.active.Relay == "" && shortfall > sc.tried+needy && now > sc.tryUntil+sc.rest/4
	if !sc.inNeed || now < sc.tryNext && !fallen || p.active.State != route.Open || p.active.TLS || len(s.peers) > 1 {
		return
	}
	if c := p.best(func(c *path) bool {
		// A bottleneck at our relay would show in the router's probes, unless the link wavers. Nothing probes a direct path.
		suspect := p.active.Relay == "" || p.outlook.Restless < plan.Wavers && c.Delay != 0 && (p.active.Delay > c.Delay+hint || p.active.Loss > c.Loss+hintLoss)
		return suspect && c != p.active && c.Relay != "" && c.State != route.Doubted && c.sameLinks(p.active) && !c.Leaving
	}); c != nil {
		sc.rest = min(max(2*sc.rest, firstRest), longestRest)
		sc.trying, sc.tryUntil = c.Path, now+tryFor+p.outlook.Late
		sc.tryNext = sc.tryUntil + sc.rest
		c.survey.trains = 0
	}
}

// sound sends a train or a tick along a path, if one is due and can be afforded.
func (s *Sender) sound(now time.Duration, p *peer, c *path, quickly bool) {
	v, sc := &c.survey, &p.scout
	trainEvery, tickEvery := trainSeldom, tickSeldom
	if quickly {
		if trainEvery, tickEvery = trainQuickly, tickQuickly; v.measured && !c.sameLinks(p.active) {
			trainEvery = trainApart
		}
	}
	trainSize := float64(trainLength * (len(trainPadding) + body.Overhead))
	// Trains thin out as the credit runs down, so that some is left for a surprise.
	trainEvery = max(trainEvery, time.Duration(-sc.credit/overdraft*float64(trainSeldom)/2))
	patience := stallQueue / 2
	if p.active.Relay == "" { // it may be thin by itself, and then takes longer than that over any train
		patience = stallQueue
	}
	awaited := !v.measured && (len(v.sent) > 2*trainLength || c.Metered && len(v.sent) >= trainLength)

	limit := overdraft
	if !v.measured && !c.sameLinks(p.active) && sc.inNeed {
		limit = unknownOverdraft
	}
	count, size := 0, 1
	switch {
	case now-v.trainAt >= trainEvery && sc.credit-trainSize > -limit && v.wait < ownQueue && !awaited && !(s.group.Narrow() && c.Near == p.active.Near) &&
		(!c.sameLinks(p.active) || p.outlook.Queue+time.Duration(trainSize/p.outlook.Rate*float64(time.Second)) < patience):
		count, size, v.trainAt = trainLength, len(trainPadding), now
	case now-c.lastSent >= tickEvery && sc.credit > -overdraft:
		count = 1
	}
	for i := range count {
		packet := s.sendOn(now, p, c, trainPadding[:size], nil)
		if packet == nil {
			return
		}
		if count == 1 {
			c.forecast.Unsend(packet) // the gaps between lone packets say nothing of capacity
		}
		sc.credit -= float64(packet.Size)
		v.sent = append(v.sent, sounding{Packet: packet, twin: p.active.newest})
		if i == trainLength-1 {
			v.sent[len(v.sent)-1].first = v.sent[len(v.sent)-trainLength].Packet
		}
	}
}
