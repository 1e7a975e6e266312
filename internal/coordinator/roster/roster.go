// Package roster is who is in each call: one state machine, which every coordinator runs on the same log.
// A party has a place once its Join has been applied, so no two coordinators can disagree about one.
//
// Who is still there is not in the log. Each coordinator's Witness passes on what it hears, and the
// leader's Judge proposes what follows from that. Nothing here does I/O or is safe for concurrent use.
package roster

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// SweepEvery is how often the leader proposes a Sweep. Short lives are counted in those, so that no wrong date cuts one shorter.
	SweepEvery = time.Minute
	// An empty call is kept for emptySweeps, so that a newcomer is not given the slot of a party that is still settling.
	emptySweeps = 2
	// doubtSweeps is how long every party takes to check in.
	doubtSweeps = uint64(meet.CheckInEvery/SweepEvery) + 1
	// MostCalls is over twice what 300,000 calls need, and takes about a gigabyte.
	MostCalls = 1_000_000
	// liveDegree gives so many calls a tree of four levels.
	liveDegree = 32
)

// A Stay is one dial of one device. The other parties know its number, but cannot speak for its Holder.
type Stay struct {
	Holder meet.Holder `json:"holder"`
	Number uint64      `json:"number"`
}

// A Place is one grant of a slot.
type Place struct {
	Slot wire.Slot `json:"slot,omitempty"`
	// Version is the date of the grant, or one more than the call's last if that is greater. A counter would go back after a restore.
	Version time.Duration `json:"version"`
	// Visit is when an operator had last ended the call, in seconds, or 0. The seat and the call key derive from it.
	Visit uint32 `json:"visit,omitempty"`
	// Returns is how often the stay has come back, after it had lost a place.
	Returns int `json:"returns,omitempty"`
}

// A Member is a stay that has a slot, or was the last to have it. It is never changed.
type Member struct {
	Badge
	Number uint64
	Place
	// KnowsExtra says that it can be told of a party in an extra place. Registrars do not pass it on.
	KnowsExtra bool `json:"-"`
	// Joined is the date of the grant.
	Joined time.Duration
	// History names the one that gave it its place, or was shown that. Registrars do not pass it on.
	History time.Duration `json:"-"`
	// Left says why it no longer has the slot, and LeftAt is the call's version then.
	Left   Reason
	LeftAt time.Duration
}

// Stay names the member.
func (m *Member) Stay() Stay { return Stay{m.Holder, m.Number} }

// Present reports whether m, which may be nil, has its slot.
func (m *Member) Present() bool { return m != nil && m.Left == "" }

// ReportID is the id that its report will have.
func (m *Member) ReportID(call string) string { return reportID(call, m.Party, m.Issued, m.Number) }

func reportID(call, party string, issued int64, stay uint64) string {
	return report.Prefix(call, party, issued) + report.StayName(stay)
}

// A Reason says why a stay has no place.
type Reason string

// A stay that was Replaced by another device, or has had a Timeout, may come back.
const (
	HungUp    Reason = "hung_up"
	Filed     Reason = "filed"
	Replaced  Reason = "replaced"
	Timeout   Reason = "timeout"
	Removed   Reason = "removed"
	CallEnded Reason = "call_ended"
	Revoked   Reason = "revoked"
	// Unknown is for a stay whose place the roster has lost.
	Unknown Reason = "unknown"
	// The rest are for a stay that asked for a place in vain. An OlderParty keeps out one for an extra place, and that an Outdated one.
	InUse      Reason = "in_use"
	Full       Reason = "full"
	OlderParty Reason = "older_party"
	Outdated   Reason = "outdated"
)

func (r Reason) refusal() bool {
	return slices.Contains([]Reason{InUse, Full, OlderParty, Outdated}, r)
}

// A Call is one call's roster. Its zero value is that of a call which nobody has joined.
type Call struct {
	Slots   [wire.Places]*Member
	Version time.Duration
	Visit   uint32
	// Counted is the history in which it is known to lack nobody: see Doubts.
	Counted time.Duration
	// Changed is the number of sweeps at its last change, and Heard at the last sign of life from each slot.
	Changed uint64
	Heard   [wire.Places]uint32
	// Offered is set for a slot until its member has shown a place. The grant may never have reached it.
	Offered [wire.Places]bool
}

// Members yields those that are present.
func (c Call) Members() iter.Seq[*Member] {
	return func(yield func(*Member) bool) {
		for _, m := range c.Slots {
			if m.Present() && !yield(m) {
				return
			}
		}
	}
}

// Find returns the first present member that passes a test, or nil.
func (c Call) Find(test func(*Member) bool) *Member {
	for m := range c.Members() {
		if test(m) {
			return m
		}
	}
	return nil
}

// Member returns a stay's record if it is present, or nil.
func (c Call) Member(stay Stay) *Member {
	return c.Find(func(m *Member) bool { return m.Stay() == stay })
}

// Named returns the present member with a name, or nil.
func (c Call) Named(party string) *Member {
	return c.Find(func(m *Member) bool { return m.Party == party })
}

// Empty reports whether nobody is present.
func (c Call) Empty() bool { return c.Find(func(*Member) bool { return true }) == nil }

// A history is what the State knows of its own past.
type history struct {
	// Founded is the date on which this log began, from whatever the best disk had.
	Founded time.Duration
	// Sweeps counts them, and calls are in doubt until there have been DoubtUntil.
	Sweeps, DoubtUntil uint64
	// Unseeded is set until the store's removals have been added. Even so, it lacks none from the last Steady before it was founded.
	Unseeded bool
	Steady   time.Duration
	// Refounded is set unless this is known to be the first history.
	Refounded bool
	Missing   Missing
	Kept      []Gap
	// Lacked is the end of the last gap that remained, or in which another disk had entries.
	Lacked time.Duration
	// Doubted are the stays, in order, that such entries ended, where Lacked does not cover them.
	Doubted []uint64
}

// State is the roster of every call.
type State struct {
	history
	calls map[string]Call
	// live has the names of the calls that are not empty.
	live     *btreemap.BTreeMap[string, struct{}]
	absent   map[string][]Absent
	ended    ended
	removals removals
	keys     Keys
	outbox   outbox
	// lives, sleepers and numbers only bear on what is proposed, so a copy may lack them. oldest is the last Sweep's Release.
	lives    tokenLives
	sleepers sleepers
	numbers  ended
	oldest   int

	// date, at and changes are those of the entry that is being applied.
	date    time.Duration
	at      Point
	changes []Change
}

// New returns a roster with no past.
func New() *State {
	return &State{
		calls: map[string]Call{}, live: btreemap.New[string, struct{}](liveDegree, strings.Compare),
		absent: map[string][]Absent{}, removals: removals{byCall: map[string][]Removal{}},
		lives: tokenLives{}, sleepers: sleepers{},
	}
}

// A Change tells a registrar which call to look at again.
type Change struct {
	Call string
	// Joined and Left name a stay that has.
	Joined, Left Stay
	// Waits, if set, is a Join that only the Judge can settle.
	Waits *Join
	// Removal is the call's new one, which may have been folded since. PutOut is set if a stay was ended.
	Removal *Removal
	PutOut  bool
}

// Apply takes the next entry of the log, with the leader's date. To apply one twice changes nothing that matters.
func (s *State) Apply(date time.Duration, e Entry) []Change {
	s.date, s.changes, s.Missing.Idle = date, nil, false
	switch {
	case e.Join != nil:
		s.join(e.Join)
	case e.Leave != nil:
		s.leave(e.Leave)
	case e.Filed != "":
		s.file(e.Filed)
	case e.Counted != "":
		c := s.calls[e.Counted]
		c.Counted = s.Founded
		s.put(e.Counted, c)
	case e.Keys != nil:
		s.trust(*e.Keys)
		s.recount()
	case e.Seeded != 0:
		s.Unseeded = s.Unseeded && e.Seeded != s.Founded
	case e.Sweep != nil:
		s.sweep(*e.Sweep)
	case e.Release != 0:
		s.oldest = e.Release
	case e.Handed != nil:
		s.hand(*e.Handed)
	case e.Settled != nil:
		s.settle(*e.Settled)
	}
	for _, event := range e.Recovered {
		s.recover(event)
	}
	for call, slots := range e.Heard {
		s.hear(call, slots)
	}
	for call, numbers := range e.Taken {
		s.take(call, numbers)
	}
	for _, r := range e.Remove {
		s.remove(r)
	}
	if e.Forgotten > s.removals.forgotten {
		s.removals.forgotten, s.sleepers = e.Forgotten, sleepers{}
	}
	s.noteLife(e.TokenLife)
	s.outbox.apply(e)
	return s.changes
}

// Date is that of the last entry.
func (s *State) Date() time.Duration { return s.date }

// Recovering reports whether some parties may have places that the roster has lost, and have yet to show them.
func (s *State) Recovering() bool { return s.Sweeps < s.DoubtUntil }

// Doubts reports whether a call may have such parties. Nobody new joins it until its roll has been called.
func (s *State) Doubts(call string) bool {
	return s.Recovering() && s.calls[call].Counted != s.Founded
}

// Inherited reports whether a member may have left in an earlier history, and this one's log has had no sign of its life.
// Dates alone cannot tell, since a founder's clock may have been ahead.
func (s *State) Inherited(call string, m *Member) bool {
	if _, doubted := slices.BinarySearch(s.Doubted, m.Number); !doubted && !s.mayHaveLeft(m) {
		return false
	}
	return m.History != s.Founded && m.Version < s.Founded && uint64(s.calls[call].Heard[m.Slot])+doubtSweeps <= s.DoubtUntil
}

// Call returns a call's roster.
func (s *State) Call(name string) Call { return s.calls[name] }

// Calls yields every call that is kept, in no order.
func (s *State) Calls() iter.Seq2[string, Call] { return maps.All(s.calls) }

// Len is how many those are.
func (s *State) Len() int { return len(s.calls) }

// Live returns, in order, the first few calls that somebody is in, from one name and before another.
func (s *State) Live(from, before string, most int) (names []string) {
	for name := range s.live.Ascend(btreemap.GE(from), btreemap.LT(before)) {
		if names = append(names, name); len(names) == most {
			break
		}
	}
	return names
}

// LiveLen is how many calls somebody is in.
func (s *State) LiveLen() int { return s.live.Len() }

// HasRoom reports whether a Join to a call may be proposed. A call that is under way is never forgotten to make room.
func (s *State) HasRoom(call string) bool {
	_, kept := s.calls[call]
	return kept || len(s.calls) < MostCalls
}

func (s *State) put(name string, c Call) {
	c.Changed = s.Sweeps
	s.keep(name, c)
}

func (s *State) keep(name string, c Call) {
	if s.calls[name] = c; c.Empty() {
		s.live.Delete(name)
	} else {
		s.live.ReplaceOrInsert(name, struct{}{})
	}
}

func (s *State) hear(call string, slots uint8) {
	c, kept := s.calls[call]
	for slot := range c.Heard {
		if stored := slot < wire.MainPlaces || c.Slots[slot] != nil; stored && slots&(1<<slot) != 0 {
			c.Heard[slot] = uint32(s.Sweeps)
		}
	}
	if kept {
		s.calls[call] = c
	}
}

func (s *State) take(call string, numbers []uint64) {
	c := s.calls[call]
	for m := range c.Members() {
		if slices.Contains(numbers, m.Number) {
			c.Offered[m.Slot] = false
			s.calls[call] = c
		}
	}
}

func (s *State) sweep(sweep Sweep) {
	if sweep.Number != s.Sweeps {
		return
	}
	s.Sweeps++
	s.ended.age(s.Sweeps)
	s.sweepAbsent()
	s.oldest = sweep.Release
	s.tidyRemovals(seconds(sweep.Earliest), sweep.Forget)
	s.lives.age(seconds(sweep.Earliest))
	s.sleepers.age(s.Sweeps)
	s.keys = s.keys.without(seconds(sweep.Earliest - meet.RemovalLife))
	s.recount()
	maps.DeleteFunc(s.calls, func(_ string, c Call) bool {
		// A version that a wrong clock dated ahead must still be outdone.
		return s.Sweeps > c.Changed+emptySweeps && c.Empty() && c.Version < s.date
	})
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }

// Badge is the name under which snapshots store a member's certificate, since gob goes by the names of fields.
type Badge = meet.Certificate
