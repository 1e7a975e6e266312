package share

import "time"

// This file decides which link lost a packet. A policer on the uplink does not drop alike from all
// receivers: it spares small packets and the start of a train. So it is not enough to ask what all of them suffer.

const (
	// briefFade is what is left of a path's latest losses after each span.
	briefFade = 0.8
	// A path's usual loss follows that by usualStep each span, but from at most usualReach away.
	usualStep, usualReach = 0.03, 0.05
	// The uplink may drop up to uneven times as much from one layer as from another.
	uneven = 3
	// A ceiling holds a link back while it is under holding times the load. Only overChance more than the link's own loss is then repaired.
	holding, overChance = 1.5, 0.03
)

// blame is how one path's loss has lately differed from its usual.
type blame struct {
	brief tally
	usual float64
}

func (b *blame) add(t tally) {
	b.brief = b.brief.plus(briefFade, t)
	b.usual += usualStep * min(b.brief.share()-b.usual, usualReach)
}

func (b *blame) excess() float64 { return max(b.brief.share()-b.usual, 0) }

// weighLoss ends a member's span, and splits what was lost in it between the uplink and its downlink, which delivered so much.
func (g *Group) weighLoss(now time.Duration, m *Member, delivered float64) {
	t, from := m.endSpan(m.crowd.Own + m.crowd.Others)
	if from < m.since+seating || !m.steady() || m.Stream {
		return
	}
	m.blame.add(t)
	best := m
	// Mates get the same packets as m does, and theirs is the least loss among them.
	mates, theirs, excess := 1.0, 1.0, 0.0
	for other := range g.reporting(now) {
		if other == m {
			continue
		}
		if excess = max(excess, other.blame.excess()); other.losses.share() < best.losses.share() {
			best = other
		}
		if other.Layer == m.Layer && other.Upload == m.Upload {
			mates, theirs = mates+1, min(theirs, other.blame.brief.share())
		}
	}
	part := 1.0
	if own := m.blame.brief.share(); own > 0 {
		part = min(best.blame.brief.share()+uneven*excess, theirs+excess/2, own) / own
	}
	up := tally{t.packets / mates, t.lost * part / mates}
	g.lost = g.lost.plus(briefFade, up)
	g.uplink.ceiling.observe(now, from, up, m.offered()*(1-g.lost.share()), 0, m.pressed())
	t.lost *= 1 - part
	m.downlink.ceiling.observe(now, from, t, delivered, best.losses.share(), m.pressed())
}

func (m *Member) pressed() bool { return m.outlook.Overflow > 0 }

// mostRepaired is the most loss to protect a member's frames against. What a limit drops, repair only adds to.
func (g *Group) mostRepaired(now time.Duration, m *Member) float64 {
	up, down := &g.uplink.ceiling, &m.downlink.ceiling
	if up.limit(now) < holding*g.all.rate || down.limit(now) < holding*(m.crowd.Own+m.crowd.Others) {
		return up.chance + down.chance + overChance
	}
	return 1
}
