package forecast

import "time"

// Chosen on a link that falls from 3,000 to 500 kbit/s: see journal/floor.md.
const (
	// A link that roams by less than settled, with noise under settledNoise, has fallen for good once it has carried
	// fallBytes, over fallFor, at under fallTo of its level.
	settled      = 0.05
	settledNoise = 0.13
	fallTo       = 0.45
	fallBytes    = 4000
	fallFor      = 80 * time.Millisecond
	// For unsureFor after that, too few packets have crossed to measure loss by. Any over unsureFrom is taken to be unsureLoss.
	unsureFor              = 900 * time.Millisecond
	unsureFrom, unsureLoss = 0.004, 0.28
)

// A fall is a steady link's step down to a new level. The slow means would take over a second to follow it,
// and until then would promise a recovery, and a sharp picture, that the link has no room for.
type fall struct {
	since mean
	at    time.Duration // of the last
}

// add takes a measurement, and how the fast mean compares with the level. It returns the new level once there is one, or else 0.
func (f *fall) add(at time.Duration, bytes float64, gap time.Duration, ratio float64, steady bool) (level float64) {
	if ratio > fallTo || !steady && f.since == (mean{}) {
		f.since = mean{}
		return 0
	}
	f.since = mean{f.since.bytes + bytes, f.since.seconds + gap.Seconds()}
	if f.since.bytes > fallBytes && f.since.seconds > fallFor.Seconds() {
		level, f.since, f.at = f.since.rate(), mean{}, at
	}
	return level
}

// loss returns the loss to plan for, given what has been measured by now.
func (f *fall) loss(now time.Duration, measured float64) float64 {
	if f.at != 0 && now-f.at < unsureFor && measured > unsureFrom {
		return max(measured, unsureLoss)
	}
	return measured
}
