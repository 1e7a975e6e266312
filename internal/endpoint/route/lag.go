package route

import (
	"slices"
	"time"
)

const (
	// jump is how much longer the way to one relay must suddenly get, against another, for it to have gone bad.
	jump = 80 * time.Millisecond
	// sameRound is how far apart two probes that were sent together may be dated.
	sameRound = 4 * counterStep
	// After a stall, burstRounds of probes go out burstGap apart and as many again
	// at probeQuickly: if replies are 2 s late, there is no time to ask twice.
	burstRounds = 4
	burstGap    = 50 * time.Millisecond
	// The rest between bursts grows from burstAgain to longestRest.
	burstAgain  = 2 * time.Second
	longestRest = 15 * time.Second
)

// A lag compares the way out to the home with the way out to one standby, by
// the relays' own clocks, for probes that left together. The access link delays
// both alike, and the clocks' errors are the same each time, so any change is a relay's.
type lag struct {
	home *relay
	// usual is how much later the home's clock reads, and rise how far the last rounds were above it.
	usual, rise time.Duration
	// outward is the home's own usual trip.
	outward time.Duration
	// jumps counts the rounds in a row that rose by a jump.
	jumps uint8
}

// A trip is when a probe left, and how much later the relay's clock read when it arrived.
type trip struct{ sent, outward time.Duration }

func (g *gauge) trip(sent time.Duration) (trip, bool) {
	i := slices.IndexFunc(g.trips[:], func(t trip) bool { return (t.sent - sent).Abs() <= sameRound })
	return g.trips[max(i, 0)], i >= 0
}

// compareLags takes a probe's trip to a relay, and pairs it with those of the same round.
func (r *Router) compareLags(y *relay, k *link, t trip) {
	copy(k.gauge.trips[1:], k.gauge.trips[:])
	k.gauge.trips[0] = t
	if r.home == nil || r.home.link(k.lane) == nil {
		return
	}
	// How the home once compared with the relay that we left for it says nothing when we go back there.
	r.home.link(k.lane).gauge.lag = lag{}
	home, ok := r.home.link(k.lane).gauge.trip(t.sent)
	for _, z := range r.order[:min(len(r.order), watched)] {
		if other := z.link(k.lane); ok && other != nil && z != r.home && (y == z || y == r.home) {
			if standby, ok := other.gauge.trip(t.sent); ok {
				other.gauge.lag.sample(r.home, home.outward, standby.outward)
			}
		}
	}
}

func (l *lag) sample(home *relay, outward, standby time.Duration) {
	later := outward - standby
	// A standby that wakes answers probes that waited for it. That it is then prompt again is no fault of the home's.
	if l.home != home || later-l.usual >= jump && outward-l.outward < jump/2 {
		*l = lag{home: home, usual: later, outward: outward}
	}
	if l.rise = later - l.usual; l.rise >= jump {
		l.jumps = oneMore(l.jumps)
		return
	}
	l.usual, l.outward, l.jumps = l.usual+l.rise/4, min(outward, l.outward+(outward-l.outward)/4), 0
}

// worsened reports that the home has suddenly got slower, by enough to make y the better relay.
// The rise counts twice, since whatever caused it is probably losing packets too.
func (r *Router) worsened(y *relay) bool {
	return y.anyLink(func(k *link) bool {
		home, l := r.home.link(k.lane), k.gauge.lag
		return home != nil && l.home == r.home && l.jumps >= 2 && k.gauge.rtt < home.gauge.rtt+l.rise
	})
}

// suspect starts a burst of probes, to learn whether a stall was the relay's doing.
func (r *Router) suspect() {
	if len(r.order) < 2 || r.now <= r.suspected+r.burstRest {
		return
	}
	// Where stalls are a habit of the link, each burst only lengthens the next one.
	if r.burstRest = min(3*r.burstRest, longestRest); r.now > r.suspected+2*longestRest {
		r.burstRest = burstAgain
	}
	r.suspected, r.burst, r.probed = r.now, 2*burstRounds, 0
}
