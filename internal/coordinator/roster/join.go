package roster

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func (s *State) join(j *Join) {
	c := s.calls[j.Call]
	end, ended := s.Ended(j.Call, j.Stay())
	if end.Final || s.Void(j.Call, j.Badge) != "" {
		return
	} else if j.Badge.Signer != "" && s.Lacks(j.Badge.Signer) { // the roster may have lost its revocation
		return
	}
	lost := j.Shown != nil && (!ended || end.Returns < j.Shown.Returns) // by the roster, and not by its party
	if lost && s.Recovering() && c.outdoneBy(j) {
		s.resume(j, c)
		return
	}
	if m := c.Member(j.Stay()); m != nil {
		s.learn(j, m)
		return
	}
	if late := ended && j.Returns <= end.Returns; late || s.Defers(j.Badge, j.Shown != nil) != nil {
		return
	}
	if j.Idle && c.Empty() {
		c.Counted = s.Founded
	}
	if s.Recovering() && c.Counted != s.Founded {
		s.changes = append(s.changes, Change{Call: j.Call, Waits: j})
		return
	}
	if own := c.Named(j.Badge.Party); own != nil && (own.Holder == j.Badge.Holder || j.TakesOver) {
		if j.Shown != nil { // the device has dialled again since
			s.leave(&Leave{Call: j.Call, Stay: j.Stay(), Why: Replaced})
			return
		} else if j.Replaces != own.Version {
			return
		} else if _, free := c.afterTakeover(j).slotFor(j); j.TakesOver && !free {
			s.changes = append(s.changes, Change{Call: j.Call, Waits: j})
			return
		}
		claim := Claimed
		if j.Unclaimed {
			claim = Unclaimed
		}
		s.vacate(j.Call, &c, own, End{Why: Replaced, Final: true}, claim)
		s.put(j.Call, c) // its new token may be for a kind of place that is not free
	}
	slot, free := c.slotFor(j)
	if !free {
		s.changes = append(s.changes, Change{Call: j.Call, Waits: j})
		return
	}
	if c.Empty() { // an ending that comes late must not part a newcomer from those who talk
		c.Visit = max(c.Visit, s.LastEnding(j.Call))
	}
	c.Counted = s.Founded
	s.seat(j, c, Place{slot, c.next(s.date), c.Visit, j.Returns}, false)
}

// afterTakeover returns the call without the member that a Join takes over from. That stays unless there is then room for the Join.
func (c Call) afterTakeover(j *Join) Call {
	if own := c.Named(j.Badge.Party); own != nil && j.TakesOver && j.Replaces == own.Version {
		c.Slots[own.Slot] = nil
	}
	return c
}

// slotFor returns the slot that the stay or its name last had, or else the one of its kind that has been vacant for longest.
func (c Call) slotFor(j *Join) (slot wire.Slot, free bool) {
	if excluders, _ := c.excluders(j); c.Named(j.Badge.Party) != nil || excluders != nil {
		return 0, false
	} else if j.Shown != nil && !c.Slots[j.Shown.Slot].Present() {
		return j.Shown.Slot, true
	}
	var oldest time.Duration
	for i := range wire.Slot(wire.MainPlaces) {
		at := j.firstSlot() + (j.Prefer+i)%wire.MainPlaces
		var since time.Duration
		switch m := c.Slots[at]; {
		case m.Present():
			continue
		case m != nil && m.Party == j.Badge.Party:
			return at, true
		case m != nil:
			since = m.LeftAt
		}
		if !free || since < oldest {
			slot, oldest, free = at, since, true
		}
	}
	return slot, free
}

// outdoneBy reports whether the place that a Join shows is newer than all that it clashes with.
func (c Call) outdoneBy(j *Join) bool {
	for _, m := range c.Slots {
		if m != nil && clash(m, j) && m.Version >= j.Shown.Version {
			return false
		}
	}
	return true
}

func clash(m *Member, j *Join) bool {
	return m.Slot == j.Shown.Slot || m.Party == j.Badge.Party || m.Present() && m.Visit != j.Shown.Visit
}

// resume puts back a place that an earlier history granted. The newest wins, in whatever order they are shown.
func (s *State) resume(j *Join, c Call) {
	for m := range c.Members() {
		if clash(m, j) {
			s.vacate(j.Call, &c, m, End{Why: Replaced}, Claimed)
		}
	}
	c.Visit, c.Version = j.Shown.Visit, max(c.Version, j.Shown.Version)
	s.seat(j, c, *j.Shown, true)
}

func (c *Call) next(date time.Duration) time.Duration {
	c.Version = max(date, c.Version+1)
	return c.Version
}

func (s *State) seat(j *Join, c Call, p Place, resumed bool) {
	m := &Member{Badge: j.Badge, Number: j.Number, Place: p, Joined: min(s.date, p.Version), History: s.Founded}
	m.KnowsExtra = p.Slot.Extra() || j.KnowsExtra && s.TakesExtra(j.Call)
	c.Slots[p.Slot], c.Heard[p.Slot], c.Offered[p.Slot] = m, uint32(s.Sweeps), j.Offer
	s.put(j.Call, c)
	s.noteNumber(j.Call, m)
	s.noteLife(m.Expires - m.Issued)
	s.sleepers.follow(j.Call, m.Stay())
	s.changes = append(s.changes, Change{Call: j.Call, Joined: m.Stay()})
	e := m.event(j.Call, m.Joined)
	if !resumed {
		e.Claim = Unclaimed
	}
	s.tell(e)
}

// vacate takes a member's slot from it, in c.
func (s *State) vacate(call string, c *Call, m *Member, end End, claim Claim) {
	left := *m
	left.Left, left.LeftAt, end.Returns = end.Why, c.next(s.date), m.Returns
	c.Slots[m.Slot] = &left
	if s.ended.add(call, m.Stay(), end); !end.Final {
		s.sleepers.add(call, m, s.Sweeps)
	}
	s.changes = append(s.changes, Change{Call: call, Left: m.Stay()})
	e := left.event(call, s.date)
	if s.mayHaveLeft(m) {
		e.Unsure, e.Since = true, m.Joined
	}
	if c.Offered[m.Slot] {
		e.Claim = claim
	}
	if s.tell(e); end.Why == CallEnded || end.Why == Revoked && s.oldest > 0 {
		s.await(call, left, untoldSweeps)
	}
}

func (s *State) leave(l *Leave) {
	c := s.calls[l.Call]
	m, end := c.Member(l.Stay), End{Why: l.Why, Final: l.Version == 0}
	if l.Why == HungUp {
		s.markTold(l.Call, l.Stay)
	}
	switch was, ended := s.Ended(l.Call, l.Stay); {
	case m == nil && end.Final && !was.Final: // it may have outrun its Join
		s.ended.add(l.Call, l.Stay, end)
		s.sleepers.wake(l.Call, l.Stay)
		s.changes = append(s.changes, Change{Call: l.Call})
		if lost := l.Lost; lost != nil && (!ended || was.Returns < lost.Returns) {
			s.tell(Event{At: s.date, Call: l.Call, Party: lost.Party, Stay: l.Stay.Number, Issued: lost.Issued, Returns: lost.Returns, Left: l.Why, Unsure: true})
		}
	case m == nil, l.Why.refusal(): // a refusal is too late for one that has got in
	case end.Final || l.Version == m.Version:
		s.vacate(l.Call, &c, m, end, l.Claim)
		s.put(l.Call, c)
	}
}

// Unfiled returns the member whose report would have an id, or nil. One that has lost its place may be among them, since it could come back.
func (s *State) Unfiled(id string) *Member {
	call, _ := report.Split(id)
	for _, a := range s.absent[call] {
		if a.ReportID(call) == id {
			return &a.Member
		}
	}
	for _, m := range s.calls[call].Slots {
		if m != nil && m.ReportID(call) == id {
			if end, _ := s.Ended(call, m.Stay()); !end.Final {
				return m
			}
		}
	}
	return nil
}

func (s *State) file(id string) {
	if m := s.Unfiled(id); m != nil {
		call, _ := report.Split(id)
		s.release(call, Filed, func(a Absent) bool { return a.ReportID(call) == id })
		s.leave(&Leave{Call: call, Stay: m.Stay(), Why: Filed})
	}
}
