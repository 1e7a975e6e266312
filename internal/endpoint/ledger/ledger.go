// Package ledger settles, between two parties, how many frames each captured and the other played.
//
// Each side repeats its whole state, a body.Tally, until the other is content.
// So it does not matter which copies are lost, or whether they travel by a
// media path or through a coordinator.
//
// An account ends where the first of the two hung up. That is one moment, which
// each states once, so it does not matter either when the other hears of it.
package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
)

// mostInDoubt frames may be from after the peer hung up: the sound of the 400 ms for which it plays on.
const mostInDoubt = 20

// An Account is one party's side of settling with one peer. The zero value is an open account.
type Account struct {
	Mine, Theirs body.Tally
	// Closed and TheyClosed say whose Captured is final.
	Closed, TheyClosed bool
	// ClosedAt is when we closed, and HeardAt when we first heard that they had.
	ClosedAt, HeardAt time.Duration
	// LeftAt is the latest that the peer can have hung up, by our clock, or 0 if it is not known to have. NotBefore is the earliest.
	LeftAt, NotBefore time.Duration
	// all is what we had captured when we closed.
	all body.Counts
}

// Close fixes what we captured for the peer.
func (a *Account) Close(now time.Duration, captured body.Counts) {
	if !a.Closed {
		a.Closed, a.ClosedAt, a.Mine.Captured, a.all = true, now, captured, captured
	}
}

// Cut takes out of a closed account the frames from after the peer hung up, except those that it has played or passed over.
func (a *Account) Cut(captured *History) {
	if !a.Closed || a.LeftAt == 0 || a.Mine.Informed {
		return
	}
	a.Mine.Informed, a.Mine.Captured = true, a.owed(captured, a.LeftAt)
	for kind, least := range a.owed(captured, min(a.NotBefore, a.LeftAt)) {
		a.Mine.Unsure = a.Mine.Unsure || a.Mine.Captured[kind] > least+mostInDoubt
	}
}

// owed is for a peer that hung up at the given time. If we had too before it stopped playing, the two left together and all are owed.
func (a *Account) owed(captured *History, left time.Duration) body.Counts {
	if a.Mine.Leaving && a.Mine.At <= left+frame.Deadline {
		return a.all
	}
	owed, t := captured.By(left, a.all), a.Theirs
	for kind, n := range owed {
		if ruled := t.Played[kind] + t.Lost[kind]; ruled > 0 { // or First may yet move back
			owed[kind] = min(max(n, t.First[kind]+ruled), a.all[kind])
		}
	}
	return owed
}

// Rule fixes our verdicts on the peer's frames.
func (a *Account) Rule(first, played, lost body.Counts) {
	a.Mine.Ruled, a.Mine.First, a.Mine.Played, a.Mine.Lost = true, first, played, lost
}

// Hear takes the peer's tally. What it has once fixed it cannot change, so order does not matter.
func (a *Account) Hear(now time.Duration, t body.Tally) {
	if !a.TheyClosed {
		a.TheyClosed, a.HeardAt, a.Theirs.Captured, a.Theirs.Unfiled, a.Theirs.At = true, now, t.Captured, t.Unfiled, t.At
	}
	if t.Informed && !a.Theirs.Informed && !a.Mine.Ruled {
		a.Theirs.Informed, a.Theirs.Unsure, a.Theirs.Captured = true, t.Unsure, t.Captured
	}
	// A report has no room for a larger count where an int has 32 bits.
	if !a.Theirs.Ruled && slices.Max(slices.Concat(t.First[:], t.Played[:], t.Lost[:])) <= math.MaxInt32 {
		a.Theirs.Ruled, a.Theirs.First, a.Theirs.Played, a.Theirs.Lost = t.Ruled, t.First, t.Played, t.Lost
		a.Mine.Content, a.Theirs.Unplaced = t.Ruled, t.Unplaced
	}
	a.Theirs.Content = a.Theirs.Content || t.Content
}

// Settled reports whether both directions are final.
func (a *Account) Settled() bool { return a.Mine.Ruled && a.Theirs.Ruled }

// Sent returns the ledger of what we sent. Unless it is confirmed, it holds only our own count.
func (a *Account) Sent(us, them string, kind event.Kind) report.Ledger {
	for _, ours := range []body.Tally{a.Mine, {Captured: a.all}} { // it may have ruled on what we said before a cut
		if l := entry(us, them, kind, ours, a.Theirs); l.Confirmed && !a.Theirs.Unfiled {
			return l
		}
	}
	// A count that ends before the peer's verdicts start would seem to contradict them.
	captured := max(a.Mine.Captured[kind], min(a.Theirs.First[kind], a.all[kind]))
	return report.Ledger{From: us, To: them, Kind: kind.String(), Captured: int(captured)}
}

// Received returns the ledger of what we received. Unless it is confirmed, it holds only our own verdicts.
func (a *Account) Received(us, them string, kind event.Kind) report.Ledger {
	l := entry(them, us, kind, a.Theirs, a.Mine)
	if l.Confirmed = l.Confirmed && a.TheyClosed && !a.Theirs.Unfiled; !l.Confirmed {
		l.Captured, l.Unplaced = 0, a.Mine.Unplaced
	}
	return l
}

func entry(from, to string, kind event.Kind, sender, receiver body.Tally) report.Ledger {
	l := report.Ledger{
		From: from, To: to, Kind: kind.String(),
		First: int(receiver.First[kind]), Played: int(receiver.Played[kind]), Lost: int(receiver.Lost[kind]),
	}
	l.Captured = max(int(sender.Captured[kind])-l.First, 0)
	l.Confirmed = receiver.Ruled && !receiver.Unplaced && l.Captured == l.Played+l.Lost
	return l
}
