package leg

import "math"

const ( // searched
	// Deliveries are summed over deliveryWindow. The leg is given as at most deliveryGain times the best, which fades over deliveryMemory.
	deliveryWindow = 0.15
	deliveryGain   = 1.5
	deliveryMemory = 8.0
	// It was full if every packet of a window waited for fullWait.
	fullWait = 0.04
	// SlowStart is about what a new TCP connection carries in its first round trips.
	SlowStart = 85000.0
	// A leg shows no more than it is sent, so a sender whose share is under the floor would never learn better. Each of several
	// is given LeastShare, as far as the link has shown that it has so much. A leg that stays full takes that back over shownMemory.
	shownMemory = 1.0
	LeastShare  = 400_000 / 8
	// A leg that is never full is given as hopeRise more each second, up to mostHope. An idle one would otherwise never be tried.
	hopeRise = 0.3
	mostHope = 280000.0
	// Once over severeResent of a thin leg's packets have been overtaken, much of the leg goes on resends that we cannot see, and a
	// queue makes TCP slower to resend. It is then given as severeGain times what it carries, or as floorRate, which holds the floor.
	severeResent, resentMemory = 0.1, 2.0
	severeGain, floorRate      = 1.05, 280_000 / 8
)

// delivery bounds the rate of a leg over TCP by what it has delivered. Packets leave
// such a leg in bunches, whenever a hole is filled, so their spacing overstates it.
type delivery struct {
	most, hope  Rate
	from, bytes float64
	// leastWait is that of the window so far.
	leastWait Seconds
	// known counts the recent packets whose fate is known, and resent those that a later one overtook.
	known, resent float64
	// thin says that it has been full under SlowStart, and has not since carried far more.
	thin bool
	// full says that the last window was. Shown is the most that the link has carried in a second, by any relay, since it stayed full.
	full  bool
	shown Rate
}

func newDelivery() delivery { return delivery{most: SlowStart, hope: SlowStart, from: math.NaN()} }

// add takes each packet, and the time since the last.
func (d *delivery) add(s Sample, passed Seconds) {
	passed = min(passed, resentMemory)
	keep := 1 - fade(passed, resentMemory)
	if d.known, d.resent = keep*d.known, keep*d.resent; s.Fate != Unknown {
		d.known++
	}
	if s.Fate == Lost {
		d.resent++
	} else {
		d.bytes += s.Bytes
	}
}

// bound is the most to expect of a leg that has lately carried so much.
func (d *delivery) bound(carried Rate) Rate {
	const few = 20 // prove nothing
	if d.thin && d.resent > severeResent*(d.known+few) {
		return min(d.most, max(severeGain*carried, floorRate))
	}
	return d.most
}

// arrived takes a timed packet, whose bytes have been counted, and those of the last second.
func (d *delivery) arrived(at, wait Seconds, carried Rate) {
	lasted := at - d.from
	if d.leastWait = min(d.leastWait, wait); lasted < deliveryWindow {
		return
	}
	switch rate := d.bytes / lasted; {
	case math.IsNaN(lasted):
	case d.leastWait > fullWait:
		d.most = max(min(d.most, (d.most+rate)/2), rate, SlowStart/2)
		d.hope, d.thin = SlowStart, d.thin || d.most < SlowStart
		if d.full {
			d.shown += min(rate-d.shown, 0) * fade(lasted, shownMemory)
		}
	default:
		d.shown = max(d.shown, carried)
		d.thin = d.thin && rate < 2*SlowStart
		d.hope = min(d.hope*(1+hopeRise*min(lasted, 1)), mostHope)
		d.most = max(d.most*(1-fade(deliveryWindow, deliveryMemory)), deliveryGain*rate, d.hope)
	}
	d.from, d.bytes, d.full, d.leastWait = at, 0, d.leastWait > fullWait, math.Inf(1)
}

// Within returns the model of a leg that carries no more than the given rate.
func (m Model) Within(most Rate) Model {
	m.Last, m.Rate, m.Level, m.Usual = min(m.Last, most), min(m.Rate, most), min(m.Level, most), min(m.Usual, most)
	return m
}

// AtLeast returns the model of a leg that carries no less than the given rate.
func (m Model) AtLeast(least Rate) Model {
	m.Last, m.Rate, m.Level, m.Usual = max(m.Last, least), max(m.Rate, least), max(m.Level, least), max(m.Usual, least)
	return m
}
