package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
)

const (
	// Either clock may gain a thousandth on the other, and rounding covers the wire's ticks.
	driftDivisor, rounding = 1000, time.Millisecond
	// mostLeaps bounds memory. Nothing can be placed before the oldest that is kept.
	mostLeaps = 1024
)

// bounds are the least and the most that a time can be.
type bounds struct{ least, most time.Duration }

func either(a, b time.Duration) bounds { return bounds{min(a, b), max(a, b)} }

// between bounds what another clock shows of the time from one reading to a second, which is negative if that came first.
func between(from, to body.Reading) bounds {
	b := either(to.At-from.At, to.Awake()-from.Awake())
	return bounds{b.least - b.least.Abs()/driftDivisor - rounding, b.most + b.most.Abs()/driftDivisor + rounding}
}

// leaps has our clock's reading after each of its leaps. No frame is captured during one, so frames are dated by the time awake.
type leaps []body.Reading

func (l *leaps) add(from, to time.Duration) {
	*l = append((*l)[max(len(*l)+1-mostLeaps, 0):], body.Reading{At: to, Leapt: l.read(from).Leapt + to - from})
}

// read returns the reading at a time since the last leap.
func (l leaps) read(now time.Duration) body.Reading {
	if len(l) == 0 {
		return body.Reading{At: now}
	}
	return body.Reading{At: now, Leapt: l[len(l)-1].Leapt}
}

// awake bounds the time awake at any time of our clock.
func (l leaps) awake(at time.Duration) bounds {
	next, _ := slices.BinarySearchFunc(l, at, func(r body.Reading, at time.Duration) int { return cmp.Compare(r.At, at) })
	awake := l[:next].read(at).Awake()
	if next < len(l) {
		awake = min(awake, l[next].Awake())
	}
	if next == 0 && len(l) == mostLeaps {
		return bounds{min(awake, 0), awake}
	}
	return bounds{awake, awake}
}

// at returns the time of our clock at a time awake, or 0 for one before we dialled.
func (l leaps) at(awake time.Duration) time.Duration {
	next, _ := slices.BinarySearchFunc(l, awake, func(r body.Reading, awake time.Duration) int { return cmp.Compare(r.Awake(), awake) })
	return max(awake+l[:next].read(0).Leapt, 0)
}

// after bounds our time awake when so much true time had passed since a reading: our leaps may have been all of it, or none.
func (l leaps) after(from body.Reading, d time.Duration) bounds {
	slept, stepped := l.awake(from.At+d), from.Awake()+d
	return bounds{min(slept.least, stepped) - rounding, max(slept.most, stepped) + rounding}
}
