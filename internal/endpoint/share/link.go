package share

import (
	"cmp"
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// Only fill of a link is shared out. Enough more is held back to empty a standing queue in drain, but never all but leastFill.
	fill, leastFill = 0.985, 0.45
	drain           = 700 * time.Millisecond
	// After the link was full, the log of its estimate grows by growth a second, and ever faster, until it is full again.
	growth, haste = 0.05, 0.55
	// Time runs lateGrowth as fast while feedback is late, since an overshoot would go on for seconds, and rigidGrowth as fast beside traffic that does not yield.
	lateGrowth, rigidGrowth = 0.08, 0.4
	// A radio holds packets for a moment whatever its load. So under farBelow of the line rate, only a queue of radioRise is news.
	farBelow, radioRise = 0.7, 45 * time.Millisecond
	// A link never has more than reach times what it has carried, or than firstReach.
	reach, firstReach = 2.6, 1_800_000.0 / 8
	// A link that delivers busyShare of its rate is busy enough to explain a queue.
	busyShare = 0.88
	// firstRate is taken for a link that nothing is known of: room for the floor and a key frame.
	firstRate = 600_000.0 / 8
)

const (
	// Only steadySurplus of what nobody needs is used. The rest keeps the queue short, and is there for repair.
	// That falls to shakySurplus as a queue goes from shakyFrom to twice that, and recovers over shakyFor seconds.
	steadySurplus, shakySurplus = 0.65, 0.25
	shakyFrom, shakyFor         = 140 * time.Millisecond, 10
	// It is at most unseenSurplus while a fall would go unseen for seconds. See journal/late-feedback.md.
	unseenSurplus = 0.35
)

// A link is an access link that several of the call's flows cross.
//
// The spacing of packets gives its line rate, which is the most that the call can have. It may be able to
// have less, and that shows as a queue: while the queue grows, the call's rate is the sum of what is delivered.
type link struct {
	full, load   float64       // its rate when it was last full, and what it delivers now
	proved       float64       // the most that it has delivered since
	queue, level time.Duration // level is where a rise is measured from
	filled       bool          // whether it has ever been seen full
	at           time.Duration
	calm         float64 // seconds since it was full, slowed while feedback was late
	shaky        float64 // from 0 to 1
	// spaced is the rate that spacing shows, and line what we believe of that.
	spaced, line, lineWhenFull float64
	// checked is how long a standing queue was at checkedAt.
	checked, checkedAt time.Duration

	// stream says that TCP spaces its packets. Their line rate is then no sign of foreign traffic.
	stream bool

	bucket  bucket
	ceiling ceiling
	foreign
}

// observe takes the link's standing queue, and the load that it was delivering.
// Overflowing says that the queue is full, and so can grow no more.
func (l *link) observe(now, queue time.Duration, load float64, overflowing, late bool) {
	passed := min(now-l.at, time.Second).Seconds()
	l.shaky = max(l.shaky*math.Exp(-passed/shakyFor), min(float64(queue-shakyFrom)/float64(shakyFrom), 1))
	if late {
		passed *= lateGrowth
	} else if l.rigid {
		passed *= rigidGrowth
	}
	l.calm += passed
	l.load, l.queue, l.level, l.at, l.proved = load, queue, min(l.level, queue), now, max(l.proved, load)
	l.bucket.observe(now, l.spaced, load, queue > rise)
	notable := rise
	if load < farBelow*l.line && !l.crossed {
		notable = radioRise
	}
	switch {
	case queue > l.level+notable || overflowing:
		l.full, l.proved, l.level, l.filled, l.calm = load, load, queue, true, 0
	case queue > notable:
		l.full, l.calm = max(l.full, load), 0
	default:
		l.empty(now, l.ceiling.recent.share(), l.calm)
		return
	}
	l.lineWhenFull = l.line
	l.checkFall(now)
	if l.queued(now, queue, l.ceiling.recent.share(), l.line > crossedBy*l.full && !l.stream); l.contested {
		l.full = max(l.full, min(floorShare*l.line, reach*load))
	}
}

// checkFall lowers the rate of a link whose queue does not fall. Beside foreign
// traffic, we get more while we fill the queue than we can keep.
func (l *link) checkFall(now time.Duration) {
	if l.checkedAt > l.emptyAt {
		if now-l.checkedAt < stood {
			return
		}
		if l.queue > l.checked-rise/2 {
			l.full, l.proved = min(l.full, l.load), min(l.proved, l.load)
		}
	}
	l.checked, l.checkedAt = l.queue, now
}

// surplus is the share to use of what nobody needs. The more is in flight when a link falls, the longer the freeze.
func (l *link) surplus() float64 { return steadySurplus + l.shaky*(shakySurplus-steadySurplus) }

// busy reports whether the link's load, or others', can explain its queue.
func (l *link) busy() bool {
	return l.queue > rise && (l.crossed || l.load > busyShare*min(l.full, l.line/crossedBy))
}

// rate is what the call can have of the link, given its line rate, or 0 for that if it is unknown.
func (l *link) rate(line float64) float64 {
	l.spaced = cmp.Or(line, l.spaced)
	l.line = min(l.spaced, l.bucket.limit(l.at))
	if line = l.line; line == 0 {
		line = max(firstRate, l.full)
	}
	rate := max(reach*l.proved, firstReach)
	if t := l.calm; l.filled {
		full := l.full
		if l.queue <= rise && !l.rigid && !l.stream {
			full = max(full, min(floorShare*l.lineWhenFull, reach*l.full))
		}
		rate = min(rate, max(l.proved, full*math.Exp(min(growth*t+haste*t*t, 10))))
	}
	if l.contested {
		rate = max(rate, min(ownShare*line, reach*l.load))
	}
	return min(rate, line, l.ceiling.limit(l.at))
}

// usable is the part of its rate to share out.
func (l *link) usable(rate float64) float64 {
	usable := rate * max(fill-float64(l.queue)/float64(drain), leastFill)
	if l.contested {
		return max(min(usable, l.full), min(floorShare*l.line, rate))
	}
	return usable
}

// links are one party's access links in one direction: the one in use, and what was known of the others.
type links struct {
	link
	leg  route.Leg
	idle [wire.LanesPerParty]struct {
		link
		leg route.Leg
	}
}

// use changes to a leg's link, and reports whether that is another.
func (l *links) use(leg route.Leg) bool {
	if leg == l.leg {
		return false
	}
	old := &l.idle[l.leg.Lane%wire.LanesPerParty]
	old.link, old.leg = l.link, l.leg
	if l.link, l.leg = (link{}), leg; l.idle[leg.Lane%wire.LanesPerParty].leg == leg {
		l.link = l.idle[leg.Lane%wire.LanesPerParty].link
	}
	return true
}
