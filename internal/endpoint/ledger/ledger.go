// Package ledger settles, between two parties, how many frames each captured and the other played.
//
// Each side repeats its whole state, a body.Tally, until the other is content.
// So it does not matter which copies are lost, or whether they travel by a
// media path or through a coordinator.
package ledger

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// An Account is one party's side of settling with one peer. The zero value is an open account.
type Account struct {
	Mine, Theirs body.Tally
	// Closed and TheyClosed say whose Captured is final.
	Closed, TheyClosed bool
	// ClosedAt is when we closed, and HeardAt when we first heard that they had.
	ClosedAt, HeardAt time.Duration
	// CutAt is when the peer had left, if we heard of that late, and cut is what we had captured by then.
	CutAt time.Duration
	cut   body.Counts
}

// Close fixes what we captured for the peer.
func (a *Account) Close(now time.Duration, captured body.Counts) {
	if !a.Closed {
		a.Closed, a.ClosedAt, a.Mine.Captured = true, now, captured
	}
}

// Cut takes the frames from after the peer had left out of the account.
func (a *Account) Cut(at time.Duration, captured body.Counts) { a.CutAt, a.cut = at, captured }

// Tally returns what to tell the peer.
func (a *Account) Tally() body.Tally {
	t := a.Mine
	if t.At = a.ClosedAt; a.CutAt != 0 {
		t.Captured = a.cut
	}
	return t
}

// Rule fixes our verdicts on the peer's frames.
func (a *Account) Rule(first, played, lost body.Counts) {
	a.Mine.Ruled, a.Mine.First, a.Mine.Played, a.Mine.Lost = true, first, played, lost
}

// Hear takes the peer's tally. What it has once fixed it cannot change, so order does not matter.
func (a *Account) Hear(now time.Duration, t body.Tally) {
	if !a.TheyClosed {
		a.TheyClosed, a.HeardAt, a.Theirs.Captured, a.Theirs.Unfiled = true, now, t.Captured, t.Unfiled
	}
	// A report has no room for a larger count where an int has 32 bits.
	if t.Ruled && !a.Theirs.Ruled && slices.Max(slices.Concat(t.First[:], t.Played[:], t.Lost[:])) <= math.MaxInt32 {
		a.Theirs.Ruled, a.Theirs.First, a.Theirs.Played, a.Theirs.Lost = true, t.First, t.Played, t.Lost
		a.Mine.Content = true
	}
	a.Theirs.Content = a.Theirs.Content || t.Content
}

// Settled reports whether both directions are final.
func (a *Account) Settled() bool { return a.Mine.Ruled && a.Theirs.Ruled }

// Sent returns the ledger of what we sent. Unless it is confirmed, it holds only our own count.
func (a *Account) Sent(us, them string, kind event.Kind) report.Ledger {
	for _, ours := range []body.Tally{a.Tally(), a.Mine} { // it may have ruled on what we said before a cut
		if l := entry(us, them, kind, ours, a.Theirs); l.Confirmed && !a.Theirs.Unfiled {
			return l
		}
	}
	return report.Ledger{From: us, To: them, Kind: kind.String(), Captured: int(a.Tally().Captured[kind])}
}

// Received returns the ledger of what we received. Unless it is confirmed, it holds only our own verdicts.
func (a *Account) Received(us, them string, kind event.Kind) report.Ledger {
	l := entry(them, us, kind, a.Theirs, a.Mine)
	if l.Confirmed = l.Confirmed && a.TheyClosed && !a.Theirs.Unfiled; !l.Confirmed {
		l.Captured = 0
	}
	return l
}

func entry(from, to string, kind event.Kind, sender, receiver body.Tally) report.Ledger {
	l := report.Ledger{
		From: from, To: to, Kind: kind.String(),
		First: int(receiver.First[kind]), Played: int(receiver.Played[kind]), Lost: int(receiver.Lost[kind]),
	}
	l.Captured = max(int(sender.Captured[kind])-l.First, 0)
	l.Confirmed = receiver.Ruled && l.Captured == l.Played+l.Lost
	return l
}
