package peers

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

// WatchUnmet tells the application of each stranger that we have long failed to meet, and of what becomes of it.
func (m *Members) WatchUnmet(now time.Duration) {
	if m.placed == 0 && m.Admitted() {
		m.placed = max(now, 1)
	}
	for slot, a := range m.notes.accounts {
		from := m.notes.firstAt[slot]
		if now-from < unmetAfter || !m.strange(a) || m.owner.Progress().HungUp {
			continue
		}
		if !slices.Contains(m.unreached, a.Party) {
			m.unreached = append(m.unreached, a.Party)
			all := m.strangers
			if len(all) >= mostStrangers {
				gone := slices.IndexFunc(all, func(s stranger) bool { return s.until != never })
				all = slices.Delete(all, max(gone, 0), gone+1)
			}
			m.strangers = append(all, stranger{account: a, from: from, until: never})
			m.events(now, event.Reach{Party: a.Party, Unmet: true})
		}
	}
	for i := range m.strangers {
		if s := &m.strangers[i]; s.until == never && !m.strange(s.account) {
			s.until, s.met = now, m.met(s.account.Party)
			m.unreached = slices.DeleteFunc(m.unreached, func(name string) bool { return name == s.account.Party })
			m.events(now, event.Reach{Party: s.account.Party, Reachable: s.met, Unmet: !s.met, Left: !s.met})
		}
	}
}

// strange reports whether an account, which may be nil, is that of a stranger who is still there. The note of one that has left names no run.
func (m *Members) strange(a *ledger.Account) bool {
	if a == nil {
		return false
	}
	slot := slices.Index(m.notes.accounts[:], a)
	if slot < 0 || m.notes.runs[slot] == 0 {
		return false
	}
	if a.Out || a.Parting() {
		return false
	}
	if p := m.Slots[slot]; p != nil && p.Run != nil && !p.Account.Parting() { // a leaver is in its slot until the next there is met
		return false
	}
	if slices.ContainsFunc(m.Former, func(was *Peer) bool { return was.Account == a }) {
		return false
	}
	return a.Party != m.c.Party && !m.met(a.Party)
}

func (m *Members) met(name string) bool {
	return slices.ContainsFunc(m.Slots[:], func(p *Peer) bool { return p.Present() && p.Party == name && p.Run.Proven })
}

// ScoreStrangers adds a stream for each stranger of whom not even a note could be read, as when its Secret is another. Nothing shows that it sent anything.
func (m *Members) ScoreStrangers(streams []report.Stream, end time.Duration) []report.Stream {
	for _, s := range m.strangers {
		if !s.met && !s.account.Parting() {
			score := receive.Unmet(s.account.Party, s.from, min(s.until, end))
			score.UnsureSeconds = score.BadSeconds
			streams = append(slices.Clip(streams), score)
		}
	}
	return streams
}

// OthersMayWait reports whether what long kept us from a place may still be keeping others, who dialled as early.
func (m *Members) OthersMayWait(now time.Duration) bool {
	until := m.placed + unmetAfter
	if m.notes.taken == 0 { // nobody else has got through yet, and may be backing off
		until += signalling.LongestRetry
	}
	return m.place.refused == "" && m.placed > unmetAfter && now < until
}

// ScoreWait is for a party that has nobody's stream. While it waited for a place, it could not know who else had dialled.
func (m *Members) ScoreWait(end time.Duration) []report.Stream {
	waited := min(cmp.Or(m.placed, end), end)
	if turnedAway := !m.Admitted() && m.place.refused != ""; turnedAway || waited <= unmetAfter {
		return nil
	}
	score := receive.Unmet("", 0, waited)
	score.UnsureSeconds = score.BadSeconds
	return []report.Stream{score}
}

// Unreached reports whether the application has been told that a party cannot be met.
func (m *Members) Unreached(party string) bool { return slices.Contains(m.unreached, party) }
