package share

import (
	"math"
	"time"
)

const (
	// Loss that is leastExcess above the link's own, and sure deviations above it, may be overflow.
	leastExcess, sure = 0.14, 3.0
	// The bar is unsureBar times as high unless the path's forecast sees overflow too. If it does, at a recent ceiling, it is sureAgain times as low.
	unsureBar, sureAgain = 1.6, 2.0
	// So it is near a ceiling that took heavy loss to under clean, on a link that loses no more by itself: bursts can look the same.
	heavy, clean = 0.2, 0.015
	// Few packets make the bar high. It is at most lastingBar once lastingLoss has gone on for about lastingMemory, if that is lastingExcess above the link's own.
	lastingBar, lastingLoss, lastingExcess = 0.12, 0.24, 0.08
	lastingMemory, lastingPackets          = 1500 * time.Millisecond, 40
	// A trial holds back to holdBack of what was getting through, for as many packets as chance would lose trialLosses of.
	holdBack, trialLosses = 0.92, 14.0
	// It was overflow if that took the excess under cured of what it was.
	cured = 0.45
	// If stillFull of the ceiling gets through and loss goes on, the limit is lower still.
	stillFull = 0.85
	// A ceiling rises by lift in its first second, and then ever faster.
	// One that has been met only once may be a mistake, and its time runs hurry times as fast; else dawdle times.
	lift, hurry, dawdle = 0.015, 2.0, 0.35
	// It is no mistake if it dropped plainly more than chance does, and the path's forecast saw overflow too.
	plainly = 0.3
)

const (
	// Recent loss fades over lossMemory, and the link's own over chanceMemory.
	lossMemory   = 400 * time.Millisecond
	chanceMemory = 3 * time.Second
	// longestTrial ends a trial that has not seen enough packets to be judged.
	longestTrial = 3 * time.Second
	// For its first barelyUsed a link is not full, so any loss up to mostChance is its own.
	barelyUsed = time.Second
	mostChance = 0.35
	// A failed trial puts at most triedChance down to chance. More would hide a limit for good.
	triedChance = 0.25
	// A trial that still loses neverChance has met a limit far below us.
	neverChance = 0.3
	// usualRun is how many packets are taken to be lost together, when judging what chance can do.
	usualRun = 4
	// leastRate is audio, the smallest video and their feedback. There is no point in holding back further.
	leastRate = 300_000 / 8
	// A ceiling that is met again within again is real.
	again = 20 * time.Second
)

// A tally counts packets, and those of them that were lost.
type tally struct{ packets, lost float64 }

func (t tally) share() float64 { return t.lost / max(t.packets, 1) }

// plus returns the tally faded, with another added.
func (t tally) plus(fade float64, more tally) tally {
	return tally{t.packets*fade + more.packets, t.lost*fade + more.lost}
}

// A ceiling finds a limit that no delay warns of: a policer, or a queue that is
// shallow or always full. When loss rises it holds back for a moment, to see if
// the loss follows. A call can afford that, since half its room is still sharp.
type ceiling struct {
	began, at       time.Duration
	recent, lasting tally
	delivered       float64
	// chance is the loss that holding back does not cure, and proven what that was last shown to be.
	chance, proven float64

	rate  float64 // or 0 if there is none
	setAt time.Duration
	// certain says that it is no mistake.
	certain bool
	// cured says that holding back has ended heavy loss.
	cured bool
	// While on trial, before is the loss that began it and trial what has been lost since.
	onTrial bool
	before  float64
	trial   tally
}

// observe takes the fate of packets that were sent from the given time on, and what the link delivered meanwhile.
// Elsewhere is the loss on other links that was taken out of the tally, but whose noise is still in it.
// Pressed says that the losses fall where an overflow's would.
func (c *ceiling) observe(now, sent time.Duration, t tally, delivered, elsewhere float64, pressed bool) {
	if c.began == 0 {
		c.began = now
	}
	passed := float64(now - c.at)
	c.recent, c.at = c.recent.plus(math.Exp(-passed/float64(lossMemory)), t), now
	loss := c.recent.share()
	deviation := math.Sqrt(usualRun * max(c.chance+elsewhere, 0.01) / max(c.recent.packets, 1))
	c.delivered += (delivered - c.delivered) * -math.Expm1(-passed/float64(lossMemory/2))
	delivered = c.delivered
	bar := max(leastExcess, sure*deviation)
	nearing := c.cured && c.chance < clean && delivered > stillFull*c.rate && now-c.setAt < 2*again
	if c.rate > 0 && (nearing || pressed && now-c.setAt < again) {
		bar /= sureAgain
	} else if !pressed {
		bar *= unsureBar
	}
	c.lasting = c.lasting.plus(math.Exp(-passed/float64(lastingMemory)), t)
	if c.lasting.share() > max(lastingLoss, c.chance+lastingExcess) && c.lasting.packets > lastingPackets && now-c.setAt > time.Second {
		bar = min(bar, lastingBar)
	}
	switch {
	case c.onTrial:
		c.certain = c.certain || pressed && c.before-c.chance > plainly
		if c.onTrial = now-c.setAt < longestTrial; sent > c.setAt {
			c.judge(c.trial.plus(1, t), delivered)
		}
	case now-c.began < barelyUsed && loss < mostChance:
		c.chance = min(loss, leastExcess)
		c.proven = c.chance
	case loss-c.chance > bar:
		c.certain = c.rate > 0 && now-c.setAt < again
		c.rate, c.setAt = max(holdBack*delivered, leastRate), now
		c.onTrial, c.before, c.trial = true, loss, tally{}
	case loss < c.proven+leastExcess:
		c.chance += (loss - c.chance) * -math.Expm1(-passed/float64(chanceMemory))
	}
}

func (c *ceiling) judge(trial tally, delivered float64) {
	if c.trial = trial; trial.packets*c.before < trialLosses {
		return
	}
	c.onTrial, c.recent = false, trial
	// Chance takes its share of any load. If as much gets through as before, the limit is still being met.
	if loss := trial.share(); loss-c.chance > cured*(c.before-c.chance) && delivered < stillFull*c.rate && (loss < neverChance || c.rate <= leastRate) {
		c.rate, c.chance = 0, min(loss, c.before, triedChance)
		c.proven = c.chance
	}
	c.cured = c.rate > 0 && (c.cured || c.before > heavy && trial.share() < clean)
}

func (c *ceiling) limit(now time.Duration) float64 {
	if c.rate == 0 {
		return math.Inf(1)
	}
	t := (now - c.setAt).Seconds()
	if c.onTrial {
		t = 0
	} else if c.certain {
		t *= dawdle
	} else {
		t *= hurry
	}
	return c.rate * (1 + lift*t + lift*t*t*t/4)
}
