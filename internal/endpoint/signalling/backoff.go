package signalling

import (
	"math/rand/v2"
	"time"
)

const (
	// The wait after a failure doubles from firstRetry to lastRetry, give or take half. That leaves time for an election in the 5 s within which a call must start.
	firstRetry, lastRetry = 100 * time.Millisecond, 2 * time.Second
	// LongestRetry is the longest wait, unless a coordinator asks for more.
	LongestRetry = lastRetry * 3 / 2
	// hintDoublings makes a hint of 1 to 2 s into 8 to 16, so that 200,000 stranded parties ask 17,000 times a second.
	hintDoublings = 3
)

// A Backoff spaces one party's failed requests to one coordinator. After an answer, start again from the zero value.
type Backoff struct{ failures, refusals uint8 }

// After returns how long to wait after a failure. hint is what the coordinator asked for, or 0.
func (b *Backoff) After(random *rand.Rand, hint time.Duration) time.Duration {
	retry, asked := min(firstRetry<<b.failures, lastRetry), hint<<b.refusals
	if b.failures = min(b.failures+1, 8); hint > 0 {
		b.refusals = min(b.refusals+1, hintDoublings)
	}
	return max(retry/2+time.Duration(random.Int64N(int64(retry))), asked)
}
