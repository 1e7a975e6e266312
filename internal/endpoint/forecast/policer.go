package forecast

import (
	"math"
	"time"
)

const (
	// A sender keeps to underLimit of a limit, and tries more after limitHold.
	underLimit = 0.93
	limitHold  = 600 * time.Millisecond
	// A limit that was met once may have been chance, and is doubled in about quickRise.
	quickRise = 700 * time.Millisecond
	// One that keeps coming back within sameLimit is crept past at creep a second, and doubled only in slowRise.
	sameLimit = 1.5
	creep     = 0.012
	slowRise  = 22 * time.Second
	// So is one that has been dropping packets for longDrop. After sureDrop, that replaces what was known.
	sureDrop = 300 * time.Millisecond
	longDrop = 70 * time.Millisecond
	// A bucket that drops a packet holds less than leftOver bytes, allowing for one that chance took.
	leftOver = 2400
	// None is looked for on a link under leastPoliced, in bytes a second: to be wrong there would cost the floor.
	leastPoliced = 600_000.0 / 8
)

// spacedMemory is longer than shortMemory, since few packets are spaced.
const spacedMemory = time.Second

// A policer is a limit that no delay warns of. Trains cross it at line rate, so it is known only from what it drops.
type policer struct {
	rate      float64 // 0 while unknown
	at, since time.Duration
	confirmed bool
	// passed is the bytes delivered since the drops began, and before the rate until then.
	passed, before float64
	// least is the highest rate that has passed since then. The bucket was empty, so the limit is no lower.
	least float64

	// spaced and crowded count packets by how long a bucket would have had to refill since the last that passed.
	spaced, crowded   tally
	passedAt, fadedAt time.Duration

	trickle trickle
}

// add takes a packet that met no queue, and the recent rate of delivery.
func (p *policer) add(packet *Packet, delivered, run float64) {
	if passed := packet.Sent - p.fadedAt; passed > 5*time.Millisecond {
		p.spaced.fade(1 - share(passed, spacedMemory))
		p.crowded.fade(1 - share(passed, shortMemory))
		p.fadedAt = packet.Sent
	}
	lost, refill := packet.Fate == Lost, delivered*(packet.Sent-p.passedAt).Seconds()/float64(packet.Size)
	if refill > 1 {
		p.spaced.add(lost)
	} else {
		p.crowded.add(lost)
	}
	if rate := p.trickle.add(packet); rate > 0 {
		p.rate, p.before, p.least, p.confirmed = rate, rate, 0, true
		p.at, p.since, p.passed, p.spaced = packet.Sent, packet.Sent, 0, tally{}
	}
	needs := significant
	if p.confirmed {
		needs /= 2
	}
	if !lost {
		p.passed, p.passedAt = p.passed+float64(packet.Size+packet.Ahead), packet.Sent
		if lasted := packet.Sent - p.since; lasted > longDrop && packet.Sent-p.at < limitHold {
			p.least = max(p.least, (p.passed-leftOver)/lasted.Seconds())
		}
	} else if refill <= 1 && p.crowded.share()-p.spaced.share() > needs*deviation(p.crowded, p.spaced, run) {
		p.dropped(packet.Sent, delivered, p.spaced.share())
	}
}

// deviation is how far apart chance alone would put the shares that a and b lose, if losses come in runs of the given length.
func deviation(a, b tally, run float64) float64 {
	all := (a.lost + b.lost + 1) / (a.packets + b.packets + 2)
	return math.Sqrt(all * (1 - all) * run * (1/(a.packets+1) + 1/(b.packets+1)))
}

// chance takes a policer's drops out of a share of packets lost.
func (p *policer) chance(lost float64, now time.Duration) float64 {
	if p.confirmed && now-p.at < slowRise {
		return min(lost, p.spaced.share())
	}
	return lost
}

// dropped takes a drop that chance does not explain, and the recent rate of delivery.
func (p *policer) dropped(at time.Duration, delivered, chance float64) {
	if at-p.at > limitHold {
		p.confirmed = p.rate > 0 && delivered < sameLimit*p.rate && p.rate < sameLimit*delivered
		p.since, p.passed, p.before, p.least = at, 0, p.rate, 0
	}
	// Its bucket is empty at every drop, so what passed between two is its rate exactly, with none of its burst.
	rate, lasted := delivered/(1-chance), at-p.since
	switch {
	case lasted > longDrop && (p.before == 0 || !p.confirmed), lasted > sureDrop:
		rate, p.confirmed = p.passed/lasted.Seconds()/(1-chance), true
	case p.confirmed && p.before > 0: // a few drops say little, so they move a known limit little
		rate = min(max(rate, underLimit*p.before), p.before)
	}
	p.rate, p.at = max(rate, p.least), at // if we paused meanwhile, less passed than could have
}

// ceiling is the most that it is thought to pass.
func (p *policer) ceiling(now time.Duration) float64 {
	if p.rate == 0 {
		return mostRate
	}
	waited := max(now-p.at-limitHold, 0).Seconds()
	rise := math.Pow(waited/quickRise.Seconds(), 2) / 2
	if p.confirmed {
		rise = creep*waited + math.Pow(waited/slowRise.Seconds(), 4)
	}
	return min(underLimit*p.rate*math.Exp(min(rise, 10)), mostRate)
}
