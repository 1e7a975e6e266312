package roster

import (
	"maps"
	"slices"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// An Absent is a stay that has no place, and may be talking all the same. Either the roster has lost its place, and
// owes the backend its leave; or it has Left with CallEnded or Revoked, and has yet to file its report.
type Absent struct {
	// Member has no slot or holder if its place was lost.
	Member
	// Until is the last sweep that keeps it.
	Until uint64
	// Told says that it has since hung up. That bears only on who is listed as untold, so a copy may lack it.
	Told bool
}

const (
	// A stay whose place was lost has as long to show it as any has to check in. One whose call was ended is kept for an hour.
	lostSweeps, untoldSweeps = uint64(crashedAfter / SweepEvery), 60
	// mostAbsent are kept of one call, and of MostCalls calls.
	mostAbsent = 16
)

// Absent returns a call's, which must not be changed.
func (s *State) Absent(call string) []Absent { return s.absent[call] }

// Unaware returns a call's stays that have no place, and have not said that they have stopped talking.
func (s *State) Unaware(call string) []*Member {
	all := s.Unplaced(call)
	for _, a := range s.absent[call] {
		if !a.Told {
			all = append(all, &a.Member)
		}
	}
	return all
}

func (s *State) markTold(call string, stay Stay) {
	if i := slices.IndexFunc(s.absent[call], func(a Absent) bool { return !a.Present() && a.Stay() == stay }); i >= 0 {
		s.absent[call] = slices.Clone(s.absent[call])
		s.absent[call][i].Told = true
	}
}

func (s *State) await(call string, m Member, sweeps uint64) {
	all := append(slices.Clip(s.absent[call]), Absent{Member: m, Until: s.Sweeps + sweeps})
	if s.absent[call] = all; len(all) > mostAbsent || len(s.absent) > MostCalls {
		s.release(call, Unknown, func(a Absent) bool { return a.is(all[0].Party, all[0].Number) })
	}
}

// release forgets some of a call's, and tells of their leaves if those are owed. With no reason, the caller tells of them.
func (s *State) release(call string, why Reason, which func(Absent) bool) {
	if !slices.ContainsFunc(s.absent[call], which) {
		return
	}
	var rest []Absent
	for _, a := range s.absent[call] {
		if !which(a) {
			rest = append(rest, a)
		} else if a.Present() && why != "" {
			e := a.event(call, s.date)
			e.Left, e.Claim, e.Unsure = why, Unclaimed, true
			s.outbox.add(e)
		}
	}
	if s.absent[call] = rest; rest == nil {
		delete(s.absent, call)
	}
}

func (m *Member) is(party string, number uint64) bool {
	return m != nil && m.Party == party && m.Number == number
}

// tell puts an event in the outbox. Its stay is then no longer absent, and has left any earlier place.
func (s *State) tell(e Event) {
	s.release(e.Call, Unknown, func(a Absent) bool { return a.is(e.Party, e.Stay) && a.Returns < e.Returns })
	s.release(e.Call, "", func(a Absent) bool { return a.is(e.Party, e.Stay) && a.Returns == e.Returns })
	s.outbox.add(e)
}

// Knows reports whether the roster has the place that a join tells of, or a later one of that stay.
func (s *State) Knows(e Event) bool {
	same := func(m *Member) bool { return m.is(e.Party, e.Stay) && m.Returns >= e.Returns }
	slots := s.calls[e.Call].Slots
	return slices.ContainsFunc(slots[:], same) || slices.ContainsFunc(s.absent[e.Call], func(a Absent) bool { return same(&a.Member) })
}

// recover takes an event of an earlier history. The backend may have had it, and knows it again by its id.
func (s *State) recover(e Event) {
	m := s.calls[e.Call].Find(func(m *Member) bool { return m.is(e.Party, e.Stay) && m.Returns == e.Returns })
	switch {
	case e.Left == "" && !s.Knows(e):
		s.tell(e)
		s.await(e.Call, Member{Badge: meet.Certificate{Party: e.Party, Issued: e.Issued}, Number: e.Stay, Place: Place{Returns: e.Returns}, Joined: e.At}, lostSweeps)
	case e.Left != "" && m == nil:
		s.tell(e)
	case e.Left == HungUp || e.Left == Filed: // any other reason may never have been committed, and is found again if it holds
		s.leave(&Leave{Call: e.Call, Stay: m.Stay(), Why: e.Left, Claim: e.Claim})
	}
}

func (s *State) sweepAbsent() {
	for _, call := range slices.Sorted(maps.Keys(s.absent)) {
		s.release(call, Unknown, func(a Absent) bool { return s.Sweeps > a.Until })
	}
}
