// Package ledger counts, for each stay that a party shared its call with, the frames that were played and lost each way.
//
// Nothing is negotiated. Each end states what it knows, and [report.Settle] makes a ledger of the two statements, at either end or in the store.
// A receiver knows its verdicts. A sender knows when it captured each frame (history.go), and bounds on when the receiver
// joined and left (overlap.go), and so which frames were surely owed and which may have been (owed.go).
// Both go in a goodbye, which is repeated by packets and notes until the other is content (exchange.go).
package ledger

import (
	"encoding/json"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// mostOpen accounts wait for stays that may come back. One that does so later has two ledgers of each stream, which the store leaves waiting.
	// mostClosed are remembered, so that a late packet or note opens no second one.
	mostOpen, mostClosed = 256, 64
	// mostNoted is twice the other parties of a call.
	mostNoted = 6
	// partSize, in bytes, is about 40 meetings. It leaves as much again for a draft's open accounts, and for moves.
	partSize = report.MaxSize / 3
)

// Config is what a Book needs.
type Config struct {
	Party       string
	Tag         uint32
	ReceiveOnly bool
	Events      event.Sink
	// TrueTime says how far true time is ahead of our clock, if that is known.
	TrueTime func(now time.Duration) (clock.Offset, bool)
	// Part, if set, takes each part of a long report as it fills.
	Part func(report.Report)
	// Contact says how the endpoint stands with an account's stay.
	Contact func(now time.Duration, a *Account) Contact
}

// A Book holds one stay's accounts. Times count from when it dialled. It is not safe for concurrent use.
type Book struct {
	Config
	leaps   leaps
	history History
	// Of all that were captured, some may be from long before we dialled until then, as after a restart. Those are owed to nobody.
	captured, beforeDialling body.Counts
	names                    body.Names
	accounts                 []*Account // the oldest first
	stays                    map[string]int

	// listed is our time awake when we last knew of every stay in the call. Once we have missed one, it stays so.
	listed             time.Duration
	everListed, missed bool

	left                     body.Reading
	hungUp, impatient, filed bool
	// We last ran again at woke, and have not run for slept since hanging up.
	woke, slept time.Duration
	// edition counts the changes to what our note should say.
	edition uint32

	// page has what is in no part yet, and size its bytes.
	page report.Report
	size int
}

// New returns an empty book.
func New(c Config) *Book { return &Book{Config: c, stays: map[string]int{}} }

// Publish names one of our streams.
func (b *Book) Publish(s event.Stream, name string) { b.names[s] = name }

// Capture counts a stream's next frame.
func (b *Book) Capture(s event.Stream, at time.Duration) {
	stale := b.beforeDialling[s] > 0 || at < -atOnce
	if at < 0 && stale && b.beforeDialling[s] == b.captured[s] {
		b.beforeDialling[s]++
	}
	b.history.Note(s, b.leaps.awake(max(at, 0)).most, b.captured[s])
	b.captured[s]++
}

// Expired counts the frames that are too old to play. A newcomer's verdicts start after them.
func (b *Book) Expired(now time.Duration) body.Counts {
	return b.countBy(b.leaps.awake(now-frame.Deadline).least-rounding, b.captured, b.history.Before)
}

// countBy counts, of all the frames, those that were captured by a time awake, or are owed to nobody.
func (b *Book) countBy(t time.Duration, all body.Counts, by func(time.Duration, body.Counts) body.Counts) (n body.Counts) {
	if t > 0 {
		n = by(t, all)
	}
	for s := range n {
		n[s] = max(n[s], b.beforeDialling[s])
	}
	return n
}

// Leap says that our clock has gone from one time to another, by a sleep or by a step.
func (b *Book) Leap(from, to time.Duration) { b.leaps.add(from, to) }

// Read returns our clock's reading.
func (b *Book) Read(now time.Duration) body.Reading { return b.leaps.read(now) }

// Excuse keeps a time in which we did not run out of every wait, since nobody has had any of it to answer in.
func (b *Book) Excuse(from, to time.Duration) {
	if b.woke = to; b.hungUp {
		b.slept += to - max(from, b.left.At)
	}
	for _, a := range b.accounts {
		a.since += to - from
	}
}

// Open returns a stay's account, now that a coordinator or a packet says that it is in the call.
func (b *Book) Open(now time.Duration, who Who) *Account {
	a := b.Find(who)
	if a == nil {
		a = &Account{Who: who, book: b, overlap: newOverlap(), listedAfter: b.listed}
		a.mine.Unfiled = b.filed
		a.Arrived(now, body.Reading{}, false) // it has dialled
		b.accounts = append(b.accounts, a)
	}
	a.replaced = false
	return a
}

// Find returns a stay's account, or nil.
func (b *Book) Find(who Who) *Account {
	if i := slices.IndexFunc(b.accounts, func(a *Account) bool { return a.Who == who }); i >= 0 {
		return b.accounts[i]
	}
	return nil
}

// Forget drops the account of a stay that turns out never to have been in our call. It may be nil.
func (b *Book) Forget(a *Account) {
	b.accounts = slices.DeleteFunc(b.accounts, func(o *Account) bool { return o == a && !a.Answered() && !a.closed })
}

// Name records another stay, which should file a report.
func (b *Book) Name(stay string) {
	tag, had := report.TagOf(stay), len(b.page.Others)
	if tag != b.Tag {
		b.page.Name(stay)
	}
	known := slices.ContainsFunc(b.accounts, func(a *Account) bool { return a.Tag == tag })
	// If it is news that has no account, it may have come and gone between two lists.
	news := !known && len(b.page.Others) > had
	b.missed = b.missed || b.everListed && news
}

// Listed says that a coordinator has named all who were in the call at a time.
func (b *Book) Listed(at time.Duration) {
	if b.everListed = true; !b.missed {
		b.listed = max(b.listed, b.leaps.awake(at).least)
	}
}

func (b *Book) nextIndex(party string) int {
	b.stays[party]++
	return b.stays[party] - 1
}

// Hangup ends capture.
func (b *Book) Hangup(now time.Duration) { b.hungUp, b.left = true, b.leaps.read(now) }

// GiveUp follows Hangup, and has every account closed as it stands.
func (b *Book) GiveUp() { b.impatient = true }

// Impatient reports whether the hang-up waits for nobody any more.
func (b *Book) Impatient() bool { return b.impatient }

func (b *Book) playedOut(now time.Duration) bool {
	return b.hungUp && now >= b.left.At+frame.Deadline || b.impatient
}

// Poll moves each account along. It reports whether we have hung up and played out, and returns when to poll again.
func (b *Book) Poll(now time.Duration) (playedOut bool, next time.Duration) {
	if b.hungUp && now-b.left.At-b.slept >= settleAtMost {
		b.impatient = true
	}
	if playedOut, next = b.playedOut(now), never; b.hungUp && !playedOut {
		next = b.left.At + frame.Deadline
	}
	open := 0
	for _, a := range b.accounts {
		if playedOut || a.heard {
			next = min(next, a.poll(now, b.Contact(now, a)))
		}
		if !a.closed {
			open++
		}
	}
	if open > mostOpen {
		if i := slices.IndexFunc(b.accounts, func(a *Account) bool { return !a.closed && !b.Contact(now, a).Awaited }); i >= 0 {
			b.accounts[i].Close(now)
			b.accounts = slices.Delete(b.accounts, i, i+1)
			open--
		}
	}
	if len(b.accounts)-open > mostClosed {
		if i := slices.IndexFunc(b.accounts, func(a *Account) bool { return a.closed && !b.Contact(now, a).Seated }); i >= 0 {
			b.accounts = slices.Delete(b.accounts, i, i+1)
		}
	}
	return playedOut, next
}

// Edition changes whenever our note should be written again. It is 0 until there is anything to write.
func (b *Book) Edition() uint32 { return b.edition }

// Note returns the goodbyes that are to go by way of the coordinators, encoded.
func (b *Book) Note(now time.Duration) []byte {
	var all []body.Goodbye
	var holders []uint64
	for _, a := range slices.Backward(b.accounts) {
		if a.noted.said && len(all) < mostNoted {
			all, holders = append(all, a.goodbye(now)), append(holders, uint64(a.Holder))
		}
	}
	return body.AppendNote(nil, all, holders)
}

// Closed reports whether every account is.
func (b *Book) Closed() bool {
	return !slices.ContainsFunc(b.accounts, func(a *Account) bool { return !a.closed })
}

// Needed reports whether a stay that we have heard from may still lack our last word.
func (b *Book) Needed(now time.Duration) bool {
	return slices.ContainsFunc(b.accounts, func(a *Account) bool {
		return a.Answered() && !a.theirs.Content && b.Contact(now, a).Awaited
	})
}

// enter adds a closed account to the report, and begins a new part if this one is full.
func (b *Book) enter(entries report.Report) {
	if b.size > partSize && b.Part != nil {
		part := b.page
		part.Part, part.Parts = part.Parts+1, 0
		b.page, b.size = report.Report{Parts: part.Part}, 0
		b.Part(part)
	}
	b.size += add(&b.page, entries)
}

// add returns how many bytes it added.
func add(r *report.Report, entries report.Report) int {
	r.Ledgers = append(slices.Clip(r.Ledgers), entries.Ledgers...)
	r.Unmet = append(slices.Clip(r.Unmet), entries.Unmet...)
	r.Streams = append(slices.Clip(r.Streams), entries.Streams...)
	encoded, _ := json.Marshal([]any{entries.Ledgers, entries.Unmet, entries.Streams})
	return len(encoded)
}

// File returns the last part of the report, once the book is Closed. No later account has ledgers.
func (b *Book) File(now time.Duration) report.Report {
	b.filed = true
	return b.Draft(now)
}

// Draft returns the last part as it stands. It has no ledger of a stay that may still be playing: the counts would be out of date, and so contradict that one's.
func (b *Book) Draft(now time.Duration) report.Report {
	r, size := b.page, b.size
	for _, a := range b.accounts {
		switch {
		case a.closed || a.mine.Unfiled:
		case size > 2*partSize:
			r.Unfinished = true
		case a.replaced || !a.Answered():
			size += add(&r, a.entries(now, a.owed(now)))
		case a.player != nil && !a.receiveOnly:
			r.Unfinished = true
			size += add(&r, report.Report{Streams: append([]report.Stream{a.player.Summary()}, a.player.TrackSummaries()...)})
		default:
			r.Unfinished = true
		}
	}
	if b.hungUp && b.listed >= b.left.Awake() {
		return r
	}
	first := b.history.Before(b.listed-listLag, b.captured)
	for s := range event.Streams {
		if first[s] < b.captured[s] {
			unknown := report.Ledger{From: b.Party, Kind: s.Kind().String(), Track: b.names[s], First: int(first[s]), Unheard: int(b.captured[s] - first[s])}
			add(&r, report.Report{Unmet: []report.Ledger{unknown}})
		}
	}
	return r
}
