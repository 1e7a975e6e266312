// Package clock bounds how far a peer's clock is ahead of ours, so that a
// frame's age can be bounded from above without trusting either clock.
package clock

import "time"

const (
	// driftDivisor allows each clock to be 500 ppm off, the most that a scenario may ask for.
	driftDivisor = 2000
	// rounding covers times cut to wire ticks, and drift over one deadline.
	rounding = time.Millisecond
)

// A Vouch is an application's word that true time is its clock plus Ahead, to Within, as of At.
type Vouch struct{ At, Ahead, Within time.Duration }

// ErrorAt is how far off the vouch may be by now.
func (v Vouch) ErrorAt(now time.Duration) time.Duration {
	return v.Within + (now-v.At).Abs()/driftDivisor
}

// A limit is an upper bound that held at one moment, and loosens as two clocks drift apart.
type limit struct {
	value, at time.Duration
	known     bool
}

func (l limit) valueAt(now time.Duration) time.Duration {
	return l.value + 2*(now-l.at).Abs()/driftDivisor
}

func (l *limit) tighten(now, value, at time.Duration) {
	if other := (limit{value, at, true}); !l.known || other.valueAt(now) < l.valueAt(now) {
		*l = other
	}
}

// A Lead is what is known of one peer's clock minus ours. The zero value knows nothing.
type Lead struct {
	most    limit // of the lead
	least   limit // of its negative
	vouched bool

	guesses []*guess // the newest few
}

// Arrived notes that what the peer stamped sent reached us at now.
func (l *Lead) Arrived(now, sent time.Duration) { l.least.tighten(now, now-sent, now) }

// Echoed notes that what we stamped sent reached the peer at arrived, by its clock.
func (l *Lead) Echoed(now, sent, arrived time.Duration) { l.most.tighten(now, arrived-sent, sent) }

// Vouched notes that both clocks are vouched for. Since is a time of ours before the peer spoke.
func (l *Lead) Vouched(now, since time.Duration, ours Vouch, theirAhead, theirError time.Duration) {
	lead, margin := ours.Ahead-theirAhead, ours.ErrorAt(since)+theirError
	l.most.tighten(now, lead+margin, since)
	l.least.tighten(now, margin-lead, since)
	l.vouched = true
}

// IsVouched reports whether both clocks have been vouched for, so that nothing need be assumed of a link.
func (l *Lead) IsVouched() bool { return l.vouched }

// Most returns the most that the lead can be, if anything bounds it yet.
// A frame stamped captured by the peer is at most now+Most-captured old.
func (l *Lead) Most(now time.Duration) (time.Duration, bool) {
	most := l.most.valueAt(now)
	for _, g := range l.guesses {
		if g.known && !l.vouched {
			most = min(most, g.valueAt(now))
		}
	}
	return most + rounding, l.most.known
}

// Assumed reports whether Most rests on Assume.
func (l *Lead) Assumed(now time.Duration) bool {
	most, _ := l.Most(now)
	return most < l.most.valueAt(now)+rounding
}

// Least returns the least that the lead can be.
func (l *Lead) Least(now time.Duration) time.Duration { return -l.least.valueAt(now) - rounding }

// Likely returns a best guess at the lead, for reports. It must not decide a deadline.
func (l *Lead) Likely(now time.Duration) time.Duration {
	return (l.most.valueAt(now) - l.least.valueAt(now)) / 2
}
