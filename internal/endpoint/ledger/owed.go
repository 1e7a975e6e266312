package ledger

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// tolerance is the doubt about an edge that counts as lost, and not as unheard: a round trip of notes between two satellite links.
	// A ledger may reach that far beyond the time that it is for, and never falls short.
	tolerance = 1500 * time.Millisecond
	// Two who dial within atOnce of each other answer for all of each other's frames.
	atOnce = time.Second
	// listLag is how long a coordinator may take to hear of a place that another gave.
	listLag = time.Second
)

// end is when our side of the account ends: as a namesake took the other's place, as we hung up, or now.
func (a *Account) end(now time.Duration) body.Reading {
	switch b := a.book; {
	case a.replaced:
		return a.replacedAt
	case b.hungUp:
		return b.left
	}
	return a.book.leaps.read(now)
}

// together returns the time after which a stay that left was still playing as we hung up, and so is owed all our frames.
func (a *Account) together(now time.Duration) time.Duration {
	if !a.book.hungUp {
		return never
	}
	return max(a.book.leaps.awake(a.end(now).At-frame.Deadline).most+2*rounding, 0)
}

// shared returns when the other stay joined and left, within our own, and with any small doubt taken as time that was shared.
func (a *Account) shared(now time.Duration) (joined, left bounds) {
	last := a.end(now).Awake() + rounding
	joined, left = a.overlap.joined, a.overlap.left.within(last)
	if !a.Answered() {
		joined.least = a.listedAfter - listLag
		return joined.within(last), left
	}
	if joined = joined.within(last); joined.most <= min(atOnce, last-rounding) {
		joined = bounds{}
	} else if joined.doubt() <= tolerance {
		joined.most = joined.least
	}
	if left.doubt() <= tolerance {
		if left.most > a.together(now) {
			left.most = last
		}
		left.least = left.most
	}
	return joined, left
}

// owed turns the time that was shared into frames.
func (a *Account) owed(now time.Duration) *body.Owed {
	b, end := a.book, a.end(now)
	all := b.captured
	if a.replaced {
		all = b.history.By(end.Awake(), all)
	}
	count := func(t time.Duration, by func(time.Duration, body.Counts) body.Counts) body.Counts {
		if t > end.Awake() {
			return all
		}
		return b.countBy(t, all, by)
	}
	joined, left := a.shared(now)
	o := &body.Owed{MayFirst: count(joined.least, b.history.Before), MayEnd: count(left.most, b.history.By), Total: b.captured, Names: b.names}
	if o.First = o.MayFirst; joined.doubt() > 0 {
		o.First = count(joined.most, b.history.By)
	}
	if a.offer != nil { // the stay may have ruled from there
		o.MayFirst, o.First = a.offer.First, a.offer.First
	}
	if o.End = o.MayEnd; left.doubt() > 0 {
		o.End = count(left.least, b.history.Before)
	}
	for s, last := range o.MayEnd {
		o.MayFirst[s], o.First[s] = min(o.MayFirst[s], last), min(o.First[s], last)
		o.End[s] = max(o.End[s], o.First[s])
	}
	if a.met && !a.heard && o.End != o.MayEnd {
		o.Until = end.At
	}
	return o
}

// owedIfItStayed returns nil while the start is in doubt.
func (a *Account) owedIfItStayed(now time.Duration) *body.Owed {
	if joined, _ := a.shared(now); !a.met || a.replaced || joined.doubt() > 0 {
		return nil
	}
	first, all := a.owed(now).First, a.book.captured
	return &body.Owed{MayFirst: first, First: first, End: all, MayEnd: all, Total: all, Until: a.book.left.At, Names: a.book.names}
}

// sent is one stream's part of what a sender knows, as a report has it.
func sent(name report.Ledger, s event.Stream, o *body.Owed) report.Ledger {
	name.First, name.Captured, name.Total = int(o.First[s]), int(o.End[s]-o.First[s]), int(o.Total[s])
	name.UnheardBefore, name.UntilMs = int(o.First[s]-o.MayFirst[s]), o.Until.Milliseconds()
	name.Unheard = name.UnheardBefore + int(o.MayEnd[s]-o.End[s])
	return name
}

// received is one stream's part of what a receiver knows.
func received(name report.Ledger, s event.Stream, v *body.Verdicts) report.Ledger {
	name.First, name.Played, name.Lost = int(v.First[s]), int(v.Played[s]), int(v.Lost[s])
	name.PlayedAssumed = int(min(v.Assumed[s], v.Played[s]))
	return name
}
