package desk

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

const (
	// rollCallFor outlasts the gap between the probes of a party that holds no seat.
	rollCallFor = 2500 * time.Millisecond
	// unseatedFor is for a party that has lost its place, and may not know it.
	unseatedFor = 10 * time.Second
	// removalSummonsFor covers an outage between the desks and the relays, or a party and its relay. It ends sooner if all have answered.
	removalSummonsFor = time.Minute
	// maxSummons bounds what every relay is sent twice a second. Removals are exempt: only a backend makes them.
	maxSummons = 1024
)

// A summons is one reason for a call's parties to say Hello. Each kind, known by how long it lasts, has
// its own id: a roll call that a party has answered must not take the place of the news that it was replaced.
type summons struct {
	call  string
	lasts time.Duration
}

type summoned struct {
	id          uint32
	seats       []uint32
	from, until time.Duration
	// For a removal, void are the tokens and awaited the stays that have yet to answer.
	void    []ticket.Token
	awaited []roster.Stay
}

type summonses struct {
	all map[summons]*summoned
	// bounded counts those that are not for a removal.
	bounded int
	// untold are the calls yet to be summoned since a key was taken out. Until keysUntil no new Hello is held, as it may be the answer to that.
	untold    []string
	keysUntil time.Duration
}

func (s *summoned) appendTo(all []meet.Summons) []meet.Summons {
	for _, seat := range s.seats {
		all = append(all, meet.Summons{Seat: seat, ID: s.id, Void: s.void})
	}
	return all
}

// summon hides its id under the secret. Anyone can forge a Notice, and a party that had answered one in advance would ignore the real one.
// It returns nil if there are too many.
func (d *Desk) summon(now time.Duration, call string, id uint32, lasts time.Duration) *summoned {
	k, key := &d.summonses, summons{call, lasts}
	s := k.all[key]
	if s == nil && lasts != removalSummonsFor {
		if k.bounded >= maxSummons {
			return nil
		}
		k.bounded++
	}
	if s == nil {
		s = new(summoned)
		k.all[key] = s
	}
	seats := append(s.seats[max(len(s.seats)-2, 0):], d.seats(call)...) // those who were summoned may be in an earlier visit
	slices.Sort(seats)
	s.id = binary.BigEndian.Uint32(derive(d.config.Secret, "summons", fmt.Sprint(key, id)))
	s.seats, s.from, s.until = slices.Compact(seats), now, now+lasts
	return s
}

// announce summons those who should hear of a change.
func (d *Desk) announce(now time.Duration, change roster.Change) {
	c := d.roster.Call(change.Call)
	switch {
	case change.Waits != nil:
		d.callRoll(now, change.Call)
	case change.Removal && (change.PutOut || !c.Empty() || d.roster.Doubts(change.Call)):
		d.announceRemoval(now, change.Call)
	case change.Left != (roster.Stay{}):
		if end, _ := d.roster.Ended(change.Call, change.Left); end.Why == roster.Replaced || end.Why == roster.Timeout {
			d.summon(now, change.Call, uint32(c.Version), unseatedFor)
		}
	}
}

func (d *Desk) announceRemoval(now time.Duration, call string) {
	lacks, sum := d.lacking(call, meet.Hello{})
	s := d.summon(now, call, uint32(sum), removalSummonsFor)
	if r := lacks[len(lacks)-1]; r.Party != "" {
		s.void = append(slices.Clip(s.void), d.token(call, r.Party, r.At))
	}
	for _, m := range d.roster.Call(call).Slots {
		// A party that is put out need not answer. One whose call has ended must, or it would talk on.
		if concerned := m.Present() || m != nil && m.Left == roster.CallEnded; concerned && !slices.Contains(s.awaited, m.Stay()) {
			s.awaited = append(s.awaited, m.Stay())
		}
	}
	if d.roster.Doubts(call) {
		s.awaited = append(s.awaited, roster.Stay{})
	}
}

// answered notes a Hello. Its party goes on asking until it has the Welcome.
func (k *summonses) answered(now time.Duration, call string, stay roster.Stay) {
	if s := k.all[summons{call, removalSummonsFor}]; s != nil && slices.Contains(s.awaited, stay) {
		if s.awaited = slices.DeleteFunc(s.awaited, func(o roster.Stay) bool { return o == stay }); len(s.awaited) == 0 {
			s.until = max(now, s.from+rollCallFor)
		}
	}
}

// summonAll is for a key that has been taken out.
func (d *Desk) summonAll(now time.Duration) {
	k := &d.summonses
	k.untold, k.keysUntil = nil, now+meet.CheckInEvery
	for name, c := range d.roster.Calls() {
		if slices.ContainsFunc(c.Slots[:], func(m *roster.Member) bool { return m.Present() || m != nil && m.Left == roster.Revoked }) {
			k.untold = append(k.untold, name)
		}
	}
	slices.Sort(k.untold)
}

// seek summons the others for a member that has yet to meet them.
func (d *Desk) seek(now time.Duration, c *call, m *member) {
	if m.inTouch || m.witnessed != 0 || m.left != 0 {
		return
	}
	for _, o := range c.slots {
		switch {
		case o == nil || o.left != 0 || o == m:
		case o.heard == 0 && o.Version < m.Version-roster.RollTime: // this desk has not got its note
			d.summon(now, c.id, uint32(m.Version), rollCallFor)
		case o.witnessed != 0 && now > m.arrived+rollCallFor && m.meets(o):
			// Two who talk directly find a third at the relays that they watch. One that is still waiting may be at another.
			d.summon(now, c.id, uint32(now/meet.MaxWait), rollCallFor)
		}
	}
}

// Summoned lists what the relays should pass on to parties.
func (d *Desk) Summoned(now time.Duration) (all []meet.Summons) {
	k := &d.summonses
	for ; len(k.untold) > 0 && k.bounded < maxSummons/2; k.untold = k.untold[1:] {
		d.summon(now, k.untold[0], uint32(now), rollCallFor)
	}
	maps.DeleteFunc(k.all, func(key summons, s *summoned) bool {
		if s.until < now && key.lasts != removalSummonsFor {
			k.bounded--
		}
		return s.until < now
	})
	for _, s := range k.all {
		all = s.appendTo(all)
	}
	slices.SortFunc(all, func(a, b meet.Summons) int { return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.ID, b.ID)) })
	d.relays.ask(now, all)
	return all
}

// SummonedByRemoval is the part of Summoned that a call's latest removal has caused.
func (d *Desk) SummonedByRemoval(call string) []meet.Summons {
	if s := d.summonses.all[summons{call, removalSummonsFor}]; s != nil {
		return s.appendTo(nil)
	}
	return nil
}
