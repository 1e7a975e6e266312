package admission

import (
	"cmp"
	"math"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"
)

const (
	// A burst may put mostPerTurn in a line, which is about a second of handshakes. A line that has not emptied for
	// standsAfter is no burst. It then keeps only as many as it passes in keptFor, since the rest would hold connections for nothing.
	mostPerTurn          = 256
	standsAfter, keptFor = Patience / 2, Patience / 4
	// rateOver is how far back a line's rate looks, and leastRate is what it is taken to be for each turn, a second.
	rateOver, leastRate = time.Second, 5
	// Those that are turned away come back spareTries times as fast as they can pass, so that no turn is wasted
	// and there are some to choose from. Each try costs a page a handshake, which is a tenth of its whole stay.
	spareTries = 2
	// The times after which a client may be told to come back. Only a newcomer has the longest, since the others' are work that was let in.
	soonest, latest, latestNewcomer = 250 * time.Millisecond, 4 * time.Second, 20 * time.Second
	// mostWaited bounds what a client may claim.
	mostWaited = 10 * time.Minute
)

// A waiter is a request in a line.
type waiter struct {
	Request
	// number is its own, and round is when its address is due a turn for it.
	number, round uint64
	// since is when its client began, and surplus says that its address had its share of the line already.
	since   time.Time
	surplus bool

	// done is closed once it has passed, or been refused.
	done              chan struct{}
	passed, contended bool
	comeBack          time.Duration
}

func (w *waiter) decided() bool {
	select {
	case <-w.done:
		return true
	default:
		return false
	}
}

// inTurn has the addresses take turns, and then those who have waited longest go first.
func inTurn(a, b *waiter) int {
	return cmp.Or(cmp.Compare(a.round, b.round), a.since.Compare(b.since), cmp.Compare(a.number, b.number))
}

// byClaim puts last those who are to be turned away first.
func byClaim(a, b *waiter) int {
	if a.surplus && !b.surplus {
		return 1
	} else if b.surplus && !a.surplus {
		return -1
	}
	return cmp.Or(a.since.Compare(b.since), cmp.Compare(a.number, b.number))
}

// A line holds the waiters of one rank, in both orders. It is under its queue's lock.
type line struct {
	config Config
	latest time.Duration

	byTurn, byClaim []*waiter
	fromEach        map[netip.Addr]int
	numbers, round  uint64
	// began is when it was last empty, and passedOver counts the turns that others have had since its own last.
	began      time.Time
	passedOver int
	// waited is what the last to pass said of that.
	waited time.Duration
	// passes is how many it had let through within about rateOver of passedAt.
	passes   float64
	passedAt time.Time
	// booked is the latest time at which anyone has been told to come back.
	booked time.Time

	refused uint64
	// refusing is of all its refusals, and overrun leaves out those of an address's surplus.
	refusing, overrun spell
}

// A spell is a run of refusals with no pause.
type spell struct{ first, last time.Time }

func (s *spell) note(now time.Time) {
	if now.Sub(s.last) >= Patience {
		s.first = now
	}
	s.last = now
}

// length is 0 once it is over.
func (s spell) length() time.Duration {
	if time.Since(s.last) >= Patience {
		return 0
	}
	return s.last.Sub(s.first)
}

func newLine(rank Rank, c Config) line {
	l := line{config: c, latest: latest, fromEach: map[netip.Addr]int{}}
	if rank == Newcomer {
		l.latest = latestNewcomer
	}
	return l
}

func (l *line) add(now time.Time, r Request) *waiter {
	if len(l.byTurn) == 0 {
		l.began = now
	}
	r.Waited = min(max(r.Waited, 0), mostWaited)
	l.numbers++
	l.fromEach[r.From]++
	own := l.fromEach[r.From]
	w := &waiter{
		Request: r, number: l.numbers, round: l.round + uint64(own), done: make(chan struct{}),
		since: now.Add(-cmp.Or(r.Waited, l.waited)), surplus: own > max(l.room(now)/4, 1),
	}
	l.byTurn, l.byClaim = with(l.byTurn, w, inTurn), with(l.byClaim, w, byClaim)
	return w
}

func with(all []*waiter, w *waiter, order func(a, b *waiter) int) []*waiter {
	i, _ := slices.BinarySearchFunc(all, w, order)
	return slices.Insert(all, i, w)
}

func without(all []*waiter, w *waiter, order func(a, b *waiter) int) []*waiter {
	i, _ := slices.BinarySearchFunc(all, w, order)
	return slices.Delete(all, i, i+1)
}

func (l *line) remove(w *waiter) {
	l.byTurn, l.byClaim = without(l.byTurn, w, inTurn), without(l.byClaim, w, byClaim)
	if l.fromEach[w.From]--; l.fromEach[w.From] == 0 {
		delete(l.fromEach, w.From)
	}
	if close(w.done); len(l.byTurn) == 0 {
		l.passedOver = 0
	}
}

// pass gives the first a turn.
func (l *line) pass(now time.Time, contended bool) {
	w := l.byTurn[0]
	l.round, l.passedOver, l.waited = w.round, 0, cmp.Or(w.Waited, l.waited)
	l.passes, l.passedAt = l.recentPasses(now)+1, now
	w.passed, w.contended = true, contended
	l.remove(w)
}

func (l *line) recentPasses(now time.Time) float64 {
	return l.passes * math.Exp(-float64(now.Sub(l.passedAt))/float64(rateOver))
}

// rate is how many it passes in a second.
func (l *line) rate(now time.Time) float64 {
	return max(l.recentPasses(now)/rateOver.Seconds(), float64(leastRate*l.config.Turns))
}

// room is how many may wait.
func (l *line) room(now time.Time) int {
	most := mostPerTurn * l.config.Turns
	if now.Sub(l.began) < standsAfter {
		return most
	}
	return min(int(l.rate(now)*keptFor.Seconds()), most)
}

// trim turns away those that there is no room for, and reports whether there were any.
func (l *line) trim(now time.Time) (any bool) {
	for room := l.room(now); len(l.byClaim) > room; any = true {
		l.refuse(now, l.byClaim[len(l.byClaim)-1])
	}
	return any
}

func (l *line) refuse(now time.Time, w *waiter) {
	w.comeBack = l.book(now, w.surplus)
	l.remove(w)
}

func (l *line) count(now time.Time, surplus bool) {
	l.refused++
	if l.refusing.note(now); !surplus {
		l.overrun.note(now)
	}
}

// stands reports whether it has long had somebody in it.
func (l *line) stands(now time.Time) bool {
	return len(l.byTurn) > 0 && now.Sub(l.began) >= standsAfter
}

// book returns how long one that is turned away should stay away. So however many wait, they come back at the same pace:
// seldom while the backlog is long, and soon as it ends.
func (l *line) book(now time.Time, surplus bool) time.Duration {
	l.count(now, surplus)
	gap := time.Duration(float64(time.Second) / (l.rate(now) * spareTries))
	wait := max(l.booked.Sub(now)+gap, soonest)
	if wait > l.latest {
		return l.latest/4 + rand.N(l.latest*3/4)
	}
	l.booked = now.Add(wait)
	return wait
}
