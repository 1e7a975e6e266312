package clock

import (
	"math"
	"time"
)

const (
	// A full queue drops packets of fullSize most. One under leastSize slips in too easily to show anything.
	fullSize, leastSize = 1200, 800
	// enoughOdds is 100 to 1, as a logarithm.
	enoughOdds = 4.6
	// mostPaths bounds memory.
	mostPaths = 16
)

// A trial is Wald's sequential test between the loss of a link with room and that of a full queue.
// Its odds fall no lower than worst, so that a long link can get over a spell of loss at its start.
type trial struct{ idle, full, worst float64 }

// A full queue holds still only if it is so overfilled that it drops a seventh of our load. One that is
// only just overfilled drops little, but wanders. Both were measured at 100 Mbit/s: see journal/long-links.md.
var (
	stillTrial    = trial{idle: 0.04, full: 0.14, worst: -15}
	restlessTrial = trial{idle: 0.01, full: 0.04, worst: -5}
)

// weigh returns the logarithm of the odds that the link has room, after one more packet and the losses before it.
func (t trial) weigh(odds float64, bytes, lost int) float64 {
	full := t.full * min(float64(bytes)/fullSize, 1)
	return max(odds+math.Log((1-t.idle)/(1-full))-float64(lost)*math.Log(full/t.idle), t.worst)
}

// A Proof tells a long link from a short one behind somebody's standing queue, which round trips cannot.
// Such a queue has no room for us: what we add is either dropped, or makes it longer. So a link has
// proved long once it has carried a load with little loss, and is still as quick as before.
// The zero value has seen nothing.
type Proof struct {
	calms map[string]*calm
	load  int
	// The odds that the link has room, by each trial.
	still, restless float64
	holds           bool
}

// Marked takes a small packet that the peer stamped sent, and that came by the named path.
func (p *Proof) Marked(now, sent time.Duration, path string) {
	if p.calms == nil {
		p.calms = map[string]*calm{}
	}
	if c := p.calms[path]; c != nil {
		p.holds = c.add(sent, now-sent, p.load) && p.still >= enoughOdds && (c.still() || p.restless >= enoughOdds) || p.holds
	} else if len(p.calms) < mostPaths {
		p.calms[path] = newCalm(sent, now-sent, p.load)
	}
}

// Carried takes a packet of the load, and how many like it were lost just before.
func (p *Proof) Carried(bytes, lost int) {
	if p.load += bytes; bytes >= leastSize {
		p.still, p.restless = stillTrial.weigh(p.still, bytes, lost), restlessTrial.weigh(p.restless, bytes, lost)
	}
}

// Holds reports whether the way here has shown that it has no standing queue. It then does so for
// good, so that a spell of loss does not stop a long link from playing.
func (p *Proof) Holds() bool { return p.holds }
