package link

import (
	"math/rand/v2"
	"time"
)

// longestJitter is the most that a packet is held, as a multiple of the mean.
const longestJitter = 10

// A Jitter delays packets as a host's scheduler and drivers do: most hardly at all, and a few by
// several times the Mean. It keeps their order, so those behind a late one come in a bunch.
type Jitter struct {
	Mean time.Duration
	Rand *rand.Rand
	last time.Duration
}

// Pass returns when a packet comes that was due at a time.
func (j *Jitter) Pass(due time.Duration) time.Duration {
	x := j.Rand.ExpFloat64()
	j.last = max(j.last, due+time.Duration(min(x*x/2, longestJitter)*float64(j.Mean)))
	return j.last
}
