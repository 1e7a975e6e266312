package signalling

import (
	"slices"
	"time"
)

const (
	// longestComeBack is more than a coordinator asks for. Nothing proves that a refused handshake is a coordinator's word.
	longestComeBack = 30 * time.Second
	// A page's gaps are pageShare of the time that it has waited.
	pageShare = 3
)

// Refused is Failed for a driver that can also be told when to come back, which is 0 if it was not. That paces all who wait, so no backoff is added.
func (g *Greeter) Refused(now time.Duration, r *Request, hint, comeBack time.Duration) {
	if comeBack <= 0 || r.kind == scout || r.conn.closed {
		g.Failed(now, r, hint)
		return
	}
	g.Failed(now, r, busyHint)
	g.turnedAway, g.busy = true, true
	// Its handshakes would go on saying what was true when it was made.
	r.conn.spoiled = r.conn.spoiled || r.conn.open == [kinds]bool{} || !r.conn.proven
	// On a connection that is still open it was the Hello that was refused, and that says for itself whether it has a place.
	asNewcomer := r.Hello.Place == nil || !r.conn.placed && r.conn.spoiled
	retry := &r.line.retries[r.kind]
	if r.line.parked = asNewcomer; !retry.idle {
		retry.at = now + min(comeBack, longestComeBack)
	}
	if r.line.parked && r.kind == ask {
		g.takeTurns(r.line, retry.at)
	}
}

// takeTurns has a newcomer come back to only one coordinator, since it is told when only if none has room. The rest are asked if that one gives no answer.
// A page keeps to the one that it is connected to. Any other party goes to the next, so that the load evens out.
func (g *Greeter) takeTurns(last *line, at time.Duration) {
	network, next := slices.Index(last.to.lines, last), g.rank(last.to.index)
	if !g.config.Page {
		next = (next + 1) % len(g.order)
	}
	for rank, c := range g.order {
		l := c.lines[network]
		if l.letIn {
			continue
		} else if l.parked, l.retries[ask].at = true, at; rank != next {
			l.retries[ask].at += busyPatience
		}
	}
	g.engaged = max(g.engaged, next+1)
}

// unpark ends a wait that was set for a newcomer, once the party has a place. It then goes before them.
func (t turn) unpark(l *line) {
	if l.parked && t.hello.Place != nil {
		l.parked, l.swamped, l.retries = false, false, [kinds]retry{}
	}
}

// waited is a Hello's WaitedMs. A page always says it, since its handshake cannot.
func (t turn) waited() uint32 {
	if t.hello.Place != nil || !t.turnedAway && !t.config.Page {
		return 0
	}
	return uint32(max((t.now - t.unansweredAt).Milliseconds(), 1))
}

// nextPageRetry is when a page may again ask a coordinator that has failed it. It cannot tell one that is down from one that has too much
// to do. So it asks them one at a time, ever more slowly, though it still reaches one of any majority within LongestRetry.
// A newcomer that one has turned away knows which it is, and waits as long as it could be told to.
func (g *Greeter) nextPageRetry(now time.Duration) time.Duration {
	gap := min(max((now-g.unansweredAt)/pageShare, firstRetry), LongestRetry/time.Duration((len(g.order)+1)/2))
	if g.turnedAway && !g.welcomed {
		gap = min(max(now-g.unansweredAt, busyPatience), longestComeBack) / 2
	}
	g.pageRetryAt = max(g.pageRetryAt, now) + gap - upTo(g.config.Rand, gap/4)
	return g.pageRetryAt
}
