package leg

import (
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"math"
)

const ( // searched
	// A leg was full if every packet of a deliveryWindow waited for fullWait. One that then delivered under thinDelivery counts as thin for thinLasts.
	deliveryWindow, fullWait = 0.15, 0.04
	thinDelivery, thinLasts  = 450_000 / 8, 3.0
	// Loss is severe from when severeFrom of packets begin a hole, until under severeUntil do. One packet has holeWeight.
	severeFrom, severeUntil, holeWeight = 0.1, 0.07, 0.01
	// A leg that is thin and has severe loss is given as severeGain times what it carries, or as floorRate for each sender, which holds the floor.
	severeGain, floorRate = 1.05, 280_000 / 8
)

// delivery notices a leg over TCP that cannot be measured by its trains. Where the leg is thin and loss is severe, much of it
// goes on resends that we cannot see, packets leave in bunches whenever a hole is filled, and any queue makes TCP slower to resend.
type delivery struct {
	// The present window began at from, and has had so many bytes, none of which waited under leastWait.
	from, leastWait Seconds
	bytes           float64
	// thinFor is how much longer the leg counts as thin, and full says that the last window was. That delivered at rate.
	thinFor Seconds
	full    bool
	rate    Rate
	// holes is the share of packets that were overtaken when the one before was not.
	holes  float64
	inHole bool
	severe bool
}

func (d *delivery) add(s forecast.Sample) {
	lost := s.Fate == forecast.Lost
	if !lost {
		d.bytes += s.Bytes
	}
	if s.Fate == forecast.Unknown || d.full { // behind a queue, holes are of our own making
		return
	}
	if d.holes *= 1 - holeWeight; lost && !d.inHole {
		d.holes += holeWeight
	}
	d.inHole = lost
	if d.holes < severeUntil {
		d.severe = false
	} else if d.holes > severeFrom && d.thinFor > 0 {
		d.severe = true
	}
}

// arrived takes a timed packet, whose bytes have been counted.
func (d *delivery) arrived(at, wait Seconds) {
	lasted := math.Abs(at - d.from)
	if d.leastWait = min(d.leastWait, wait); lasted < deliveryWindow {
		return
	}
	d.full, d.rate, d.thinFor = d.leastWait > fullWait, d.bytes/lasted, d.thinFor-lasted
	if d.full && d.rate < thinDelivery {
		d.thinFor = thinLasts
	}
	d.from, d.bytes, d.leastWait = at, 0, math.Inf(1)
}

// bound is the most to expect of a leg that has lately carried so much, from so many senders.
func (d *delivery) bound(carried Rate, senders int) Rate {
	most := Rate(mostRate)
	if d.severe {
		most = severeGain * carried
	} else if d.full && d.rate < thinDelivery { // it has fallen, and its queue leaves in bunches that overstate it
		most = d.rate
	}
	return max(most, floorRate*float64(max(senders, 1)))
}
