package roster

import (
	"math/bits"
	"slices"
	"time"
)

// A new history begins from the best disk that answers, and cannot tell what the others had. So it begins with a gap:
// the time for which it may lack entries. That is settled once the store has opened, and every coordinator
// has handed in what its disk had, or has had time to. A gap that remains is told to the backend, and kept.

// A Gap is a span of dates. From is 0 if there is no telling when it began.
type Gap struct {
	From  time.Duration `json:"from"`
	Until time.Duration `json:"until"`
}

// mostGaps are kept apart. Older ones are merged.
const mostGaps = 16

// mostUnsettled histories that no majority has yet vouched for can be accounted for. After more, the gap remains.
const mostUnsettled = 32

// Missing is a gap that has yet to be settled. journal/bugs/foundings-in-a-row.md proves when it may close.
type Missing struct {
	Gap
	// Earlier is the last settled history that this one descends from, or with no From the first of them all. If it is 0, the gap cannot close.
	Earlier time.Duration
	// Last is the date of the founder's last entry.
	Last time.Duration
	// End is the last entry of Earlier that the founder had, if that is known.
	End Point
	// Ends are the same of the last few histories, newest first.
	Ends [8]historyEnd
	// Heard has a bit for each coordinator that has handed in its disk's events, and Held for each whose disk had Earlier.
	Heard, Held uint8
	// Between are the histories from Earlier to this one, but for those that were still Idle or that most have vouched for. The rest of it is zero.
	Between [mostUnsettled]ancestor
	// Whole is a history that one disk had all of, and has handed in.
	Whole time.Duration
	// Idle is set until this history's first entry. Until then, it may be that only its founder has it.
	Idle bool
}

type historyEnd struct {
	History time.Duration
	End     Point
}

// An ancestor is a history that was never settled. Held has a bit for each coordinator that has handed in what it had of it.
type ancestor struct {
	History time.Duration
	Held    uint8
}

// after returns what is missing once the history that m is of has been left unsettled.
// What was handed in is part of the state, so it still counts. Every coordinator must be heard again.
func (m Missing) after(history, until time.Duration) Missing {
	m.Until, m.Heard = until, 0
	if m.Idle {
		return m
	}
	if m.Earlier == 0 && m.From == 0 {
		m.Earlier = history
	} else if free := slices.Index(m.Between[:], ancestor{}); free >= 0 {
		m.Between[free].History = history
	} else {
		m.Earlier, m.Held = 0, 0
	}
	m.Idle = true
	return m
}

// Handed says that a coordinator has given a History all the events of the one that its disk Held, and of those that it had Before, oldest first.
type Handed struct {
	By      int             `json:"by"`
	History time.Duration   `json:"history"`
	Held    time.Duration   `json:"held"`
	Before  []time.Duration `json:"before,omitempty"`
	// More says that it had entries which the founder may have lacked. Their events may have been sent, and dropped.
	More bool `json:"more,omitempty"`
	// Left is in place of More, if it can tell which entries those were. It has the numbers of the stays that they ended.
	Left []uint64 `json:"left,omitempty"`
	// Whole, unless it is 0, is one of those histories, of which its disk had every entry.
	Whole time.Duration `json:"whole,omitempty"`
	// Of is how many coordinators there are, unless it is 0.
	Of int `json:"of,omitempty"`
}

func (h Handed) covers(history time.Duration) bool {
	return history != 0 && (h.Held == history || slices.Contains(h.Before, history))
}

// Settled ends a History's Missing. Gaps are all that the store knows of, and First says that it knew no earlier roster.
type Settled struct {
	History time.Duration `json:"history"`
	Gaps    []Gap         `json:"gaps,omitempty"`
	// Lost is this history's own gap, if it remains. Events that were waiting for the backend may be as old as Unsent.
	Unsent time.Duration `json:"unsent,omitempty"`
	Lost   *Gap          `json:"lost,omitempty"`
	First  bool          `json:"first,omitempty"`
}

// Found begins a new history from this state, which may lack any number of entries.
func (s *State) Found(date time.Duration) { s.FoundAfter(date, Gap{s.date, date}, 0) }

// FoundAfter is Found, given the last entry that is known to have been committed and the latest that the date may be.
// The state lacks no entry that was proposed less than steady ago.
func (s *State) FoundAfter(date time.Duration, g Gap, steady time.Duration) {
	m := Missing{Gap: g, Earlier: s.Founded, End: s.at, Idle: true}
	if s.Unsettled() {
		m = s.Missing.after(s.Founded, g.Until)
	} else if g.From > g.Until { // a date was wrong
		m.From = min(s.Founded, g.Until)
	}
	copy(m.Ends[1:], m.Ends[:])
	m.Ends[0], m.Last, s.at = historyEnd{s.Founded, s.at}, s.date, Point{}
	s.Founded, s.Missing, s.Refounded = max(date, s.Founded+1), m, true
	ahead := max(s.Founded-max(date, g.Until), 0) // as it stays, once a wrong clock has founded a history
	s.DoubtUntil, s.Unseeded, s.Steady = s.Sweeps+doubtSweeps, true, steady+ahead
	s.outbox.doubtAfter(g.From, g.Until)
}

// mayHaveLeft reports whether a member's leave may be among the entries that some founder lacked.
func (s *State) mayHaveLeft(m *Member) bool { return m.Joined <= max(s.Missing.Until, s.Lacked) }

// CompleteSince returns the date since which the roster has had every join. A founding whose gap has closed lost none.
func (s *State) CompleteSince() time.Duration {
	if s.Unsettled() || !s.Refounded {
		return s.Founded
	}
	return s.Lacked
}

// Unsettled reports whether this history has yet to learn what it lacks.
func (s *State) Unsettled() bool { return s.Missing != Missing{} }

// MayLackParties reports whether an earlier history may have given places that this one has yet to be shown.
func (s *State) MayLackParties() bool { return s.Refounded && s.Recovering() }

// Gaps returns those that remained, oldest first. They must not be changed.
func (s *State) Gaps() []Gap { return s.Kept }

// InGap reports whether an entry of some date may have been lost.
func (s *State) InGap(date time.Duration) bool {
	has := func(g Gap) bool { return g.From <= date && date <= g.Until }
	return has(s.Missing.Gap) || slices.ContainsFunc(s.Kept, has)
}

// MayLackEntriesOf reports whether a state that this one replaces went on into the gap, and not just as the founder's did.
func (s *State) MayLackEntriesOf(old *State) bool {
	return old.date > s.Missing.From && old.date != s.Missing.Last
}

// AllHeard reports whether every one of some coordinators has handed in its disk's events.
func (m Missing) AllHeard(coordinators int) bool { return bits.OnesCount8(m.Heard) >= coordinators }

// Closed reports whether most of them also had the earlier history, and most had each one since. If those disks were sound, each entry that was committed was on one.
// After a change of size, the one disk that was kept stands for all.
func (m Missing) Closed(coordinators int) bool {
	lacking := func(a ancestor) bool { return a.History != 0 && !mostOf(coordinators, a.Held) }
	kept := m.Whole != 0 && (m.Earlier == m.Whole || m.Earlier == 0)
	held := kept || mostOf(coordinators, m.Held)
	return m.AllHeard(coordinators) && held && !slices.ContainsFunc(m.Between[:], lacking)
}

func mostOf(coordinators int, some uint8) bool {
	return bits.OnesCount8(some&(1<<uint(coordinators)-1)) > coordinators/2
}

func (s *State) hand(h Handed) {
	if m := &s.Missing; s.Unsettled() && h.History == s.Founded {
		if s.doubt(h.Left); h.More {
			s.Lacked = max(s.Lacked, m.Until)
		}
		if h.covers(h.Whole) && !h.More {
			m.Whole = h.Whole
		}
		by := uint8(1) << uint(h.By)
		if m.Heard |= by; h.covers(m.Earlier) {
			m.Held |= by
		}
		for i, a := range m.Between {
			if h.covers(a.History) {
				m.Between[i].Held |= by
			}
			if mostOf(h.Of, m.Between[i].Held) {
				m.Between[i] = ancestor{}
			}
		}
	}
}

func (s *State) settle(as Settled) {
	if !s.Unsettled() || as.History != s.Founded {
		return
	}
	s.Missing, s.Refounded, s.Kept = Missing{}, !as.First, slices.Clone(as.Gaps)
	if g := as.Lost; g != nil {
		s.Kept, s.Lacked = append(s.Kept, *g), max(s.Lacked, g.Until)
		s.sleepers = sleepers{}
		s.outbox.add(Gap{min(g.From, as.Unsent), g.Until}.Event())
	}
	for ; len(s.Kept) > mostGaps; s.Kept = s.Kept[1:] {
		s.Kept[1] = Gap{min(s.Kept[0].From, s.Kept[1].From), max(s.Kept[0].Until, s.Kept[1].Until)}
	}
}

// Event returns the one that tells of it.
func (g Gap) Event() Event {
	return Event{At: g.Until, Issued: seconds(g.From), Left: Unknown, Claim: Unclaimed}
}

// Gap returns the one that an event tells of, if it is neither a join nor a leave.
func (e Event) Gap() (Gap, bool) {
	return Gap{time.Duration(e.Issued) * time.Second, e.At}, e.Left == Unknown && e.Call == ""
}
