// Package clock bounds how far a peer's clock is ahead of ours, so that a
// frame's age can be bounded from above without trusting either clock.
//
// Everything here follows from one fact: nothing arrives before it was sent. A [Lead]
// applies that to the packets between two parties, and a [Local] to the relays' replies.
// The only assumption about a network is the one that the application makes by declaring it long.
package clock

import (
	"slices"
	"time"
)

const (
	// driftDivisor allows each clock to be 500 ppm off, the most that a scenario may ask for.
	driftDivisor = 2000
	// rounding covers three times cut to wire ticks of 50 µs, and the 200 µs of drift over one deadline.
	rounding = 400 * time.Microsecond
	// Bounds that are closer than tight gain nothing from a declaration, and do not rely on it. So where
	// clocks are vouched for, a queue that hides in a long link can do no harm.
	tight = 60 * time.Millisecond
	// mostEras bounds what a peer that keeps leaping costs.
	mostEras = 16
)

// A limit is an upper bound on the difference between two clocks. It held at one moment, and loosens with time.
type limit struct {
	value, at time.Duration
	known     bool
}

// How many of the two clocks may drift.
const (
	oneDrifts = 1
	bothDrift = 2
)

func (l limit) valueAt(now, drifting time.Duration) time.Duration {
	return l.value + drifting*(now-l.at).Abs()/driftDivisor
}

func (l *limit) tighten(now, drifting, value, at time.Duration) {
	if other := (limit{value, at, true}); !l.known || other.valueAt(now, drifting) < l.valueAt(now, drifting) {
		*l = other
	}
}

// A Claim is what one party has learnt from another's packets: its own clock is at most Lead ahead
// of the other's, and Declared less than that if the long links are as they were declared.
type Claim struct{ Lead, Declared time.Duration }

// A Lead is what is known of one peer's clock minus ours. The zero value knows nothing.
type Lead struct {
	most  limit // of the lead
	least limit // of its negative
	// declared is most, by the peer's newest Claim about long links. It is replaced and not tightened, since a Claim can be taken back.
	declared limit
	// long is least, by only those packets that spent floor or more on long links.
	long  limit
	floor time.Duration
	// quickest is least, by packets alone.
	quickest limit
	// leapt is when the peer's clock last leapt, by that clock, and before holds the eras until then, oldest first.
	leapt  time.Duration
	before []era
}

// An era is a time in which neither clock leapt. The peer's had last done so at from, and least is as it stood at the end.
// That came by to on the peer's clock, or at until on ours, which then leapt by skip.
type era struct {
	from, to, until, skip time.Duration
	least                 limit
}

// Forget drops every bound, since our clock has leapt from then to now.
func (l *Lead) Forget(then, now time.Duration) {
	l.begin(l.leapt, era{l.leapt, unbounded, then, now - then, l.least})
}

func (l *Lead) begin(leapt time.Duration, ended era) {
	if l.least.known || ended.skip > 0 {
		l.before = append(l.before, ended)
	}
	*l = Lead{leapt: leapt, before: l.before[max(len(l.before)-mostEras, 0):]}
}

// Leapt takes the peer's word on when its clock last leapt. If that is news, every bound is dropped.
func (l *Lead) Leapt(at time.Duration) (news bool) {
	if news = at > l.leapt; news {
		l.begin(at, era{l.leapt, at, unbounded, 0, l.least})
	}
	return news
}

// Latest returns the most that our clock read when the peer's read then, if anything says. Either may have leapt since.
func (l *Lead) Latest(then time.Duration) (at time.Duration, known bool) {
	for _, e := range l.eras() {
		if by, ok := e.place(then); ok && (!known || by < at) {
			at, known = by, true
		}
		if known && at > e.until {
			at += e.skip // which may have been no time at all
		}
	}
	return at, known
}

func (l *Lead) eras() []era {
	return append(slices.Clip(l.before), era{l.leapt, unbounded, unbounded, 0, l.least})
}

func (e era) place(then time.Duration) (by time.Duration, known bool) {
	return then + e.least.valueAt(then+e.least.value, bothDrift) + rounding, e.least.known && then >= e.from && then < e.to
}

// Heard reports whether there is anything to Claim.
func (l *Lead) Heard() bool { return l.least.known }

// Arrived notes that a packet that left the peer no earlier than sent, by its clock, reached us at now.
// It spent at least floor on links that are declared long.
func (l *Lead) Arrived(now, sent, floor time.Duration) {
	if l.leapt > 0 && sent < l.leapt {
		return
	}
	l.quickest.tighten(now, bothDrift, now-sent, now)
	l.least.tighten(now, bothDrift, now-sent, now)
	if floor > 0 {
		if !l.long.known || floor < l.floor {
			l.floor = floor
		}
		l.long.tighten(now, bothDrift, now-sent, now)
	}
}

// Claim returns what to tell the peer. Heard must be true.
func (l *Lead) Claim(now time.Duration) Claim {
	c := Claim{Lead: l.least.valueAt(now, bothDrift)}
	if l.long.known {
		c.Declared = max(c.Lead-(l.long.valueAt(now, bothDrift)-l.floor), 0)
	}
	return c
}

// Claimed takes the Claim that the peer made at sent, by its clock. Claims must come in order.
func (l *Lead) Claimed(now, sent time.Duration, c Claim) {
	since := min(sent-c.Lead, now) // our clock then read at least this
	l.most.tighten(now, bothDrift, c.Lead, since)
	l.declared = limit{c.Lead - c.Declared, since, c.Declared > 0}
}

// Compared takes what both parties know of true time: ours now, and the peer's at sent, by its clock.
// It is ignored if a packet would then have arrived before it was sent, since somebody has vouched wrongly.
func (l *Lead) Compared(now time.Duration, ours Offset, sent time.Duration, theirs Offset) {
	if !l.most.known {
		return
	}
	since := min(sent-l.most.valueAt(now, bothDrift), now)
	most, least := limit{ours.Most - theirs.Least, since, true}, limit{theirs.Most - ours.Least, since, true}
	if contradict(now, most, l.quickest) || contradict(now, l.most, least) {
		return
	}
	l.most.tighten(now, bothDrift, most.value, since)
	l.least.tighten(now, bothDrift, least.value, since)
}

// contradict reports whether a bound on the lead and one on its negative cannot both be true.
func contradict(now time.Duration, most, least limit) bool {
	return least.known && most.valueAt(now, bothDrift)+least.valueAt(now, bothDrift) < -2*rounding
}

// Most returns the most that the lead can be, if anything bounds it yet.
// A frame stamped captured by the peer is at most now+Most-captured old.
func (l *Lead) Most(now time.Duration) (time.Duration, bool) {
	return l.most.valueAt(now, bothDrift) - l.Declared(now) + rounding, l.most.known
}

// Declared is how much a declaration takes off Most.
func (l *Lead) Declared(now time.Duration) time.Duration {
	most := l.most.valueAt(now, bothDrift)
	if !l.declared.known || most+l.least.valueAt(now, bothDrift) < tight {
		return 0
	}
	// A link is no longer than the round trip that it is part of. The margin for a wrong declaration is taken here, from the whole
	// path: the rest of that counts as wholly lopsided, which is margin enough once it is long.
	return max(min(most-l.declared.valueAt(now, bothDrift), oneWay(most+l.quickest.valueAt(now, bothDrift))), 0)
}

// Assumed reports whether Most rests on a link being long, as declared.
func (l *Lead) Assumed(now time.Duration) bool { return l.Declared(now) > 0 }

// Least returns the least that the lead can be.
func (l *Lead) Least(now time.Duration) time.Duration {
	return -l.least.valueAt(now, bothDrift) - rounding
}

// Youngest returns the age that Most gives to the quickest packet. No frame can be shown to be younger.
func (l *Lead) Youngest(now time.Duration) time.Duration {
	most, _ := l.Most(now)
	return most + l.quickest.valueAt(now, bothDrift)
}
