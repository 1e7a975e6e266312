package survey

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// Width is how many relays a round compares with the home.
	Width = 2
	// probeBytes is a Probe on the wire, and about its reply.
	probeBytes = 49 + wire.IPOverhead
	// A Gauge takes gaugeLasts of the leg in use. That stands out from jitter, and delays no frame by much.
	gaugeLasts = 0.012
	leastGauge = 250
	// unknownRate is assumed of a leg that no media measures: the floor.
	unknownRate = 150_000 / 8

	// A party with a regret of 1 or more spends watchShare of its rate on each kind of round, and one with less spends less.
	// Under leastRegret it spends nothing.
	watchShare  = 0.0075
	leastRegret = 0.1
	watchGap    = 250 * time.Millisecond
	// A route that is the bottleneck mostly shows by its queue, so Gauges that nothing hints at are gaugesRarer still.
	gaugesRarer = 3
	// While a round hints at something, the next follows after quickGap, and takes at most quickShare of the rate.
	quickGap   = 50 * time.Millisecond
	quickShare = 0.2
	// All rounds together keep to goodShare of the rate, and to poorShare with a regret of 1. They may run ahead of that by saved.
	goodShare, poorShare = 0.008, 0.04
	// Where every byte is needed they keep to scarceShare, and none is sent that nothing hints at.
	scarceShare = 0.015
	saved       = 12 * time.Second
	// A regret that is startling above its mean over usualFor brings startledRounds quick ones.
	startling      = 0.35
	usualFor       = 3 * time.Second
	startledRounds = 4
)

// A Pace says when a round is worth its bytes: seldom while the party fares well, and at once when that changes or a round hints at a better relay.
// The zero value is ready.
type Pace struct {
	// probed and gauged are when the last round of each kind went, and spent until when the budget is.
	probed, gauged, spent time.Duration
	// usual is the mean regret of each kind, as of usualAt.
	usual   [2]float64
	usualAt time.Duration
	// owed is how many quick rounds are left since it was startled.
	owed int
}

// Startle asks for a few quick rounds, since the media shows trouble that the Fare may not.
func (p *Pace) Startle() { p.owed = startledRounds }

// Follow takes how the party fares.
func (p *Pace) Follow(now time.Duration, f Fare) {
	rate, rest := f.regret()
	fade := 1 - math.Exp(-float64(now-p.usualAt)/float64(usualFor))
	for kind, regret := range [...]float64{rate, rest} {
		usual := &p.usual[kind]
		if regret <= *usual+startling {
			*usual += (regret - *usual) * fade
		} else if *usual = regret; kind == 0 {
			p.owed = max(p.owed, 1) // it is nearly always the access link's dip, which a large packet would only deepen
		} else {
			p.Startle()
		}
	}
	p.usualAt = now
}

// Next returns when the next round is due, and the size of its Gauges, or 0 if it has none.
func (p *Pace) Next(f Fare, need Need) (at time.Duration, size int) {
	rate, rest := f.regret()
	gauge := min(max(int(gaugeLasts*f.rate()), leastGauge), wire.BaseDatagram)
	probes, gauges := p.probed+f.watchGap(0, rate+rest), p.gauged+gaugesRarer*f.watchGap(gauge, rate)
	if f.policed() > 0 || f.scarce() { // a pair would pass in a policer's bucket
		gauges = p.gauged + time.Hour
	}
	if need == Gauges {
		gauges = max(p.probed+quickGap, p.gauged+f.takes(gauge, quickShare))
	}
	if need != Nothing || p.owed > 0 && !f.scarce() {
		probes = p.probed + max(quickGap, f.takes(0, quickShare))
	}
	if gauges <= probes || need == Gauges {
		return max(gauges, p.spent-saved), gauge
	}
	return max(probes, p.spent-saved), 0
}

// Gauged is when the last round with Gauges went.
func (p *Pace) Gauged() time.Duration { return p.gauged }

// Spend notes a round to so many relays, with Gauges of the given size or none.
func (p *Pace) Spend(now time.Duration, f Fare, relays, size int) {
	share := goodShare + (poorShare-goodShare)*min(f.Regret(), 1)
	if f.scarce() {
		share = min(share, scarceShare)
	}
	p.spent = max(p.spent, now) + f.takes(size, share)*time.Duration(relays)/(Width+1)
	if p.probed, p.owed = now, max(p.owed-1, 0); size > 0 {
		p.gauged = now
	}
}

// rate is what the shares are of.
func (f Fare) rate() float64 {
	const most, leastReliable = 2_500_000 / 8, 400_000 / 8 // the first is all that a party sends
	if !f.Measured() {
		return unknownRate
	}
	rate := Least(f.Rate[Up], f.Rate[Down])
	if f.Reliable && !f.Late { // what TCP leaves of a lossy route says little of the access link
		rate = max(rate, leastReliable)
	}
	return min(Least(rate, Least(f.Allowed[Up], f.Allowed[Down])), most)
}

// takes is how long a round lasts at a share of the rate.
func (f Fare) takes(size int, share float64) time.Duration {
	bytes := probeBytes
	if size > 0 {
		bytes += size + wire.IPOverhead
	}
	return time.Duration(float64((Width+1)*bytes) / (share * f.rate()) * float64(time.Second))
}

// watchGap is the wait between rounds that nothing hints at.
func (f Fare) watchGap(size int, regret float64) time.Duration {
	if regret < leastRegret || f.scarce() {
		return time.Hour
	}
	share := watchShare * min(regret, 1)
	if f.Metered {
		share /= 2
	}
	return max(f.takes(size, share), watchGap)
}
