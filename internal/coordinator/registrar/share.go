package registrar

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A party greets one registrar, which sends the state of that call to each of the others. That needs no leader.
// Of two states of a member the one with the newer Hello wins, so a batch may be late, lost or doubled.

const (
	// mostUnshared calls wait for one coordinator. The oldest is then dropped, and goes with its next check-in.
	mostUnshared = 100_000
	// batchBytes bounds a batch, as the board counts them.
	batchBytes = 2 << 20
)

// A Batch is what one registrar has heard of some calls.
type Batch struct {
	From  int          `json:"from"`
	Calls []sharedCall `json:"calls"`
}

type sharedCall struct {
	ID      string         `json:"id"`
	Members []sharedMember `json:"members"`
}

// A sharedMember has a member's fields. Its times are ages, since no two registrars have the same clock, and nil is never.
type sharedMember struct {
	Member    roster.Member  `json:"member"`
	Came      bool           `json:"came,omitempty"`
	InTouch   bool           `json:"in_touch,omitempty"`
	Left      time.Duration  `json:"left,omitempty"`
	Heard     *time.Duration `json:"heard,omitempty"`
	Witnessed *time.Duration `json:"witnessed,omitempty"`
	Seen      *time.Duration `json:"seen,omitempty"`
	Region    string         `json:"region,omitempty"`
	Sum       uint64         `json:"sum,omitempty"`
	Said      uint64         `json:"said,omitempty"`
	Note      meet.Note      `json:"note,omitzero"`
}

func (s sharedMember) is(m *member) bool {
	return m.Stay() == s.Member.Stay() && m.Place == s.Member.Place
}

// share queues a call for all the other registrars.
func (d *Registrar) share(c *call) {
	for to := range d.unshared {
		d.shareWith(to, c)
	}
}

func (d *Registrar) shareWith(to int, c *call) {
	if c == nil || to == d.config.ID || c.queued&(1<<to) != 0 {
		return
	}
	if len(d.unshared[to]) >= mostUnshared {
		d.nextUnshared(to)
	}
	c.queued |= 1 << to
	d.unshared[to] = append(d.unshared[to], c.id)
	if d.config.Queued != nil {
		d.config.Queued(to)
	}
}

// nextUnshared takes the oldest call off a queue. It returns nil if that has been forgotten.
func (d *Registrar) nextUnshared(to int) *call {
	c := d.board.get(d.unshared[to][0])
	if d.unshared[to] = d.unshared[to][1:]; c != nil {
		c.queued &^= 1 << to
	}
	return c
}

// Share returns the next batch for another registrar's Merge, and false if there is none.
func (d *Registrar) Share(now time.Duration, to int) (Batch, bool) {
	b := Batch{From: d.config.ID}
	for bytes := 0; len(d.unshared[to]) > 0 && bytes < batchBytes; {
		if c := d.nextUnshared(to); c != nil {
			b.Calls, bytes = append(b.Calls, c.shared(now)), bytes+c.bytes
		}
	}
	return b, len(b.Calls) > 0
}

// ShareAgain takes back a batch that may not have arrived.
func (d *Registrar) ShareAgain(to int, b Batch) {
	for _, s := range b.Calls {
		d.shareWith(to, d.board.get(s.ID))
	}
}

func (c *call) shared(now time.Duration) sharedCall {
	age := func(at time.Duration) *time.Duration {
		if at == 0 {
			return nil
		}
		return new(now - at)
	}
	s := sharedCall{ID: c.id}
	for _, m := range c.slots {
		if m == nil || m.out {
			continue
		}
		s.Members = append(s.Members, sharedMember{
			Member: m.Member, Came: m.came, InTouch: m.inTouch, Left: m.left, Region: m.region, Sum: m.sum, Said: m.said,
			Heard: age(m.heard), Witnessed: age(m.witnessed), Seen: age(m.seen),
			Note: meet.Note{Key: m.note.Key, Version: m.note.Version, Where: m.note.Where, Sealed: m.note.Sealed, AgeMs: (now - m.sealedAt).Milliseconds()},
		})
	}
	return s
}

// Merge takes another registrar's batch.
func (d *Registrar) Merge(now time.Duration, b Batch) (a Applied) {
	if b.From < 0 || b.From >= len(d.unshared) {
		return a
	}
	for _, s := range b.Calls {
		c := d.board.touch(now, s.ID)
		d.follow(now, c)
		for _, m := range s.Members {
			d.merge(now, c, m)
		}
		if c.find(s.lacks) != nil { // that registrar has restarted, or has forgotten the call
			d.shareWith(b.From, c)
		}
		a.wake(c)
		d.board.settle(now, c)
	}
	return a
}

// lacks reports whether the sender knows of a member's place, and not of what it has said.
func (s sharedCall) lacks(m *member) bool {
	return m.heard != 0 && slices.ContainsFunc(s.Members, func(o sharedMember) bool { return o.is(m) && o.Heard == nil })
}

func (d *Registrar) merge(now time.Duration, c *call, s sharedMember) {
	at := func(age *time.Duration) time.Duration {
		if age == nil {
			return 0
		}
		return now - *age
	}
	// A place that was shown there is as good as one shown here. But a registrar that was cut off also remembers stays whose ends have been forgotten.
	if shown := s.Came && now-at(s.Heard) < leaveFor; shown && s.Member.Slot < wire.Places && d.roster.Void(c.id, s.Member.Badge) == "" {
		d.believe(now, c, s.Member)
	}
	m := c.find(s.is)
	if m == nil {
		return
	}
	m.came = m.came || s.Came
	m.heard, m.witnessed, m.seen = max(m.heard, at(s.Heard)), max(m.witnessed, at(s.Witnessed)), max(m.seen, at(s.Seen))
	if s.Said > m.said {
		m.said, m.region, m.inTouch, m.sum = s.Said, s.Region, s.InTouch, s.Sum
		c.keep(now, m, s.Note)
	}
	if s.Left != 0 {
		c.leave(m, s.Left)
	}
}
