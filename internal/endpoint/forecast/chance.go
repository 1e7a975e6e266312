package forecast

import (
	"time"
)

// lossLevels are the shares of random loss that are told apart, and levelPrior how common each is.
var (
	lossLevels = [...]float64{0.0002, 0.005, 0.015, 0.03, 0.06, 0.1, 0.15, 0.22, 0.3, 0.4, 0.55}
	levelPrior = [len(lossLevels)]float64{0.4, 0.1, 0.1, 0.1, 0.08, 0.07, 0.05, 0.04, 0.03, 0.02, 0.01}
)

const (
	// A level of loss is expected to last for levelLasts, but no one pause unsettles more than mostUnsettled of the belief.
	// Chosen on a cliff with loss and on recorded links: see journal/floor.md.
	levelLasts    = 5 * time.Second
	mostUnsettled = 0.05
	// A new path is believed to lose nothing, all but firstDoubt.
	firstDoubt = 0.2
)

// chance is a belief about the level of random loss, by Bayes's rule. A few packets can overturn it, where a
// mean would first have to forget the many that a faster link carried.
type chance struct {
	belief [len(lossLevels)]float64
	at     time.Duration
}

func (c *chance) add(sent time.Duration, lost bool) {
	if c.at == 0 {
		c.belief[0] = 1
		c.unsettle(firstDoubt)
	}
	c.unsettle(min(float64(max(sent-c.at, 0))/float64(levelLasts), mostUnsettled))
	c.at = max(c.at, sent, 1)
	sum := 0.0
	for i, p := range lossLevels {
		if !lost {
			p = 1 - p
		}
		c.belief[i] *= p
		sum += c.belief[i]
	}
	for i := range c.belief {
		c.belief[i] /= sum
	}
}

func (c *chance) unsettle(by float64) {
	for i := range c.belief {
		c.belief[i] += (levelPrior[i] - c.belief[i]) * by
	}
}

func (c *chance) mean() (mean float64) {
	for i, level := range lossLevels {
		mean += c.belief[i] * level
	}
	return mean
}
