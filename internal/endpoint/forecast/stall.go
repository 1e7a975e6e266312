package forecast

import (
	"math"
	"time"
)

// All searched.
const (
	// A packet that comes stallOver later than expected was stalled, and one that is clearlyOver late may be lost.
	stallOver   = 15 * time.Millisecond
	clearlyOver = 5 * time.Millisecond
	// leastStalls is the share of packets expected to stall on a path where none has.
	leastStalls = 0.002
	// leastLoss is the share expected to be lost on a path where none has been.
	leastLoss = 0.0003
	// Where much is lost, to take a run of losses for a stall gives up on frames that repair would save. So the
	// expected share of stalls falls by a factor of e for each lossPerDoubt of loss.
	lossPerDoubt = 0.06
)

// stalls is the share of recent packets that were stalled.
type stalls struct{ share float64 }

func (s *stalls) add(stalled bool) {
	const packets = 500 // of memory
	if s.share *= 1 - 1.0/packets; stalled {
		s.share += 1.0 / packets
	}
}

// overdue returns how long the newest report shows a packet of the given size to have been waiting.
// Overdue packets may instead all have been lost, so the wait is weighed by how unlikely that is.
func (p *Path) overdue(f Forecast) (wait time.Duration, bytes float64) {
	allLost, next := 1.0, max(f.Loss, leastLoss)
	base := f.Base + f.Jitter
	due, rate := p.last.Arrival, p.capacity.fast.rate()
	clearly := 0 // how many are overdue by more than a slow moment explains
	for _, packet := range p.flight {
		due = max(due+timeFor(float64(packet.Ahead), rate), packet.Sent+base) + timeFor(float64(packet.Size), rate)
		if packet.Fate != InFlight || due >= p.reportAt || allLost < 1e-6 {
			break
		}
		if due+clearlyOver+f.Jitter < p.reportAt {
			clearly++
		}
		allLost *= next
		next = max(next, 1-1/f.Run)
	}
	if allLost == 1 {
		return 0, 0
	}
	first, stall := p.flight[0], max(p.stalls.share, leastStalls)*math.Exp(-f.Loss/lossPerDoubt)
	for _, packet := range p.flight[:clearly] {
		packet.Doubt = allLost / (stall + allLost)
	}
	wait = scale(p.reportAt-max(p.last.Arrival, first.Sent+base), stall/(stall+allLost))
	if wait < timeFor(float64(first.Size), rate) {
		return 0, 0
	}
	return wait, float64(first.Size)
}
