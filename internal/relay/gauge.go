package relay

import (
	"math"
	"time"
)

// Traffic is what a relay sends in a second. Bits count whole IP packets.
type Traffic struct{ Packets, Bits float64 }

// TypicalCall is what a relay sends for one call of the population, on average.
var TypicalCall = Traffic{Packets: 1040, Bits: 6.7e6}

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
	traffic  Traffic
	// callsThen is how many calls made that traffic.
	callsThen int
	in, out   hiddenLimit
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

// Carry takes the traffic that the driver is sending, to hold against Config.Limit.
func (r *Relay) Carry(t Traffic) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.gauge.traffic, r.gauge.callsThen = t, r.calls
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

// capacity is the declared one, or less if the calls are heavy and the traffic
// limit comes first. A call admitted since the last measurement counts as typical.
func (g *gauge) capacity(c Config, calls int) int {
	capacity := c.Capacity
	bound := func(limit, used, typical float64) {
		if limit > 0 {
			capacity = min(capacity, max(calls, g.callsThen+int(math.Floor((limit-used)/typical))))
		}
	}
	bound(c.Limit.Packets, g.traffic.Packets, TypicalCall.Packets)
	bound(c.Limit.Bits, g.traffic.Bits, TypicalCall.Bits)
	return capacity
}
