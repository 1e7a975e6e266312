package endpoint

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/endpoint/receive"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// unmetAfter is longer than two parties take to meet, even over a satellite or where UDP is blocked.
	unmetAfter = 5 * time.Second
	// mostStrangers are remembered for the report.
	mostStrangers = 8
)

// A stranger is a stay that the coordinators have had in the call from one time until another, and that we have not met.
type stranger struct {
	account     *ledger.Account
	from, until time.Duration
	// met says that it has been met after all.
	met bool
}

// watchUnmet tells the application of each stranger that we have long failed to meet, and of what becomes of it.
func (e *Endpoint) watchUnmet(now time.Duration) {
	if e.ending.placed == 0 && e.Admitted() {
		e.ending.placed = max(now, 1)
	}
	for slot, a := range e.notes.accounts {
		from := e.notes.firstAt[slot]
		if e.ending.hungUp || now-from < unmetAfter || !e.strange(a) {
			continue
		}
		if !slices.Contains(e.unreached, a.Party) {
			e.unreached = append(e.unreached, a.Party)
			all := e.ending.strangers
			if len(all) >= mostStrangers {
				gone := slices.IndexFunc(all, func(s stranger) bool { return s.until != never })
				all = slices.Delete(all, max(gone, 0), gone+1)
			}
			e.ending.strangers = append(all, stranger{account: a, from: from, until: never})
			e.events(now, event.Reach{Party: a.Party, Unmet: true})
		}
	}
	for i := range e.ending.strangers {
		if s := &e.ending.strangers[i]; s.until == never && !e.strange(s.account) {
			s.until, s.met = now, e.met(s.account.Party)
			e.unreached = slices.DeleteFunc(e.unreached, func(name string) bool { return name == s.account.Party })
			e.events(now, event.Reach{Party: s.account.Party, Reachable: s.met, Unmet: !s.met, Left: !s.met})
		}
	}
}

// strange reports whether an account, which may be nil, is that of a stranger who is still there. The note of one that has left names no run.
func (e *Endpoint) strange(a *ledger.Account) bool {
	slot := slices.Index(e.notes.accounts[:], a)
	if a == nil || slot < 0 || e.notes.runs[slot] == 0 {
		return false
	}
	if a.Out || a.Parting() {
		return false
	}
	if p := e.peers[slot]; p != nil && p.run != nil && !p.account.Parting() { // a leaver is in its slot until the next there is met
		return false
	}
	if slices.ContainsFunc(e.former, func(was *peer) bool { return was.account == a }) {
		return false
	}
	return a.Party != e.c.Party && !e.met(a.Party)
}

func (e *Endpoint) met(name string) bool {
	return slices.ContainsFunc(e.peers[:], func(p *peer) bool { return p.present() && p.Party == name && p.run.proven })
}

// scoreStrangers adds a stream for each stranger of whom not even a note could be read, as when its Secret is another. Nothing shows that it sent anything.
func (e *Endpoint) scoreStrangers(streams []report.Stream, end time.Duration) []report.Stream {
	for _, s := range e.ending.strangers {
		if !s.met && !s.account.Parting() {
			score := receive.Unmet(s.account.Party, s.from, min(s.until, end))
			score.UnsureSeconds = score.BadSeconds
			streams = append(slices.Clip(streams), score)
		}
	}
	return streams
}

// othersMayWait reports whether what long kept us from a place may still be keeping others, who dialled as early.
func (e *Endpoint) othersMayWait(now time.Duration) bool {
	until := e.ending.placed + unmetAfter
	if e.notes.taken == 0 { // nobody else has got through yet, and may be backing off
		until += signalling.LongestRetry
	}
	return e.place.refused == "" && e.ending.placed > unmetAfter && now < until
}

// scoreWait is for a party that has nobody's stream. While it waited for a place, it could not know who else had dialled.
func (e *Endpoint) scoreWait(end time.Duration) []report.Stream {
	waited := min(cmp.Or(e.ending.placed, end), end)
	if turnedAway := !e.Admitted() && e.place.refused != ""; turnedAway || waited <= unmetAfter {
		return nil
	}
	score := receive.Unmet("", 0, waited)
	score.UnsureSeconds = score.BadSeconds
	return []report.Stream{score}
}
