package clock

import (
	"math"
	"time"
)

// The losses are weighed by Wald's sequential test, in logarithms of the odds that the link has room.
const (
	// A link with room loses about idleLoss. A full queue loses fullLoss of packets of fullSize, and
	// less of smaller ones. That is the least for 1 Mbit/s of ours at 100 Mbit/s: see journal/deadline.md.
	idleLoss, fullLoss = 0.02, 0.14
	fullSize           = 1200
	// A packet under leastSize slips into a full queue too easily to show anything.
	leastSize = 800
	// A full queue holds still only if it is so overfilled that it drops far more than fullLoss. So the odds that
	// are enough run from stillOdds, 100 to 1, on a still link, up to restlessOdds.
	stillOdds, restlessOdds = 4.6, 24
	// worstOdds lets a long link get over a spell of loss at its start.
	worstOdds = -15
	// mostPaths bounds memory.
	mostPaths = 16
)

// A Proof tells a long link from a short one behind somebody's standing queue, which round trips cannot.
// Such a queue has no room for us: what we add is either dropped, or makes it longer. So a link has
// proved long once it has carried a load with little loss, and is still as quick as before.
// The zero value has seen nothing.
type Proof struct {
	calms map[string]*calm
	load  int
	odds  float64
	holds bool
}

// Marked takes a small packet that the peer stamped sent, and that came by the named path.
func (p *Proof) Marked(now, sent time.Duration, path string) {
	if p.calms == nil {
		p.calms = map[string]*calm{}
	}
	if c := p.calms[path]; c != nil {
		p.holds = c.add(sent, now-sent, p.load) && p.odds >= stillOdds+c.unrest()*(restlessOdds-stillOdds) || p.holds
	} else if len(p.calms) < mostPaths {
		p.calms[path] = newCalm(sent, now-sent, p.load)
	}
}

// Carried takes a packet of the load, and how many like it were lost just before.
func (p *Proof) Carried(bytes, lost int) {
	if p.load += bytes; bytes < leastSize {
		return
	}
	full := fullLoss * min(float64(bytes)/fullSize, 1)
	p.odds += math.Log((1-idleLoss)/(1-full)) - float64(lost)*math.Log(full/idleLoss)
	p.odds = max(p.odds, worstOdds)
}

// Holds reports whether the way here has shown that it has no standing queue. It then does so for
// good, so that a spell of loss does not stop a long link from playing.
func (p *Proof) Holds() bool { return p.holds }
