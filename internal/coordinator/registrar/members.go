package registrar

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A member is the newest holder of a slot that this registrar knows of, and what it has said here.
type member struct {
	roster.Member
	// first is the version of its first place, as Joined is the date. left, unless it is 0, is the call's version when it ended.
	first, left time.Duration
	// out says that it did not end by itself, and so is not here to settle.
	out bool
	// believed says that this registrar has had it from the party, and not from its roster.
	believed bool
	// came says that it has shown some place, here. Otherwise no answer may ever have reached it, and then it files no report.
	came    bool
	inTouch bool
	// These are by this registrar's clock. heard is its last Hello. A peer said at witnessed that it last heard it at seen.
	arrived, heard, witnessed, seen time.Duration
	// heardIn is the roster's history when it last said Hello here.
	heardIn time.Duration

	region string
	// sum stands for the removals that it has said it knows of.
	sum  uint64
	said uint64 // the version of its newest Hello
	note meet.Note
	// sealedAt is when the sealed part of its note was written.
	sealedAt time.Duration
	waiting  bool
}

func (c *call) find(test func(*member) bool) *member {
	for _, m := range c.slots {
		if m != nil && !m.out && test(m) {
			return m
		}
	}
	return nil
}

func (c *call) member(stay roster.Stay) *member {
	return c.find(func(m *member) bool { return m.Stay() == stay })
}

// follow brings a call's slots up to date with the roster.
func (d *Registrar) follow(now time.Duration, c *call) {
	defer d.notifyMisled(now, c.id, c.slots)
	for slot, r := range d.roster.Call(c.id).Slots {
		if r == nil {
			continue
		}
		if c.outdoneBy(*r) {
			c.seat(now, *r)
		}
		switch m := c.slots[slot]; {
		case m == nil || m.Version != r.Version || r.Left == "":
		case r.Left == roster.HungUp || r.Left == roster.Filed:
			c.leave(m, r.LeftAt)
		case r.Left == roster.Timeout && !m.out: // one that waits to meet it may hear no notification
			c.putOut(m, r.LeftAt)
			c.wakeAllBut(m)
		default:
			c.putOut(m, r.LeftAt)
		}
	}
	for _, m := range c.slots {
		if m != nil && d.roster.Void(c.id, m.Badge) != "" {
			c.putOut(m, now)
		}
	}
}

// believe takes a place that is newer than any that this registrar's roster has: that is behind, or has lost it. It returns nil for any other.
func (d *Registrar) believe(now time.Duration, c *call, r roster.Member) *member {
	end, ended := d.roster.Ended(c.id, r.Stay())
	if lost := end.Final || ended && end.Returns >= r.Returns; lost || !c.outdoneBy(r) {
		return nil
	}
	defer d.notifyMisled(now, c.id, c.slots)
	return c.seat(now, r)
}

// notifyMisled is for those whom this registrar, when it was behind, told that they had their places. They have no reason to ask again.
func (d *Registrar) notifyMisled(now time.Duration, call string, were [wire.Places]*member) {
	for _, m := range were {
		if m != nil && m.out && m.believed {
			m.believed = false
			d.notifyInTurn(now, call, uint32(now), misledFor)
		}
	}
}

// outdoneBy reports whether a place is newer than that of whoever has its slot or its name.
func (c *call) outdoneBy(r roster.Member) bool {
	for _, m := range c.slots {
		if m != nil && (m.Slot == r.Slot || m.Party == r.Party) && m.Version >= r.Version {
			return false
		}
	}
	return true
}

func (c *call) seat(now time.Duration, r roster.Member) *member {
	n := &member{Member: r, first: r.Version, arrived: now}
	if i := slices.IndexFunc(c.former, func(f former) bool { return f.stay == r.Stay() }); i >= 0 {
		n.Joined = c.former[i].joined
	} else if r.Returns > 0 { // this registrar cannot tell when it first joined, so it leaves it to the parties to know whom they have met
		n.Joined = min(r.Joined, time.Duration(r.Issued)*time.Second)
	}
	for _, m := range c.slots {
		if m != nil && m.Stay() == r.Stay() {
			n.first, n.Joined, n.came = m.first, m.Joined, m.came
		}
		if m != nil && (m.Slot == r.Slot || m.Party == r.Party) {
			c.putOut(m, r.Version)
		}
	}
	c.slots[r.Slot] = n
	return n
}

func (c *call) putOut(m *member, at time.Duration) {
	if m.out {
		return
	}
	c.wake(m)
	if m.out, m.left, m.note = true, cmp.Or(m.left, at), (meet.Note{}); m.came {
		c.former = append(slices.Delete(c.former, 0, max(len(c.former)+1-mostFormer, 0)), former{m.Stay(), m.Joined, m.left, m.Version, m.sum})
	}
}

// mostFormer are remembered of a call, at formerSize bytes each.
const mostFormer, formerSize = 2 * wire.Places, 48

// A former is a stay that took a place, and whose note is gone.
type former struct {
	stay                  roster.Stay
	joined, left, version time.Duration
	sum                   uint64
}

// unheard names those that were in the call with m, which may have been out of touch for all of that time.
func (c *call) unheard(m *member) (stays []string) {
	for _, f := range c.former {
		if f.left > m.first && c.find(func(o *member) bool { return o.Number == f.stay.Number }) == nil {
			stays = append(stays, report.StayName(f.stay.Number))
		}
	}
	return stays
}

// leave ends a stay that may still have something to say to its peers.
func (c *call) leave(m *member, at time.Duration) {
	if m.left != 0 {
		return
	}
	if m.left = at; !m.came && m.note.Version != 0 { // its note now says Withdrawn
		c.versions[m.Slot]++
		m.note.Version = c.versions[m.Slot]
		c.wakeAllBut(m)
	}
}

// others returns the places from before m's that it may meet, and those of stays that have ended since it joined.
// A registrar that has yet to apply m's join names none, since it may list one that was removed before then.
func (d *Registrar) others(c *call, m *member) (earlier, over []meet.Version) {
	r := d.roster.Call(c.id)
	if r.Slots[m.Slot] == nil || r.Slots[m.Slot].Version < m.Version {
		return nil, nil
	}
	for _, o := range r.Slots {
		if o == nil || o.Slot == m.Slot || !o.Present() && o.LeftAt < m.first {
			continue
		}
		if o.Version < m.Version {
			earlier = append(earlier, meet.Version(o.Version))
		}
		if o.Left == roster.HungUp || o.Left == roster.Filed || o.Left == roster.Revoked {
			over = append(over, meet.Version(o.Version))
		}
	}
	for _, f := range c.former { // while its device has a later stay here, that one takes over from it
		end, _ := d.roster.Ended(c.id, f.stay)
		hidden := end.Final && r.Find(func(o *roster.Member) bool { return o.Holder == f.stay.Holder }) == nil
		if v := meet.Version(f.version); hidden && f.left > m.first && !slices.Contains(over, v) {
			over = append(over, v)
		}
	}
	return earlier, over
}

// returned lists the later places whose keys are retired, of stays that began in m's visit. Their certificates show only when they came back.
func (d *Registrar) returned(c *call, m *member) (places []meet.Version) {
	for o := range d.roster.Call(c.id).Members() {
		back := c.member(o.Stay())
		if back == nil || o.Returns == 0 || o.Version <= m.first {
			continue
		}
		retired := o.Signer != "" && d.roster.Keys().Excludes(o.Signer)
		if retired && m.Continues(o.Badge, seconds(back.Joined)) {
			places = append(places, meet.Version(o.Version))
		}
	}
	return places
}

// Silent reports whether a peer has told this registrar that it has lost a member, and there has been no news of it since.
func (d *Registrar) Silent(call string, stay roster.Stay) bool {
	if c := d.board.get(call); c != nil {
		m := c.member(stay)
		return m != nil && m.witnessed-max(m.seen, m.heard) >= meet.FreeAfter
	}
	return false
}

// Stale reports whether a member is known only from a disk that may be old: it may have left since.
func (d *Registrar) Stale(name string, m *roster.Member) bool {
	if !d.roster.Inherited(name, m) {
		return false
	}
	own := cmp.Or(d.board.get(name), new(call)).member(m.Stay())
	return own == nil || max(own.heard, own.heardIn) < d.roster.Founded
}
