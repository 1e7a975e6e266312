package relay

import (
	"math"
	"time"
)

// Health falls from 1 to 0 as loss nears ruinousLoss, or as the wait inside the
// relay goes from fineDelay to ruinousDelay, a quarter of a frame's deadline.
const (
	ruinousLoss  = 0.05
	fineDelay    = 5 * time.Millisecond
	ruinousDelay = 100 * time.Millisecond
	// healthMemory lets a fault show within a table update or two, and a single hiccup pass.
	healthMemory = time.Second
)

// A gauge is what the driver has measured.
type gauge struct {
	health   float64
	observed time.Duration
	in, out  hiddenLimit
}

// Observe takes what the driver measured since it last called: the share of
// packets lost before they reached the relay, and how long the others waited.
func (r *Relay) Observe(now time.Duration, loss float64, delay time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	g := &r.gauge
	sample := max(0, 1-loss/ruinousLoss-float64(max(delay-fineDelay, 0))/float64(ruinousDelay-fineDelay))
	// However long it covers, one sample counts for no more than half.
	weight := min(0.5, 1-math.Exp(-float64(now-g.observed)/float64(healthMemory)))
	g.health += weight * (sample - g.health)
	g.observed = now
	r.publish()
}

func (g *gauge) rounded() float64 {
	health := math.Round(g.health*100) / 100
	if g.in.crowded() || g.out.crowded() {
		return min(health, crowdedHealth)
	}
	if g.in.near(0) || g.out.near(0) {
		return min(health, nearHealth)
	}
	return health
}
