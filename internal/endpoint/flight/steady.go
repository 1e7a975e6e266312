package flight

import "github.com/harborline/harborline/internal/endpoint/forecast"

// Sound cannot pass the picture that stands in a link's queue. But a radio link serves in bursts, and carries less if its queue is kept
// short. So that is done only on a path that has room to spare. The figures are in journal/page-on-a-good-link.md.
const (
	// A path is steady once it has had steadyRate, which is more than the best picture takes, and under steadyLoss, for steadyAfter.
	steadyRate, steadyLoss, steadyAfter = 2_800_000 / 8, 0.01, 4.0
	// A radio link wanders before it stalls. So the rate must also keep steadyShare of its peak, which is forgotten at forgetPeak a second.
	// Rates over widestPeak are measured too roughly to tell.
	steadyShare, forgetPeak, widestPeak = 0.75, 0.05, 8_000_000 / 8
	// steadyQueue is how much picture may then stand in each leg. It covers a driver's timer that is late.
	steadyQueue = 0.008
)

// Watch judges whether the path is steady, and so sets its pace. One that is never watched never is.
func (p *Path) Watch(now Seconds) (steady bool) {
	lapsed := now > p.watchedAt+steadyAfter
	p.peak = max(p.peak*(1-forgetPeak*(now-p.watchedAt)), min(p.Level(), widestPeak))
	if narrow := p.Level() < max(steadyRate, steadyShare*p.peak) || p.Loss() > steadyLoss; lapsed || narrow || p.restless() {
		p.restlessAt = now
	}
	p.watchedAt, p.steady = now, now > p.restlessAt+steadyAfter
	return p.steady
}

// restless reports that the path resends for itself, or has lately stalled.
func (p *Path) restless() bool {
	stalls := func(k *link) bool { return k != nil && k.Stalls > 2*forecast.UsualStalls }
	return p.TLS || stalls(p.up) || stalls(p.down)
}

// ready is when the leg will have room for another packet: within its Depth, or on a steady path within steadyQueue.
func (k *link) ready(steady bool) Seconds {
	if !steady {
		return k.Ready()
	}
	const packet, paceGain = 1000, 1.05 // as Ready counts
	return k.Ready() + max((k.Depth-packet)/(paceGain*k.forecast.Futures[forecast.Expected].Rate)-steadyQueue, 0)
}
