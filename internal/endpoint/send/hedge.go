package send

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// Below hedgeBelow bytes a second, a dip costs sharpness or frames. A path is shaky for shakyFor after one.
	hedgeBelow = 1_400_000.0 / 8
	shakyFor   = 10 * time.Second
	// hedgeShare is the most of a call's time that is spent sending twice, which keeps it under twice its played bytes.
	hedgeShare = 0.4
	// A stall within stallsAgain of leaving another network for one is probably in a link that both paths
	// cross, and a copy would halve what is left of it. That is believed until commonFor after the last.
	stallsAgain, commonFor = 1500 * time.Millisecond, 4 * time.Second
)

// hedging is the use of a second network while the first still works.
type hedging struct {
	// hedgeCredit is for how long the media may yet be sent twice.
	hedgeCredit, shakyUntil time.Duration
	// fledAt is when the media last left a network that had stalled.
	fledAt, commonUntil time.Duration
	// turn says which network the next report takes.
	turn bool
}

// spareFor reports whether a path is on other links than the given one, free to use, and flowing.
func (p *path) spareFor(other *path) bool {
	return p.State == route.Open && !p.Stranded && !p.Metered && !p.TLS && !p.sameLinks(other) &&
		p.Relay == other.Relay && p.survey.wait < ownQueue
}

// hedge returns a path to send a second copy on, while the active one is so thin
// and shaky that its next dip would spoil the picture. The copy is small, and measures that path too.
func (s *Sender) hedge(now time.Duration, p *peer, was *path) *path {
	from, passed := p.active, min(now-p.chosenAt, plan.Interval)
	if p.hedgeCredit = min(p.hedgeCredit+time.Duration(hedgeShare*float64(passed)), shakyFor); was != nil {
		p.hedgeCredit -= passed
	}
	if v := &from.survey; v.measured && (v.wait > stallQueue || logRate(v.rate) < v.usual-nearEqual) {
		p.shakyUntil = now + shakyFor
	}
	if from.survey.wait > stallQueue && (now < p.commonUntil || p.fledAt != 0 && now-p.fledAt < stallsAgain) {
		p.commonUntil = now + commonFor
	}
	affordable := p.hedgeCredit >= time.Second/2 || was != nil && p.hedgeCredit >= 0
	if len(s.peers) > 1 || now > p.shakyUntil || from.survey.rate > hedgeBelow || !affordable {
		return nil
	}
	return p.best(func(c *path) bool {
		if now < p.commonUntil && (c.Near == from.Near || c.Far == from.Far) {
			return false
		}
		// Two paths that share one link and run equally fast are both held back by that one.
		return c.spareFor(from) && c.survey.measured && p.widths.roomForCopy(c, from) && math.Abs(logRate(c.survey.rate)-logRate(from.survey.rate)) > nearEqual/2
	})
}

// FeedbackPaths appends the paths that feedback to a party should take. Its media
// last came by the given path. If that has gone quiet, another is used as well,
// since news of a stall cannot travel through it.
func (s *Sender) FeedbackPaths(slot wire.Slot, by route.Path, quiet bool, to []route.Path) []route.Path {
	p := s.peer(slot)
	if p == nil {
		return append(to, by)
	}
	first, second := p.active, p.also
	if first == nil {
		first = p.best(func(c *path) bool { return c.Path == by })
	}
	if first == nil {
		first = p.best(func(c *path) bool { return c.State != route.Standby })
	}
	if first == nil {
		return append(to, by)
	}
	if second == nil && first.State != route.Open {
		second = p.best(func(c *path) bool { return c != first && (c.State == route.Open || c.State == route.Opening) })
	} else if second == nil && quiet {
		second = p.best(func(c *path) bool { return c.State == route.Open && !c.sameLinks(first) })
	}
	if second == nil && first.Relay == "" && max(p.jam.Age, p.outlook.Queue) > stallQueue {
		second = p.best(func(c *path) bool { return c.State == route.Open && c.Relay != "" })
	}
	// On a thin link our reports queue behind our own media. Each repeats the last, so two networks can take turns.
	if p.turn = !p.turn; second == nil && p.turn && p.scout.inNeed && p.chosenAt < p.shakyUntil {
		if spare := p.best(func(c *path) bool { return c.spareFor(first) }); spare != nil {
			first = spare
		}
	}
	if to = append(to, first.Path); second != nil {
		to = append(to, second.Path)
	}
	return to
}
