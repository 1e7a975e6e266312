package desk

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Two parties that both talk in one slot began while the desks could not tell of each other. If they and their peers
// would make one call, one of the two is asked to make room. Every desk asks the same one: the earlier, since anyone who
// was once in the call has an old place, and only a desk that knew nothing gives out a later one for a slot that is in use.

// peersWithin is how long the peers of a party that has come to a desk may take to come too.
const peersWithin = 2 * time.Second

// heardNow returns the holders that a Hello says are being heard.
func heardNow(h meet.Hello) (peers [wire.MaxParties]meet.Holder) {
	for slot, s := range h.Peers {
		if s.Ms < rollTime.Milliseconds() {
			peers[slot] = s.Holder
		}
	}
	return peers
}

// oneCall reports whether n, the members and the peers of n and o could all meet. It is not sure while it lacks a peer's own word.
func (c *call) oneCall(now time.Duration, n, o *member) (ok, sure bool) {
	all := []meet.Badge{n.badge}
	for _, m := range c.slots {
		if m != nil && m.left == 0 && !m.is(n) {
			all = append(all, m.badge)
		}
	}
	for _, m := range []*member{n, o} {
		if m.peers == [wire.MaxParties]meet.Holder{} {
			return false, false
		}
		for _, holder := range m.peers {
			if holder == 0 {
				continue
			}
			b, peers := c.lastWord(holder)
			if !slices.Contains(peers[:], m.holder) {
				return false, false
			}
			if !slices.Contains(all, b) {
				all = append(all, b)
			}
		}
	}
	for i, a := range all {
		if slices.ContainsFunc(all[:i], func(b meet.Badge) bool { return a.Party == b.Party || !a.Meets(b, seconds(now)) }) {
			return false, true
		}
	}
	return len(all) <= wire.MaxParties && n.ended == o.ended, true
}

// whole reports whether every member has spoken, need not move, and hears only members, each in its slot here.
func (c *call) whole() bool {
	return c.find(func(m *member) bool {
		for slot, holder := range m.peers {
			if o := c.slots[slot]; m.left == 0 && holder != 0 && (o == nil || o.holder != holder || !o.taken) {
				return true
			}
		}
		return m.left == 0 && (m.aside || m.recalled())
	}) == nil
}

// lastWord returns the badge of a member or an asker, and whom it last said that it hears.
func (c *call) lastWord(holder meet.Holder) (_ meet.Badge, peers [wire.MaxParties]meet.Holder) {
	if m := c.find(func(m *member) bool { return m.holder == holder && m.left == 0 }); m != nil {
		return m.badge, m.peers
	}
	if i := slices.IndexFunc(c.rolls, func(r *roll) bool { return r.asker.Holder == holder }); i >= 0 {
		return c.rolls[i].asker, c.rolls[i].peers
	}
	return meet.Badge{}, peers
}

// makeRoom settles a slot that n and o both talk in, and returns n's record. With nil, n is to be refused unless its roll waits.
func (d *Desk) makeRoom(now time.Duration, c *call, r *roll, n, o, was *member) *member {
	ok, sure := c.oneCall(now, n, o)
	if r.waits = !sure && now < r.since+peersWithin; !ok {
		return nil
	}
	mover := n
	if !o.taken || o.since < n.since || o.since == n.since && o.stay < n.stay {
		mover = o
	}
	slot, spare := c.unused(n.slot ^ 2) // so that desks seldom offer one slot to two
	switch {
	case mover.fixed:
		return nil
	case mover == n && was != nil:
		was.taken, was.aside = false, true
		return was
	case !spare && was == nil:
		return nil
	case mover == n:
		n.place, n.taken = c.grant(now, slot), false
	}
	mover.aside = true
	return d.seat(now, c, n, was, nil)
}
