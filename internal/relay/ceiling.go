package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A relay whose calls would cost more than its budget gives their parties a ceiling, before it refuses any. One ceiling serves all.
// It is the highest at which typical calls would fit, with what these have been found to send beyond that. See journal/ceilings-in-the-plan.md.

const (
	// leastKbps has room for sound and the floor, with their headers and some repair.
	leastKbps = 300
	// stepKbps is the unit of a ceiling, and how far it rises in a tick. It falls at once.
	stepKbps = 100
	// sharpKbps is the lowest that leaves nearly every picture sharp. The calls may have the budget's overdraft before it falls further.
	sharpKbps = 2300
	// liftedKbps is where a rising ceiling ends: about five seconds over the highest that a budget calls for, so that it does not come and go with each call.
	liftedKbps = 6000
	// graceTicks is how long a lower ceiling may take to reach a party, which probes every 2 s and may lose an answer.
	graceTicks = 10
	// hearTicks is how long it takes most. A party that has been seated for less makes room for those that have yet to hear.
	hearTicks = 5
	// leeway is for a party whose reckoning of headers differs from ours.
	leeway = 1.1
)

// A sharpness is how far calls' packets and bits are from those under the lowest ceiling, at 0, to those with none, at 1.
type sharpness Traffic

// underCeilings is what the population's calls send under some ceilings. A picture takes half of one, and thin links take less.
var underCeilings = [...]struct {
	kbps int
	sharpness
}{{leastKbps, sharpness{0, 0}}, {800, sharpness{0.06, 0.16}}, {1500, sharpness{0.27, 0.38}}, {sharpKbps, sharpness{0.47, 0.59}}, {3400, sharpness{0.64, 0.77}}, {5000, sharpness{1, 1}}}

func sharpnessUnder(kbps int) sharpness {
	for i, high := range underCeilings[1:] {
		if low := underCeilings[i]; kbps < high.kbps {
			part := max(float64(kbps-low.kbps), 0) / float64(high.kbps-low.kbps)
			return sharpness{low.Packets + part*(high.Packets-low.Packets), low.Bits + part*(high.Bits-low.Bits)}
		}
	}
	return sharpness{1, 1}
}

// A ceiling is in kbit/s, and is liftedKbps while there is none. The relay's lock guards it.
type ceiling struct {
	told int
	// most is as high as it rises.
	most int
	// lately has the highest that was told in each of the last ticks, newest first.
	lately [graceTicks]int
}

func newCeiling(mostKbps int) ceiling {
	most := min(cmp.Or(mostKbps, liftedKbps), liftedKbps)
	c := ceiling{told: most, most: most}
	for i := range c.lately {
		c.lately[i] = c.told
	}
	return c
}

// fit lowers the ceiling to what a budget allows.
func (c *ceiling) fit(b *budget) {
	for c.told > leastKbps {
		share := 1.0
		if c.told <= sharpKbps {
			share += overdraft
		}
		if b.fits(sharpnessUnder(c.told), share) {
			return
		}
		c.told = max(c.told-stepKbps, leastKbps)
	}
}

// tick raises it by a step, if the budget allows.
func (c *ceiling) tick(b *budget) {
	before := c.sharpness().Bits
	c.told = min(c.told+stepKbps, c.most)
	c.fit(b)
	copy(c.lately[1:], c.lately[:])
	c.lately[0] = c.told
	// What was sent beyond the typical was mostly on the widest links, which lose it first. Any that is left is soon found again.
	if after := c.sharpness().Bits; after < before {
		b.fade(math.Pow(after/before, 3))
	}
}

// binding is the ceiling that every party has had time to hear of.
func (c *ceiling) binding() int { return slices.Max(c.lately[:]) }

// forNewcomers is lower than the ceiling while that has just fallen, unless the overdraft covers those that have yet to hear.
// Halfway to being half as full again, a relay has four older calls for each that has come.
func (c *ceiling) forNewcomers(b *budget) int {
	heard, told := sharpnessUnder(slices.Max(c.lately[:hearTicks])), sharpnessUnder(c.told).Bits
	if heard.Bits <= told || b.fits(heard, 1+overdraft) {
		return c.told
	}
	unheard, kbps := heard.Bits-told, c.told
	for kbps > leastKbps && sharpnessUnder(kbps).Bits > told-4*unheard {
		kbps = max(kbps-stepKbps, leastKbps)
	}
	return kbps
}

// sharpness is that under the binding ceiling.
func (c *ceiling) sharpness() sharpness { return sharpnessUnder(c.binding()) }

// onWire returns a ceiling as parties are told it.
func onWire(kbps int) uint16 { return uint16(kbps % liftedKbps) }

// squeezes reports whether the relay gives ceilings to the parties that offer to obey one.
func (c *Config) squeezes() bool {
	return c.Squeezed+c.MostKbps > 0 && c.Features.Has(feature.Ceilings)
}

// Most is the most calls that the relay ever holds.
func (c *Config) Most() int {
	if c.squeezes() {
		return max(c.Capacity, c.Squeezed)
	}
	return c.Capacity
}

func (c *Config) obeys(offered feature.Set) bool {
	return c.squeezes() && offered.Has(feature.Ceilings)
}

// ceilingOf returns what a party is told.
func (s *standing) ceilingOf(now time.Duration, p *party) uint16 {
	if !p.obeys {
		return 0
	} else if now-p.since < hearTicks*tickEvery {
		return onWire(s.newcomers)
	}
	return onWire(s.ceiling)
}

// enforce holds parties to the binding ceiling, on every path.
func (r *Relay) enforce() {
	var byteCost time.Duration
	if kbps := onWire(r.ceiling.binding()); kbps != 0 {
		byteCost = time.Duration(8 * float64(time.Millisecond) / (leeway * float64(kbps)))
	}
	if r.binding.Swap(int64(byteCost)) != int64(byteCost) && r.config.Offload != nil {
		r.config.Offload.Enforce(byteCost)
	}
}

// underCeiling charges a packet to its party's ceiling, as afford does to its rate. Sound and feedback pass while pictures do not.
// kernel/forward.c does the same.
func (p *party) underCeiling(now time.Duration, h wire.Header, size int, byteCost time.Duration) bool {
	if byteCost == 0 || !p.obeys {
		return true
	}
	burst := SignalBurst
	if h.Type == wire.Media && !h.SoundAlone {
		burst = MediaBurst
	}
	if p.shared != nil {
		p.ceilingDue = max(p.ceilingDue, time.Duration(p.shared.Ceiling.Load()))
	}
	if p.ceilingDue-now > burst {
		return false
	}
	p.ceilingDue = max(p.ceilingDue, now) + time.Duration(size+wire.IPOverhead)*byteCost
	if p.shared != nil {
		p.shared.Ceiling.Store(int64(p.ceilingDue))
	}
	return true
}
