package ledger

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
)

const never = time.Duration(1 << 62)

// An overlap is what is known of when another stay dialled and hung up, by our time awake.
// It rests on one fact, that nothing arrives before it was sent, and so on nobody else's word.
type overlap struct {
	joined, left bounds
	// in and out are the quickest crossings to us and from us, one for each time in which neither clock leapt.
	in, out []body.Crossing
	// The stay was still there when its clock read until. hungUp says that it left then.
	until  body.Reading
	hungUp bool
}

func newOverlap() overlap { return overlap{joined: bounds{-never, never}, left: bounds{-never, never}} }

// stayed takes the other's word that it was there at a time, and whether it then hung up.
func (o *overlap) stayed(ours leaps, until body.Reading, hungUp bool) {
	if !o.hungUp && (hungUp || until.At > o.until.At) {
		o.until, o.hungUp = until, hungUp
		o.narrow(ours)
	}
}

func (o *overlap) came(ours leaps, c body.Crossing) { o.in = keep(o.in, c); o.narrow(ours) }
func (o *overlap) went(ours leaps, c body.Crossing) { o.out = keep(o.out, c); o.narrow(ours) }

func (o *overlap) narrow(ours leaps) {
	for _, c := range o.in {
		o.joined.most = min(o.joined.most, ours.after(c.Arrived, between(c.Sent, body.Reading{}).most).most)
		if o.hungUp {
			o.left.most = min(o.left.most, ours.after(c.Arrived, between(c.Sent, o.until).most).most)
		}
	}
	for _, c := range o.out {
		o.joined.least = max(o.joined.least, ours.after(c.Sent, between(c.Arrived, body.Reading{}).least).least)
		o.left.least = max(o.left.least, ours.after(c.Sent, between(c.Arrived, o.until).least).least)
	}
}

// keep adds a crossing, unless a quicker one says more even after the clocks' drift.
func keep(all []body.Crossing, c body.Crossing) []body.Crossing {
	i := slices.IndexFunc(all, func(o body.Crossing) bool { return sameLeaps(o.Sent, c.Sent) && sameLeaps(o.Arrived, c.Arrived) })
	if i < 0 {
		return append(all[max(len(all)+1-body.MostCrossings, 0):], c)
	}
	if took(c) <= took(all[i])+(c.Arrived.At-all[i].Arrived.At)/driftDivisor {
		all[i] = c
	}
	return all
}

func sameLeaps(a, b body.Reading) bool { return (a.Leapt - b.Leapt).Abs() <= body.Tick }

// took is how long a crossing took, plus how far its receiver's clock is ahead.
func took(c body.Crossing) time.Duration { return c.Arrived.At - c.Sent.At }

// roundTrip returns the quickest since the clocks' last leaps before the given readings, or never.
func (o *overlap) roundTrip(ours, theirs body.Reading) time.Duration {
	in := slices.IndexFunc(o.in, func(c body.Crossing) bool { return sameLeaps(c.Sent, theirs) && sameLeaps(c.Arrived, ours) })
	out := slices.IndexFunc(o.out, func(c body.Crossing) bool { return sameLeaps(c.Sent, ours) && sameLeaps(c.Arrived, theirs) })
	if in < 0 || out < 0 {
		return never
	}
	return took(o.in[in]) + took(o.out[out])
}

// theirClock returns the least that the other's clock read at a reading of ours, or 0.
func (o *overlap) theirClock(at body.Reading) (least time.Duration) {
	for _, c := range o.in {
		if since := between(c.Arrived, at).least; since >= 0 || c.Sent.Leapt == 0 { // or it may have leapt in between
			least = max(least, c.Sent.At+since)
		}
	}
	return least
}

// within cuts bounds to the time from 0 to end. They cross only if a party lies, or its date went back while it slept.
func (b bounds) within(end time.Duration) bounds {
	return either(min(max(b.least, 0), end), min(max(b.most, 0), end))
}

func (b bounds) doubt() time.Duration { return b.most - b.least }
