package route

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/sounding"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// A link that has proved long is timed every recheckEvery. The proof is set aside while it is not as quick
	// as it was then, to within recheckMargin: something else may now lie behind the same interface.
	recheckEvery  = time.Second
	recheckMargin = 40 * time.Millisecond
	// The rest between soundings doubles from firstRest to lastRest, as each costs a jammed link over 100 kB.
	firstRest, lastRest = 50 * time.Millisecond, 30 * time.Second
	// resoundAfter is how long a proof is set aside before the link is sounded again.
	resoundAfter = 20 * time.Second
	// A round trip is steady once steadyTrips others have come within steadyMargin of the least.
	steadyTrips  = 2
	steadyMargin = 10 * time.Millisecond
)

// length is what a lane knows of whether its link is really long. It is for the deadline, never for the plan.
type length struct {
	// cookie is from the mirror that last answered. Seeking says that it has since fallen silent.
	cookie   wire.Cookie
	cookieBy netip.AddrPort
	seeking  bool
	// sounding is under way, with the mirror at sounded, and earlier is the one before.
	sounding, earlier *sounding.Sounding
	sounded           netip.AddrPort
	// soundAt is the earliest time for the next sounding, and rest what to leave after it.
	soundAt, rest time.Duration
	// proved is the round trip at which the link last proved long, and aside says that it is no longer that.
	proved time.Duration
	aside  bool
	steady int
}

// Sound says whether the deadline needs to know which links are really long.
func (r *Router) Sound(needed bool) {
	if needed != r.sounds {
		r.sounds, r.due = needed, 0
	}
}

// ProvedLong reports whether a lane's link has shown that its delay is distance, and not a queue.
func (r *Router) ProvedLong(lane wire.Lane) bool {
	l := r.lanes[lane%wire.LanesPerParty]
	if l != nil && l.tls {
		l = r.laneOn(l.Name, false)
	}
	return l != nil && l.proved != 0 && !l.aside
}

// Steady reports whether a lane's OwnRoundTrip is more than what a passing queue has left.
func (r *Router) Steady(lane wire.Lane) bool {
	l := r.lanes[lane%wire.LanesPerParty]
	return l != nil && l.steady >= steadyTrips
}

// steadied takes a round trip, before the lane's least does.
func (l *lane) steadied(took time.Duration) {
	if l.least == 0 || took < l.least-steadyMargin {
		l.steady = 0
	} else if took < l.least+steadyMargin {
		l.steady++
	}
}

// rechecked takes a mirror's answer to a Knock.
func (l *lane) rechecked(now, took time.Duration, by netip.AddrPort, cookie wire.Cookie) {
	l.cookie, l.cookieBy, l.seeking = cookie, by, false
	if l.aside = (took - l.proved).Abs() > recheckMargin; !l.aside {
		l.soundAt, l.rest = now+resoundAfter, 0
	}
}

func (r *Router) sound(l *lane, out Output) {
	if !r.sounds || l.least <= clock.LongLink {
		l.sounding = nil
		return
	}
	if l.sounding == nil {
		if !l.aside || l.cookie == (wire.Cookie{}) || !r.reached(l.soundAt) { // an older mirror gives no cookie
			return
		}
		l.sounding, l.sounded = sounding.New(r.now, l.cookie, r.config.Rand.Uint32(), l.earlier), l.cookieBy
	}
	next, over := l.sounding.Poll(r.now, func(packet []byte) {
		out.Control(wire.Datagram{Network: l.Name, Addr: l.sounded, Data: packet})
	})
	if !over {
		r.reached(next)
		return
	}
	if l.sounding, l.earlier = nil, l.sounding; l.earlier.Long() {
		l.proved, l.aside, l.soundAt = l.earlier.Floor(), false, r.now+resoundAfter
		r.presentSoon()
		return
	}
	l.rest = min(max(2*l.rest, firstRest), lastRest)
	l.soundAt = r.now + l.rest
	if r.reached(l.soundAt); l.earlier.Deserted() {
		l.cookie, l.seeking, l.knocks = wire.Cookie{}, true, 1 // as if this mirror had ignored a Knock
	}
}

func (r *Router) echoed(l *lane, counter uint32, e wire.Echo) (dropped string) {
	if l.sounding == nil || !l.sounding.Echoed(r.now, counter, e) {
		return dropStale
	}
	if floor := l.sounding.Floor(); floor != 0 {
		l.least = min(l.least, floor)
	}
	return ""
}
