// Package admission decides which request a busy coordinator works on next, and which it turns away.
//
// Go runs goroutines in the order that they became ready, so ten thousand handshakes would be seconds of work ahead of each
// heartbeat. Here they wait asleep, in one line for each rank, and only a few pass for each round of the scheduler's queue.
// Another coordinator's requests do not come here at all. See journal/overload.md.
package admission

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"
)

// A Rank says how much a request matters. The first matter most.
type Rank int

// The ranks. A handshake ranks below the request that follows it. In one line a herd's handshakes would push out each other's
// requests, and then have to be made again.
const (
	// Urgent is a removal, or a handshake that may be a coordinator's, a relay's or a backend's.
	Urgent Rank = iota
	// UnderWay is a Hello of a party that has a place, and Returning is its handshake.
	UnderWay
	Returning
	// Report is the filing or the reading of one call's, and Filing is the handshake of a party that has one.
	Report
	Filing
	// Unsorted is a page's handshake, which cannot say what it is for.
	Unsorted
	// Newcomer is a party that has no place yet.
	Newcomer
	// Listing is a page of many calls or reports.
	Listing
	// Ranks is how many there are.
	Ranks
)

func (r Rank) String() string {
	return [Ranks]string{"urgent", "under_way", "returning", "report", "filing", "unsorted", "newcomer", "listing"}[r]
}

const (
	// TurnsPerCore keeps the cores busy when there is nothing else to do, and
	// puts about 2 ms of work ahead of anything else that becomes ready to run.
	TurnsPerCore = 4
	// Patience is the longest that a request waits.
	Patience = 2 * time.Second
	// mostPassedOver is how many turns may go to higher ranks before a line has one. Ranks are only claimed, so none may shut out another.
	mostPassedOver = 15
	// With longLine waiting for each turn, which is about 30 ms of work, the queue is Busy for BusyFor.
	longLine = 32
	// With shortLine waiting for each turn, the cores have work enough until more has been let in.
	shortLine = 4
	// BusyFor also follows a refusal.
	BusyFor = 5 * time.Second
)

// A Request is what is known of one before any work is spent on it. All but From is its own word.
type Request struct {
	Rank Rank
	From netip.Addr
	// Waited is how long its client has been trying. If it is 0, it is taken to be that of the last to pass.
	Waited time.Duration
}

// A Refusal tells a client when to come back.
type Refusal struct{ ComeBack time.Duration }

func (Refusal) Error() string { return "this coordinator has too much to do" }

// Config describes a Queue.
type Config struct {
	// Turns is how many requests may pass in one round.
	Turns int
	// Round is called with a turn held, and returns once the work that was already let in has moved on. contended says that no turn is left.
	Round func(rank Rank, contended bool)
}

// A Queue is safe for concurrent use.
type Queue struct {
	config Config

	mu    sync.Mutex
	lines [Ranks]line
	// passing have a turn.
	passing int
	// busy is when the lines were last long, or refused anyone.
	busy time.Time
	// shed and spared are when Sheds last said yes, and no.
	shed, spared time.Time
}

// New returns an empty Queue.
func New(c Config) *Queue {
	q := &Queue{config: c}
	for rank := range Ranks {
		q.lines[rank] = newLine(rank, c)
	}
	return q
}

// Pass returns nil when it is a request's turn. Otherwise it returns a Refusal, or ctx's error if the client has gone.
func (q *Queue) Pass(ctx context.Context, r Request) error {
	w := q.join(r)
	if !w.decided() {
		patience := time.NewTimer(Patience)
		select {
		case <-w.done:
		case <-patience.C:
			q.leave(w, true)
		case <-ctx.Done():
			q.leave(w, false)
		}
		patience.Stop()
	}
	if w.passed {
		defer q.release()
	}
	if err := ctx.Err(); err != nil {
		return err
	} else if !w.passed {
		return Refusal{w.comeBack}
	}
	q.config.Round(r.Rank, w.contended)
	return ctx.Err()
}

func (q *Queue) join(r Request) *waiter {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, l := time.Now(), &q.lines[r.Rank]
	w := l.add(now, r)
	if q.deal(now); l.trim(now) || q.waiting() > longLine*q.config.Turns {
		q.busy = now
	}
	return w
}

func (q *Queue) waiting() (n int) {
	for rank := range q.lines {
		n += len(q.lines[rank].byTurn)
	}
	return n
}

// leave takes out one that is still waiting. One whose client has gone needs no time to come back.
func (q *Queue) leave(w *waiter, refused bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if now, l := time.Now(), &q.lines[w.Rank]; w.decided() {
		return
	} else if refused {
		l.refuse(now, w)
		q.busy = now
	} else {
		l.remove(w)
	}
}

func (q *Queue) release() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.passing--
	q.deal(time.Now())
}

// deal gives out the turns that are free.
func (q *Queue) deal(now time.Time) {
	for l := q.next(); l != nil; l = q.next() {
		q.passing++
		l.pass(now, q.passing >= q.config.Turns)
	}
}

// next returns the line whose turn it is, if any is. Urgent ones have as many turns again, so that they wait for no round but their own.
func (q *Queue) next() (chosen *line) {
	if urgent := &q.lines[Urgent]; q.passing >= q.config.Turns {
		starves := func(l line) bool { return l.passedOver >= mostPassedOver }
		if q.passing >= 2*q.config.Turns || len(urgent.byTurn) == 0 || slices.ContainsFunc(q.lines[:], starves) {
			return nil
		}
	}
	for rank := range q.lines {
		if l := &q.lines[rank]; len(l.byTurn) > 0 && (chosen == nil || l.passedOver >= mostPassedOver) {
			chosen = l
		}
	}
	for rank := range q.lines {
		if l := &q.lines[rank]; len(l.byTurn) > 0 && l != chosen {
			l.passedOver++
		}
	}
	return chosen
}

// Refuse is for a request that something else has no room for.
func (q *Queue) Refuse(rank Rank) Refusal {
	q.mu.Lock()
	defer q.mu.Unlock()
	return Refusal{q.lines[rank].book(time.Now(), false)}
}

// Sheds reports whether to drop a stranger's connection before it has joined a line. That begins once Unsorted or Newcomer has stood,
// and then keeps them short. Some pass however long they are, so that the newcomers who can say what they are do not shut out the rest.
func (q *Queue) Sheds() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now, pages, newcomers := time.Now(), &q.lines[Unsorted], &q.lines[Newcomer]
	overloaded := now.Sub(q.shed) < Patience || pages.stands(now) || newcomers.stands(now)
	short := len(pages.byTurn)+len(newcomers.byTurn) <= shortLine*q.config.Turns
	owed := now.Sub(q.spared).Seconds()*newcomers.rate(now) >= 2
	if !overloaded || short || owed {
		q.spared = now
		return false
	}
	q.shed, q.busy = now, now
	pages.count(now, false)
	return true
}

// Busy reports whether the lines have lately been long.
func (q *Queue) Busy() bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.busy) < BusyFor
}

// A Status is one line's.
type Status struct {
	Waiting int
	// Refused counts all that it has turned away, and Refusing is for how long it has now done so with no pause.
	Refused  uint64
	Refusing time.Duration
	// Overrun is Refusing without those whose address had its share of the line, so that no one address can cause it.
	Overrun time.Duration
}

// Status returns that of a rank.
func (q *Queue) Status(rank Rank) Status {
	q.mu.Lock()
	defer q.mu.Unlock()
	l := &q.lines[rank]
	return Status{Waiting: len(l.byTurn), Refused: l.refused, Refusing: l.refusing.length(), Overrun: l.overrun.length()}
}
