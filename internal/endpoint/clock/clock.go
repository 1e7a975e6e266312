// Package clock bounds how far a peer's clock is ahead of ours, so that a
// frame's age can be bounded from above without trusting either clock.
package clock

import (
	"slices"
	"time"
)

const (
	// driftDivisor allows each clock to be 500 ppm off, the most that a scenario may ask for.
	driftDivisor = 2000
	// rounding covers times cut to wire ticks, and drift over one deadline.
	rounding = time.Millisecond

	// LongLink is the 300 ms round trip beyond which a link is taken to be
	// nearly symmetric, plus the 20 ms to a coordinator that is measured with it.
	LongLink      = 300*time.Millisecond + toCoordinator
	toCoordinator = 20 * time.Millisecond
	// asymmetry is the most by which the two directions of a long link are taken to differ.
	asymmetry = 50 * time.Millisecond
	// A long round trip counts as the link's own, and not as a passing queue,
	// once steadyTrips others have come within steadyMargin of the least.
	steadyTrips  = 2
	steadyMargin = 10 * time.Millisecond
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

	// guesses are the newest few, and current the one for the way that media last came by.
	guesses  []*guess
	current  *guess
	required bool
}

// A Way names one network of each party. What one way shows of itself says nothing of another.
type Way [4]byte

// mostWays bounds memory. It is more than two parties have at once.
const mostWays = 24

// A guess bounds the lead, if a way is long and nearly symmetric.
type guess struct {
	limit
	way       Way
	leastTrip time.Duration
	steady    int
	declared  bool
	proof     Proof
}

func (l *Lead) guessFor(way Way) *guess {
	if i := slices.IndexFunc(l.guesses, func(g *guess) bool { return g.way == way }); i >= 0 {
		return l.guesses[i]
	}
	return nil
}

// Arrived notes that what the peer stamped sent reached us at now.
func (l *Lead) Arrived(now, sent time.Duration) { l.least.tighten(now, now-sent, now) }

// RequireProof makes each guess wait for proof that its way here is not a standing queue.
func (l *Lead) RequireProof() { l.required = true }

// Proof notes that media came by a way, and returns its proof, or nil if no trip has gone by it.
func (l *Lead) Proof(way Way) *Proof {
	if l.current = l.guessFor(way); l.current == nil {
		return nil
	}
	return &l.current.proof
}

// Echoed notes that what we stamped sent reached the peer at arrived, by its clock.
func (l *Lead) Echoed(now, sent, arrived time.Duration) { l.most.tighten(now, arrived-sent, sent) }

// Vouched notes that both clocks are vouched for. Since is a time of ours before the peer spoke.
func (l *Lead) Vouched(now, since time.Duration, ours Vouch, theirAhead, theirError time.Duration) {
	lead, margin := ours.Ahead-theirAhead, ours.ErrorAt(since)+theirError
	l.most.tighten(now, lead+margin, since)
	l.least.tighten(now, margin-lead, since)
	l.vouched = true
}

// A Trip is one exchange: out at Sent and back at Returned by our clock, in at Arrived and out at Answered by the peer's.
type Trip struct {
	// Way is how it went, both out and back.
	Way                               Way
	Sent, Arrived, Answered, Returned time.Duration
	// Links are the least round trips of the two parties' access links, 0 if unknown.
	Links [2]time.Duration
	// Direct says that the trip did not go by a relay, so it may be shorter than the links were measured to be.
	Direct bool
	// Declared says that an application has called its link long and even, so it need not look idle.
	Declared bool
}

// Assume uses a trip over a long link, where round trips alone would let nothing play.
// Half the trip is then taken for each direction, give or take the asymmetry allowed.
func (l *Lead) Assume(t Trip) {
	g := l.guessFor(t.Way)
	if g == nil {
		g = &guess{way: t.Way}
		l.guesses = append(l.guesses[max(len(l.guesses)+1-mostWays, 0):], g)
	}
	trip := t.Returned - t.Sent - (t.Answered - t.Arrived)
	if l.most.known && l.least.known { // a queue may have moved from one direction to the other
		trip = min(trip, l.most.valueAt(t.Returned)+l.least.valueAt(t.Returned))
	}
	switch {
	case g.leastTrip == 0 || trip < g.leastTrip-steadyMargin:
		if g.proof.Holds() && trip < g.leastTrip-asymmetry {
			g.proof = Proof{} // something else now lies behind the same interface
		}
		g.leastTrip, g.steady, g.limit = trip, 0, limit{}
	case trip < g.leastTrip+steadyMargin:
		g.steady++
	}
	g.leastTrip, g.declared = min(g.leastTrip, trip), t.Declared
	if l.vouched || max(t.Links[0], t.Links[1]) <= LongLink || min(t.Links[0], t.Links[1]) == 0 ||
		g.leastTrip <= LongLink-steadyMargin {
		return
	}
	// Only the long links are taken to be even. The rest of the trip may be a queue on one side.
	var even, uneven time.Duration
	for _, link := range t.Links {
		if link > LongLink {
			even, uneven = even+link, uneven+asymmetry
		} else {
			uneven += link
		}
	}
	if even -= asymmetry; t.Direct {
		even -= toCoordinator
	}
	if min(t.Links[0], t.Links[1]) > LongLink {
		even -= asymmetry + toCoordinator
	}
	g.tighten(t.Returned, t.Arrived-t.Sent-max(min(even, g.leastTrip-uneven), 0)/2, t.Sent)
}

// Most returns the most that the lead can be, if anything bounds it yet.
// A frame stamped captured by the peer is at most now+Most-captured old.
func (l *Lead) Most(now time.Duration) (time.Duration, bool) {
	most := l.most.valueAt(now)
	for _, g := range l.guesses {
		if l.believes(g) {
			most = min(most, g.valueAt(now))
		}
	}
	return most + rounding, l.most.known
}

func (l *Lead) believes(g *guess) bool {
	switch {
	case !g.known || l.vouched:
		return false
	case l.required && !g.declared:
		return g.proof.Holds()
	}
	return g.steady >= steadyTrips
}

// Assumed reports whether Most rests on Assume.
func (l *Lead) Assumed(now time.Duration) bool {
	most, _ := l.Most(now)
	return most < l.most.valueAt(now)+rounding
}

// Hoped returns what Most will be if the way in use proves long, and whether that is still in doubt and matters.
// It is for the sender to plan by, so that its video is the load that the proof needs. It must not decide a deadline.
func (l *Lead) Hoped(now time.Duration) (lead time.Duration, doubted bool) {
	lead, _ = l.Most(now)
	if g := l.current; g != nil && g.known && !l.vouched && !g.declared && !g.proof.Holds() && g.valueAt(now)+asymmetry < lead {
		return g.valueAt(now) + rounding, true
	}
	return lead, false
}

// Least returns the least that the lead can be.
func (l *Lead) Least(now time.Duration) time.Duration { return -l.least.valueAt(now) - rounding }

// Likely returns a best guess at the lead, for reports. It must not decide a deadline.
func (l *Lead) Likely(now time.Duration) time.Duration {
	return (l.most.valueAt(now) - l.least.valueAt(now)) / 2
}
