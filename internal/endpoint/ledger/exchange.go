package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
)

const (
	// A goodbye is repeated until the other is content. The repeats slow down, since the first may only be waiting in a queue that the rest would feed.
	repeatEvery, RepeatAtLeast = 100 * time.Millisecond, time.Second
	// grace is how long after hearing that a peer has left we wait for frames that were captured before it did, and are written late.
	grace = 500 * time.Millisecond
	// noteAfter is how long a goodbye tries the media paths alone, before it goes by the coordinators too.
	noteAfter = 1500 * time.Millisecond
	// measureFor is how long a quicker round trip is hoped for, which would leave fewer frames in doubt.
	measureFor = 5 * time.Second
	// SettleFor outlasts any outage in the recorded traces several times over, and leaves time to submit the report.
	// It runs only while one of the two does not hear the other: behind a deep queue, packets keep coming but are many seconds old.
	// settleAtMost is for one account, and for a whole hang-up, whoever comes and goes in it.
	SettleFor, settleAtMost = 18 * time.Second, time.Minute
	// A peer that has been silent for Vanished, while we ran, is given only Linger more.
	Vanished = 5 * time.Minute
	// Linger is how long a settled party stays for a peer that may have missed its last word.
	Linger = 400 * time.Millisecond
)

// A Contact is how the endpoint stands with a stay. The zero value is for one that is in no slot, and is not waited for.
type Contact struct {
	// Awaited says that it has a slot, or should soon. Seated says that packets can be sent to it.
	Awaited, Seated bool
	HeardAt         time.Duration
	// Deaf says that it does not hear us, and Delivering that it is still taking our last messages.
	Deaf, Delivering bool
}

// An exchange is how far two stays have got with their goodbyes. We stop playing, say what we owed, rule on what we were owed, and close.
type exchange struct {
	mine, theirs body.Goodbye
	// offer is what we owe if the stay was there until we hung up. It knows that sooner than we can, which saves a trip.
	offer *body.Owed
	// heard says that a goodbye has come, the first at heardAt, and byNote that one came that way.
	heard, byNote   bool
	heardAt         time.Duration
	stopped, closed bool
	// since is when our wait began, not counting any time in which we did not run. It began with the time that was delayed for our last messages.
	since, delayed time.Duration
	// A goodbye last went in a packet at sentAt, and the next is due at dueAt. noted is how far the one in our note had got.
	sentAt, dueAt time.Duration
	noted         progress
	// asked says that a note has come which wants a fresh one to be timed by.
	asked bool
}

// progress is the part of a goodbye that its reader waits for.
type progress struct{ said, leaving, owed, verdicts, content bool }

func progressOf(g body.Goodbye) progress {
	return progress{true, g.Leaving, g.Owed != nil, g.Verdicts != nil, g.Content}
}

// Parting reports whether the stay has said goodbye. Like Stopped, it may be asked of a nil account.
func (a *Account) Parting() bool { return a != nil && a.heard }

// Stopped reports whether we have stopped playing the stay's frames, and are to send it no more.
func (a *Account) Stopped() bool { return a != nil && a.stopped }

// Closed reports whether the ledgers are written.
func (a *Account) Closed() bool { return a.closed }

// Hear takes a goodbye, from a packet or a note. What a stay has once fixed it cannot change, so order does not matter.
func (a *Account) Hear(now time.Duration, g body.Goodbye, inNote bool) {
	b, t, before := a.book, &a.theirs, progressOf(a.theirs)
	if g.Leaving {
		a.overlap.stayed(b.leaps, g.Left, true)
		t.Left = g.Left
	}
	a.Arrived(now, g.Sent, g.Leaving)
	for _, c := range g.Heard {
		if c.Sent.At <= now {
			a.overlap.went(b.leaps, c)
		}
	}
	if ours, known := b.TrueTime(now); known && g.Timed && a.overlap.roundTrip(b.leaps.read(now), g.Sent) > tolerance {
		a.compare(now, g, ours)
	}
	if g.Sent.At > t.Sent.At {
		unsettled := g.Owed == nil || a.mine.Owed == nil
		t.Sent, a.asked = g.Sent, a.asked || inNote && unsettled
	}
	if g.Offered && g.Owed != nil && a.overlap.theirClock(a.end(now))+frame.Deadline < g.Owed.Until {
		g.Owed = nil
	}
	t.Owed, t.Verdicts = cmp.Or(t.Owed, g.Owed), cmp.Or(t.Verdicts, g.Verdicts)
	t.Leaving, t.Content, t.Unfiled = t.Leaving || g.Leaving, t.Content || g.Content, t.Unfiled || g.Unfiled
	switch {
	case !a.heard:
		a.heard, a.heardAt, a.receiveOnly, a.dueAt = true, now, g.ReceiveOnly, now
	case progressOf(*t) != before:
		a.dueAt = now
	case !g.Content || g.Leaving && !b.hungUp:
		// One that leaves repeats itself until it hears that we are content. A copy comes by each path, and one answer serves them all.
		a.dueAt = min(a.dueAt, max(now, a.sentAt+repeatEvery))
	}
	a.byNote = a.byNote || inNote
	a.endScore(now)
}

// poll moves the exchange along, once either party has hung up, and returns when to do so again.
func (a *Account) poll(now time.Duration, c Contact) (next time.Duration) {
	b := a.book
	switch {
	case a.stopped:
	case !b.hungUp && now < a.heardAt+grace:
		return a.heardAt + grace
	case c.Delivering:
		a.delayed = now - b.left.At
		return now + repeatEvery
	default:
		a.stop(now)
	}
	before := progressOf(a.mine)
	a.mine.Leaving = b.hungUp
	if !a.mine.Unfiled {
		a.state(now)
	}
	switch {
	case a.overdue(now, c):
		a.Close(now)
	case a.mine.Unfiled, a.theirs.Unfiled, final(a.mine) && final(a.theirs):
		a.close(now)
	}
	if progressOf(a.mine) != before {
		a.dueAt = min(a.dueAt, now)
	}
	if !c.Seated || a.byNote || now-a.since > noteAfter {
		a.note()
	}
	if a.closed && a.theirs.Content {
		return never
	}
	return now + repeatEvery
}

// state adds to our goodbye what can now be said for good.
func (a *Account) state(now time.Duration) {
	if a.player == nil || !a.player.Awaits() {
		a.rule(now)
	}
	if a.mine.Owed == nil && a.knowsEnough(now) {
		a.mine.Owed = a.owed(now)
	}
	if a.offer == nil && a.mine.Owed == nil && a.book.hungUp {
		a.offer = a.owedIfItStayed(now)
	}
}

// final reports whether a goodbye has all that its writer will ever say of the ledgers.
func final(g body.Goodbye) bool { return g.Content || g.Owed != nil && g.Verdicts != nil }

func (a *Account) stop(now time.Duration) {
	a.stopped, a.since = true, now-a.delayed
	if a.player != nil {
		a.player.Stop(now)
	}
}

// knowsEnough reports whether more goodbyes would leave no fewer frames in doubt, or are not worth the wait.
func (a *Account) knowsEnough(now time.Duration) bool {
	joined, left := a.shared(now)
	switch {
	case !a.heard:
		return false
	case a.theirs.Content, a.theirs.Verdicts != nil, now > max(a.heardAt, a.since)+measureFor:
		return true
	}
	return joined.doubt()+left.doubt() == 0 || a.overlap.roundTrip(a.book.leaps.read(now), a.theirs.Sent) <= tolerance
}

// overdue reports whether the stay has had its chance to answer.
func (a *Account) overdue(now time.Duration, c Contact) bool {
	b, waited := a.book, now-a.since
	switch {
	case b.impatient, waited > settleAtMost, !c.Awaited && !a.heard:
		return true
	case !a.Answered():
		return now-b.left.At-b.slept > SettleFor
	case c.Seated && cmp.Or(b.left.At, now)-max(c.HeardAt, b.woke) > Vanished && !a.byNote:
		return waited > Linger
	}
	apart := now-max(c.HeardAt, a.heardAt) > SettleFor || c.Deaf
	return apart && waited > SettleFor
}

// Close writes the ledgers as they stand, and waits for nothing more.
func (a *Account) Close(now time.Duration) {
	a.close(now)
	a.theirs.Content = true
}

func (a *Account) close(now time.Duration) {
	if a.closed {
		return
	}
	if !a.stopped {
		a.stop(now)
	}
	if a.retire(now); a.mine.Unfiled {
		a.closed, a.mine.Content = true, true
		return
	}
	if a.rule(now); a.mine.Owed == nil {
		a.mine.Owed = a.owed(now)
	}
	a.closed, a.mine.Content = true, true
	b, r := a.book, a.entries(now, a.mine.Owed)
	for _, l := range r.Ledgers {
		b.Events(now, event.Ledger{Ledger: l})
	}
	b.enter(r)
}

// note keeps the goodbye in our note up to date.
func (a *Account) note() {
	p := progressOf(a.mine)
	needed := a.noted.said || a.byNote || !a.theirs.Content
	if needed && (p != a.noted || a.asked) {
		a.noted, a.asked = p, false
		a.book.edition++
	}
}

func (a *Account) goodbye(now time.Duration) body.Goodbye {
	b, g := a.book, a.mine
	g.For, g.Sent, g.Left, g.Heard, g.ReceiveOnly = a.Tag, b.leaps.read(now), b.left, slices.Clone(a.overlap.in), b.ReceiveOnly
	g.Offset, g.Timed = b.TrueTime(now)
	if g.Owed == nil && a.offer != nil {
		g.Owed, g.Offered = a.offer, true
	}
	return g
}

// Goodbye returns the one to send in a packet, if one is due, and when the next is.
func (a *Account) Goodbye(now time.Duration) (_ body.Goodbye, due bool, next time.Duration) {
	if !a.stopped {
		return body.Goodbye{}, false, never
	}
	if now < a.dueAt {
		return body.Goodbye{}, false, a.dueAt
	}
	a.sentAt, a.dueAt = now, now+min(max(repeatEvery, (now-a.since)/8), RepeatAtLeast)
	if a.closed && a.theirs.Content && !a.book.playedOut(now) {
		a.dueAt = never
	}
	return a.goodbye(now), true, a.dueAt
}
