package desk

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Any desk gives out slots, so two may give out the same one, or one token's twice. Each party shows the
// place that it took to every desk, and all of them settle a clash by one order: see call.outranks.
//
// A party in a call seldom speaks to the desks. So when its token or its slot is asked for, the desk calls
// the roll: it refuses the newcomer only on news of the holder, and lets it in only after the holder's silence.

const (
	// rollTime is how long the parties have to answer the roll. A peer's word is uncertain by as much.
	rollTime = time.Second
	// maxAskers may wait for one call's roll.
	maxAskers = 8
)

// A member is one stay of one party.
type member struct {
	party  string
	holder meet.Holder
	stay   uint64
	badge  meet.Badge
	place
	// taken says that the party has shown this place. Until then it is only an offer.
	taken, inTouch bool
	// arrived and left are by this desk's clock. heard is its last Hello. A peer said at witnessed that it last heard it at seen.
	arrived, left, heard, witnessed, seen time.Duration

	// hears has the holders that it was hearing at its last Hello.
	hears [wire.MaxParties]meet.Holder

	region  string
	said    uint64 // the version of its newest Hello
	note    meet.Note
	waiting bool
}

// An asker is a stay that has no place here.
type asker struct {
	party string
	stay  uint64
	// The roll has been called for it without a break from since to called.
	since, called time.Duration
	refused       meet.Refusal
	// insists says that it left the place that it had here for another desk's.
	insists bool
}

// outranks reports whether m, which shows its place, keeps it against o. A party that is talking to
// its peers stays. Where the loser would be put out it needs their word, since its own may be a lie; and
// if both have that, the newer token stays, since the last visit's parties can vouch for each other.
// Then comes one whose desk knew of the other, and then the one that came first.
func (c *call) outranks(m, o *member) bool {
	_, spare := c.unused(0)
	moving := c.find(func(was *member) bool { return was.stay == m.stay && was.party == m.party }) != nil
	putsOut := m.party == o.party || !spare && !moving
	switch {
	case !o.taken:
		return true
	case m.holder == o.holder: // one device, so the later dial is the one that its user means
		return cmp.Or(cmp.Compare(m.since, o.since), cmp.Compare(m.stay, o.stay)) > 0
	case putsOut && c.hears(m) != c.hears(o):
		return c.hears(m)
	case putsOut && c.hears(m) && m.badge.Issued != o.badge.Issued:
		return m.badge.Issued > o.badge.Issued
	case m.inTouch != o.inTouch:
		return m.inTouch
	}
	return cmp.Or(cmp.Compare(m.term, o.term), cmp.Compare(o.since, m.since), cmp.Compare(m.stay, o.stay)) > 0
}

// hears reports whether another party last said that it hears m.
func (c *call) hears(m *member) bool {
	return c.find(func(o *member) bool {
		return o.party != m.party && o.left == 0 && slices.Contains(o.hears[:], m.holder)
	}) != nil
}

// gone reports whether a member has been silent for long enough, as far as a roll that began at since can tell.
// Its peers can say so sooner than the desk could find out, but only all together: one of them may lie.
func (c *call) gone(now time.Duration, m *member, since time.Duration) bool {
	silent := now - max(m.heard, m.seen, since)
	all := c.find(func(o *member) bool { return o != m && o.left == 0 && o.heard <= since }) == nil
	if all && m.witnessed >= since && now-since >= rollTime {
		silent = max(silent, m.witnessed-max(m.seen, m.heard))
	}
	return m.left != 0 || silent >= meet.FreeAfter
}

// present reports whether the member has answered a roll that began at since.
func (m *member) present(since time.Duration) bool { return m.heard > since || m.seen > since+rollTime }

func (c *call) find(test func(*member) bool) *member {
	for _, m := range c.slots {
		if m != nil && test(m) {
			return m
		}
	}
	return nil
}

func (c *call) member(who Caller, h meet.Hello) *member {
	m := c.find(func(m *member) bool { return m.stay == h.Stay && m.party == who.Party })
	if m == nil || m.holder != meet.HolderOf(who.Party, h.Device) { // the other parties know its stay, but not its device
		return nil
	}
	return m
}

func (c *call) asker(who Caller, h meet.Hello) int {
	return slices.IndexFunc(c.askers, func(a asker) bool { return a.stay == h.Stay && a.party == who.Party })
}

// admit finds the caller's place. If it has none, the caller is among the askers.
func (d *Desk) admit(now time.Duration, c *call, who Caller, h meet.Hello, shown *place) *member {
	m := c.member(who, h)
	if m != nil && (shown == nil || *shown == m.place || h.Note.Version < m.said) {
		m.taken = m.taken || shown != nil && *shown == m.place
		return m
	}
	n := &member{party: who.Party, holder: meet.HolderOf(who.Party, h.Device), stay: h.Stay, arrived: now}
	n.badge = who.badge(n.holder)
	if m != nil {
		*n = *m
	}
	namesake := c.find(func(o *member) bool { return o != m && o.party == who.Party })
	if shown != nil {
		n.place, n.taken, n.inTouch = *shown, true, h.InTouch
		sitting := c.slots[n.slot]
		if (namesake == nil || c.outranks(n, namesake)) && (sitting == nil || sitting == m || c.outranks(n, sitting)) {
			return d.seat(now, c, n, m, namesake)
		}
	}
	// It may have left our place because another desk remembers a dead party there, as we may in the place
	// that it shows. So this time we call the roll, or the two desks would pass it to and fro for ever.
	insists := m != nil && m.taken && namesake == nil
	if insists {
		c.slots[m.slot] = nil
	} else if m != nil {
		return m // it is offered the place that it has here
	}
	at := c.asker(who, h)
	if at < 0 {
		c.askers = append(c.askers[max(len(c.askers)+1-maxAskers, 0):], asker{party: who.Party, stay: h.Stay, since: now, called: now, insists: insists})
		at = len(c.askers) - 1
	}
	if a := &c.askers[at]; now > a.called+rollCallFor { // nobody has had reason to speak, so silence shows nothing
		a.since, a.called, a.refused = now, now, ""
	}
	if a, sitting := c.askers[at], c.slots[n.slot]; a.insists && n.taken && namesake == nil {
		if c.gone(now, sitting, a.since) {
			d.unseat(now, c, sitting)
			return d.seat(now, c, n, nil, nil)
		} else if !sitting.present(a.since) {
			return nil
		}
	}
	slot, ok := c.vacancy(now, &c.askers[at], n, namesake, h.Prefer)
	if !ok {
		return nil
	}
	n.place, n.taken = c.grant(now, slot), false
	return d.seat(now, c, n, nil, namesake)
}

// vacancy returns a slot for an asker. If there is none, it refuses the asker or leaves it waiting.
func (c *call) vacancy(now time.Duration, a *asker, n, namesake *member, prefer wire.Slot) (wire.Slot, bool) {
	if namesake != nil {
		switch same := namesake.holder == n.holder; {
		case same && (!n.taken || c.outranks(n, namesake)), c.gone(now, namesake, a.since):
			return namesake.slot, true
		case n.inTouch && !same && now < a.since+rollCallFor: // its peers may yet say that they hear it
		case n.taken && (same || namesake.present(a.since) && namesake.since > n.since):
			a.refused = meet.Replaced
		case namesake.present(a.since):
			a.refused = meet.InUse
		}
		return 0, false
	}
	if slot, ok := c.unused(prefer); ok {
		return slot, true
	}
	if m := c.find(func(m *member) bool { return c.gone(now, m, a.since) }); m != nil {
		return m.slot, true
	}
	if c.find(func(m *member) bool { return !m.present(a.since) }) != nil {
		return 0, false
	}
	if m := c.squatter(n); m != nil {
		return m.slot, true
	}
	a.refused = meet.Full
	return 0, false
}

// squatter returns a member that must make room for n, which the others hear: one that nobody hears, or else the oldest token.
// A desk that has lost its memory may have seated it before it learnt who is in the call.
func (c *call) squatter(n *member) *member {
	if !n.taken || !c.hears(n) {
		return nil
	}
	if m := c.find(func(m *member) bool { return !c.hears(m) }); m != nil {
		return m
	}
	if oldest := slices.MinFunc(c.slots[:], func(a, b *member) int { return cmp.Compare(a.badge.Issued, b.badge.Issued) }); oldest.badge.Issued < n.badge.Issued {
		return oldest
	}
	return nil
}

// unused returns a slot that nobody has had, or else one whose party has left.
func (c *call) unused(prefer wire.Slot) (wire.Slot, bool) {
	for _, used := range []bool{false, true} {
		for i := range wire.Slot(wire.MaxParties) {
			slot := (prefer + i) % wire.MaxParties
			if m := c.slots[slot]; m == nil && (used || c.versions[slot] == 0) || used && m.left != 0 {
				return slot, true
			}
		}
	}
	return 0, false
}

func (c *call) grant(now time.Duration, slot wire.Slot) place {
	p := place{slot: slot, since: now}
	if m := c.slots[slot]; m != nil {
		p.term, p.since = m.term+1, max(now, m.since+1)
	}
	return p
}

// seat puts n in its slot, in place of the same stay's record and of another stay with its name.
// Whoever else sat there is offered an unused slot.
func (d *Desk) seat(now time.Duration, c *call, n, was, namesake *member) *member {
	if was != nil {
		c.slots[was.slot] = nil
	}
	if namesake != nil {
		d.unseat(now, c, namesake)
	}
	sitting := c.slots[n.slot]
	c.slots[n.slot] = n
	if sitting != nil {
		if slot, ok := c.unused(0); ok && sitting.left == 0 && n.taken {
			c.wake(sitting)
			if sitting.taken {
				d.summon(now, c.id, uint32(now), unseatedFor)
			}
			if old := c.slots[slot]; old != nil {
				d.unseat(now, c, old)
			}
			sitting.place, sitting.taken, sitting.note = c.grant(now, slot), false, meet.Note{}
			c.slots[slot] = sitting
		} else {
			d.unseat(now, c, sitting)
		}
	}
	c.askers = slices.DeleteFunc(c.askers, func(a asker) bool { return a.stay == n.stay && a.party == n.party })
	if was == nil {
		d.tell(c, n, true)
	} else if was.slot != n.slot {
		n.note = meet.Note{}
	}
	return n
}

// unseat drops a member, and summons it in case it is still there.
func (d *Desk) unseat(now time.Duration, c *call, m *member) {
	if c.slots[m.slot] == m {
		c.slots[m.slot] = nil
	}
	if c.wake(m); m.left == 0 {
		d.summon(now, c.id, uint32(now), unseatedFor)
		d.tell(c, m, false)
	}
}

// witness takes a member's word on when it last heard the others.
func (c *call) witness(now time.Duration, by *member, peers [wire.MaxParties]meet.Silence) {
	for slot, s := range peers {
		if by.hears[slot] = 0; s.Ms < meet.FreeAfter.Milliseconds() {
			by.hears[slot] = s.Holder
		}
		if m := c.slots[slot]; m != nil && m != by && m.holder == s.Holder {
			silent := time.Duration(min(max(s.Ms, 0), noteLife.Milliseconds())) * time.Millisecond
			m.witnessed, m.seen = now, max(m.seen, now-silent)
		}
	}
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }
