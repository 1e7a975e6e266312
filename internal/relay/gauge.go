package relay

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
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

// A machine that loses time is slow whatever its load, and would look well again as soon as its calls had left. So that is remembered.
const (
	// Health falls to slowHealth as the share of time that is lost goes from usualLost to ruinousLost. Hosts commonly take a tenth.
	usualLost, ruinousLost = 0.15, 0.5
	// slowHealth makes a relay the last resort, but is over leastHealth: it refuses nobody by itself.
	slowHealth = 0.3
	// One sample counts for lostGain, so that a single stall passes, and lostFade is forgotten in a tick, so that half a minute is remembered.
	lostGain, lostFade = 0.15, 1.0 / 60
	// A relay lags once no coordinator has said otherwise for agreedAfter.
	agreedAfter = 2 * table.ReportEvery
)

// A gauge is what the driver has measured.
type gauge struct {
	health   float64
	observed time.Duration
	in, out  hiddenLimit
	// lost is the share of its time that the machine has lately lost, and prompt when a coordinator last found no lag.
	lost   float64
	prompt time.Duration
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

// Lose takes the share of time in which the machine did not run the relay, about once a tick.
func (r *Relay) Lose(share float64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gauge.lost += lostGain * max(min(share, 1)-r.gauge.lost, 0)
	r.publish()
}

// hearLag takes a coordinator's finding. One alone may have a bad route here.
func (r *Relay) hearLag(now time.Duration, lagging bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if g := &r.gauge; !lagging {
		g.prompt = now
	} else if now-g.prompt > agreedAfter {
		g.lost = max(g.lost, ruinousLost+usualLost)
	}
}

func (g *gauge) rounded() float64 {
	slowness := min(max(g.lost-usualLost, 0)/(ruinousLost-usualLost), 1)
	health := math.Round(min(g.health, 1-slowness*(1-slowHealth))*100) / 100
	if g.in.crowded() || g.out.crowded() {
		return min(health, crowdedHealth)
	}
	if g.in.near(0) || g.out.near(0) {
		return min(health, nearHealth)
	}
	return health
}
