package route

import (
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/sounding"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// The rest between soundings doubles from firstRest to lastRest, as each costs a jammed link over 100 kB.
	firstRest, lastRest = 50 * time.Millisecond, 30 * time.Second
	// It is at least jamRest if one direction is clear and the other plainly is not: the call is then playing one way.
	jamRest = 10 * time.Second
	// resoundAfter is how long a direction has not been seen clear before the link is sounded again.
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
	// proofs are the newest to find each direction clear. They may be the same.
	proofs [sounding.Directions]proof
	// needed is the latest time that a proof has been asked to speak for.
	needed time.Duration
	steady int
}

// A proof is rechecked against the mirror that it was made with.
type proof struct {
	*sounding.Proof
	by netip.AddrPort
}

// Sound says whether the deadline needs to know which links are really long.
func (r *Router) Sound(needed bool) {
	if needed != r.sounds {
		r.sounds, r.due = needed, 0
	}
}

// Proof returns the newest to find a direction of a lane's link clear of any standing queue, or nil.
// If that cannot be shown to hold since the given time, the link is sounded again. Times are those of the Router's callers.
func (r *Router) Proof(lane wire.Lane, d sounding.Direction, since time.Duration) *sounding.Proof {
	l := r.lanes[lane%wire.LanesPerParty]
	if l != nil && l.tls {
		l = r.laneOn(l.Name, false)
	}
	if l == nil {
		return nil
	}
	l.needed = max(l.needed, since)
	return l.proofs[d].Proof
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

// sound tests a link that looks long, until both its directions are known to be clear.
func (r *Router) sound(l *lane, out Output) {
	if !r.sounds || l.least <= clock.LongLink {
		l.sounding = nil
		return
	}
	to := func(mirror netip.AddrPort) func([]byte) {
		return func(packet []byte) { out.Control(wire.Datagram{Network: l.Name, Addr: mirror, Data: packet}) }
	}
	now := r.now + r.epoch
	// An older mirror gives no cookie.
	if l.sounding == nil && l.inDoubt(now) && l.cookie != (wire.Cookie{}) && r.reached(l.soundAt) {
		l.sounding, l.sounded = sounding.New(now, l.cookie, r.config.Rand.Uint32(), l.earlier), l.cookieBy
	}
	if l.sounding != nil {
		if next, over := l.sounding.Poll(now, to(l.sounded)); over {
			r.sounded(l)
		} else {
			r.reached(next - r.epoch)
		}
	}
	for _, p := range l.proofs {
		if p.Proof != nil {
			r.reached(p.Poll(now, to(p.by)) - r.epoch)
		}
	}
}

func (l *lane) inDoubt(now time.Duration) bool {
	for d, p := range l.proofs {
		if at, ok := p.ClearAt(sounding.Direction(d)); !p.Long(l.needed) && (!ok || now-at > resoundAfter) {
			return true
		}
	}
	return false
}

func (r *Router) sounded(l *lane) {
	l.sounding, l.earlier = nil, l.sounding
	l.rest = min(max(2*l.rest, firstRest), lastRest)
	p := l.earlier.Proof(r.now + r.epoch)
	for d := range sounding.Directions {
		if p.Clear(d) {
			l.proofs[d] = proof{p, l.sounded}
			r.presentSoon()
		} else if p != nil && l.earlier.Jammed(d) {
			l.rest = max(l.rest, jamRest)
		}
	}
	l.soundAt = r.now + l.rest
	if r.reached(l.soundAt); l.earlier.Deserted() {
		l.cookie, l.seeking, l.knocks = wire.Cookie{}, true, 1 // as if this mirror had ignored a Knock
	}
}

func (r *Router) echoed(l *lane, counter uint32, e wire.Echo) (dropped string) {
	now := r.now + r.epoch
	for _, p := range l.proofs {
		if p.Proof != nil && p.Echoed(now, counter, e) {
			return ""
		}
	}
	if l.sounding == nil || !l.sounding.Echoed(now, counter, e) {
		return dropStale
	}
	if floor := l.sounding.Floor(); floor != 0 {
		l.least = min(l.least, floor)
	}
	return ""
}
