package clock

import (
	"slices"
	"time"
)

const (
	// LongLink is the 300 ms round trip beyond which a link is taken to be
	// nearly symmetric, plus the 20 ms to a coordinator that is measured with it.
	LongLink      = 300*time.Millisecond + toCoordinator
	toCoordinator = 20 * time.Millisecond
	// asymmetry is the most by which the two directions of a long link are taken to differ.
	asymmetry = 50 * time.Millisecond
	// mostWays bounds memory. It is more than two parties have at once.
	mostWays = 24
)

// A Way names one network of each party. What one way shows of itself says nothing of another.
type Way [4]byte

// A Trip is one exchange: out at Sent and back at Returned by our clock, in at Arrived and out at Answered by the peer's.
type Trip struct {
	// Way is how it went, both out and back.
	Way                               Way
	Sent, Arrived, Answered, Returned time.Duration
	// Links are the least round trips of the two parties' access links, 0 if unknown.
	Links [2]time.Duration
	// Even says of each that, if it is long, the direction that leads to us is not much the slower.
	Even [2]bool
	// Direct says that the trip did not go by a relay, so it may be shorter than the links were measured to be.
	Direct bool
}

// parts returns how much of the trip is surely split in halves, and how much may lie on one side.
// None of it is, while a link is unknown, or looks long and may be a queue.
func (t Trip) parts() (even, uneven time.Duration) {
	long := 0
	for i, link := range t.Links {
		switch {
		case link == 0 || link > LongLink && !t.Even[i]:
			return 0, 0
		case link > LongLink:
			long, even, uneven = long+1, even+link-asymmetry, uneven+asymmetry
		default:
			uneven += link
		}
	}
	if t.Direct {
		even -= toCoordinator
	}
	if long == 2 {
		even -= toCoordinator
	}
	return even, uneven
}

// A guess bounds the lead, if a way is long and nearly symmetric.
type guess struct {
	limit
	way Way
	// sent and returned are the ends of the first trip, or 0.
	sent, returned time.Duration
	// out and back are the quickest that each direction has been, with the lead added and taken away.
	out, back limit
	direct    bool // either may have been so
	// even is how much of the round trip the limit takes to be so, and refuted the least that was found not to be.
	even, refuted time.Duration
}

func (l *Lead) find(way Way) *guess {
	if i := slices.IndexFunc(l.guesses, func(g *guess) bool { return g.way == way }); i >= 0 {
		return l.guesses[i]
	}
	return nil
}

func (l *Lead) guessFor(way Way) *guess {
	if g := l.find(way); g != nil {
		return g
	}
	g := &guess{way: way}
	l.guesses = append(l.guesses[max(len(l.guesses)+1-mostWays, 0):], g)
	return g
}

// FirstTrip returns when the first trip by a way began and ended, if one has.
func (l *Lead) FirstTrip(way Way) (sent, returned time.Duration, ok bool) {
	if g := l.find(way); g != nil {
		return g.sent, g.returned, g.returned != 0
	}
	return 0, 0, false
}

// ArrivedBy is Arrived, for what came by a way. The peer may vouch for its link as of that packet, though it ends no trip.
func (l *Lead) ArrivedBy(now, sent time.Duration, way Way) {
	l.Arrived(now, sent)
	l.guessFor(way).back.tighten(now, now-sent, now)
}

// Assume uses a trip over a long link, where round trips alone would let nothing play.
// Half the trip is then taken for each direction, give or take the asymmetry allowed.
func (l *Lead) Assume(t Trip) {
	g, now := l.guessFor(t.Way), t.Returned
	if g.returned == 0 {
		g.sent, g.returned = t.Sent, now
	}
	g.out.tighten(now, t.Arrived-t.Sent, t.Sent)
	g.back.tighten(now, t.Returned-t.Answered, now)
	g.direct = g.direct || t.Direct
	t.Direct = g.direct

	// The two need not be of one trip, so a queue that moves from one direction to the other is found out.
	least := g.out.valueAt(now) + g.back.valueAt(now)
	if even, uneven := t.parts(); even > 0 && (g.refuted == 0 || even < g.refuted) {
		g.even, g.limit = even, limit{g.out.valueAt(now) - max(min(even, least-uneven), 0)/2, now, true}
	}
	if least < g.even {
		g.limit, g.even, g.refuted = limit{}, 0, g.even
	}
}
