package forecast

import (
	"math"
	"time"
)

const (
	// Rates are kept between a trickle and eight times what a call can use.
	leastRate = 8_000 / 8
	mostRate  = 24_000_000 / 8
)

// How long each mean remembers. All searched.
const (
	// The fast mean remembers for calmMemory on a link that never wavers, up to fastMemory
	// on one that does, and for no more than byteMemory.
	calmMemory = 4 * time.Millisecond
	fastMemory = 42 * time.Millisecond
	byteMemory = 30_000
	// wavering is the noise, in natural logs, at which a link is halfway between the two.
	wavering = 0.07

	middleMemory = 120 * time.Millisecond
	trendMemory  = 150 * time.Millisecond
	slowMemory   = 400 * time.Millisecond
	noiseMemory  = 2 * time.Second
	usualMemory  = 5 * time.Second
)

// What a link is expected to do next. All searched.
const (
	// A swing of up to usualSwing times the noise is expected to pass. Any more is a new level.
	usualSwing = 6.0
	// dipRecovery and riseRecovery of such a swing are gone over the horizon, and all of it once the news is swingAge old.
	dipRecovery  = 0.3
	riseRecovery = 0.6
	swingAge     = 500 * time.Millisecond
	// A fade of up to mostTrend goes on for fadeAhead times as far, if its square stands out from fadeDoubt times the noise's.
	mostTrend = 0.25
	fadeAhead = 1.5
	fadeDoubt = 2.0
	// After a stall a wavering link is back at stallRecovery of its level, less as the stall outlasts stallFade.
	stallRecovery = 0.4
	stallFade     = 100 * time.Millisecond
	// A level within usualRoam times its roaming of the usual one is back there in homeTime.
	usualRoam = 6.0
	homeTime  = 2500 * time.Millisecond
	// At best it is back in hopeTime, and a swing hopeSwing times the usual is over.
	hopeTime  = 800 * time.Millisecond
	hopeSwing = 1.5
)

// A mean is bytes over time spent carrying them, both fading.
type mean struct{ bytes, seconds float64 }

func (m *mean) add(bytes float64, took, passed, memory time.Duration) {
	fade := 1 - share(passed, memory)
	// A long wait fades while it lasts, so an outage is not remembered for longer than memory.
	weight := 1.0
	if took > 0 {
		weight = share(took, memory) * float64(memory) / float64(took)
	}
	m.bytes = m.bytes*fade + bytes*weight
	m.seconds = m.seconds*fade + took.Seconds()*weight
}

func (m mean) rate() float64 { return min(max(m.bytes/max(m.seconds, 1e-9), leastRate), mostRate) }

// capacity follows the rate at which the bottleneck serves a waiting packet, as a slow
// level with quick swings around it. How far a link usually swings decides what a change
// means: on a calm link it is a cliff, to be believed at once, and on a wavering one it will pass.
type capacity struct {
	fast mean
	// slow is a mean over time of fast, so that quiet moments count as much as busy ones.
	slow float64
	// middle is the log of a mean between the two. Trend is how far fast stays from it, and noise how far it strays besides.
	middle, trend, noise float64
	// usual is the log of a mean over several seconds, and roaming how restless the level is.
	usual, roaming float64
	// at is the last measurement's time, and age how long there have been any.
	at, age time.Duration
	// total counts all that was measured, for accuracy.
	total mean
	fall  fall
}

func newCapacity(rate float64) capacity {
	const weight = 0.002 // seconds, so that one train outweighs the guess
	return capacity{fast: mean{rate * weight, weight}, slow: rate, middle: math.Log(rate), usual: math.Log(rate), noise: wavering}
}

func (c *capacity) slowRate() float64 { return c.slow }

// restless runs from 0, on a link that never wavers, toward 1.
func (c *capacity) restless() float64 { return c.noise / (c.noise + wavering) }

func (c *capacity) memory() time.Duration {
	return calmMemory + scale(fastMemory-calmMemory, c.restless())
}

// limit is the largest swing, in natural logs, that is usual for this link.
func (c *capacity) limit() float64 { return usualSwing*c.noise + 0.05 }

// add takes bytes that arrived at the given time, having kept the bottleneck busy for gap.
func (c *capacity) add(at time.Duration, bytes float64, gap time.Duration) {
	passed := min(at-c.at, slowMemory/4)
	if c.age == 0 || passed < 0 {
		passed = slowMemory / 4
	}
	c.at, c.age = at, c.age+passed
	c.total = mean{c.total.bytes + bytes, c.total.seconds + gap.Seconds()}

	// A train on a quick link is over in no time, so bytes age the mean as well as time does.
	memory := c.memory()
	c.fast.add(bytes, gap, min(passed, gap+memory)+scale(memory, bytes/byteMemory), memory)
	follow := func(v *float64, to float64, memory time.Duration) { *v += (to - *v) * share(passed, memory) }
	now := c.fast.rate()
	if level := c.fall.add(at, bytes, gap, now/c.slow, c.roaming < settled && c.noise < settledNoise); level > 0 {
		c.slow = max(now, level)
		c.middle, c.usual, c.trend = math.Log(c.slow), math.Log(c.slow), 0
	}
	swing := math.Log(now) - c.middle
	follow(&c.middle, math.Log(now), middleMemory)
	follow(&c.trend, within(swing, mostTrend), trendMemory)
	follow(&c.slow, now, slowMemory)
	follow(&c.usual, math.Log(c.slow), min(usualMemory, c.age/2+1))
	// Neither a steady fade nor one step to a new level makes a link restless, so each counts only up to a limit.
	follow(&c.noise, min(math.Abs(swing-c.trend), c.limit()), noiseMemory)
	follow(&c.roaming, min(math.Abs(math.Log(c.slow)-c.middle), 2*c.roaming+0.02), usualMemory)
}

// predict returns the mean rate over the horizon. The link has spent stalled on a packet of owed bytes, and the news has the given age.
func (c *capacity) predict(owed float64, stalled, age time.Duration, reactive bool) float64 {
	fast := c.fast
	if stalled > 0 {
		fast.add(owed, stalled, stalled, c.memory())
	}
	rate := fast.rate()
	if reactive {
		return rate
	}
	recovery := riseRecovery
	if rate < c.slow {
		recovery = dipRecovery
	}
	recovery += (1 - recovery) * share(age, swingAge)
	rate *= math.Exp(recovery * within(math.Log(c.slow/rate), c.limit()))
	if fade := c.trend; fade < 0 {
		rate *= math.Exp(fadeAhead * fade * fade * fade / (fade*fade + fadeDoubt*c.noise*c.noise))
	}
	rate *= math.Exp(c.homeward(rate) * share(age, homeTime))
	if stalled > 0 {
		rate = max(rate, c.slow*stallRecovery*c.restless()*(1-share(stalled, age+stallFade)))
	}
	return rate
}

// hope is the rate if a dip turns out to be over.
func (c *capacity) hope(age time.Duration) float64 {
	rate := min(c.slow, c.fast.rate()*math.Exp(hopeSwing*c.limit()))
	return rate * math.Exp(max(c.homeward(rate), 0)*share(age, hopeTime))
}

// homeward is the log of the step from a rate back to the usual one, as far as this link's habits make it likely.
func (c *capacity) homeward(rate float64) float64 {
	return within(c.usual-math.Log(rate), usualRoam*c.roaming)
}

func within(v, most float64) float64 { return min(max(v, -most), most) }
