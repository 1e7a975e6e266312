package registrar

import (
	"bytes"
	"container/list"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// noteLife is how long after a call's last Hello a late party can still find the others.
	noteLife = 12 * time.Hour
	// settlingHold is short because what a party has seen may have been numbered before
	// this registrar restarted, and then hasNews misses a tally that the party is waiting for.
	settlingHold = 2 * time.Second
	// lastVersion keeps a party from making its slot's counter wrap, for whoever has the slot next.
	lastVersion = 1 << 52
	// About what a call and each of its members or askers cost in memory, before any note.
	callOverhead, memberOverhead = 300, 320
)

// A call is what the parties of one call have left at this registrar.
type call struct {
	id    string
	heard time.Duration
	bytes int
	slots [wire.Places]*member
	// askers wait for the log.
	askers  []*asker
	former  []former
	rumours []rumour
	// versions are those of each slot's newest note, whoever left it.
	versions [wire.Places]uint64
	// queued has a bit for each registrar that the call waits to be sent to.
	queued uint64
	// finished says that it was over when it last changed, and listed how often it is among the board's finished.
	finished bool
	listed   int32
	// woken gathers an Answer's Wake.
	woken []string
}

// region is the call's home: the region of its lowest slot.
func (c *call) region() string {
	if m := c.find(func(m *member) bool { return m.heard != 0 }); m != nil {
		return m.region
	}
	return ""
}

// keep takes a member's note, and wakes the others if it says something new.
func (c *call) keep(now time.Duration, m *member, n meet.Note) {
	if at := now - n.Age(); at < m.sealedAt || !bytes.Equal(n.Sealed, m.note.Sealed) {
		m.sealedAt = at
	}
	if m.note.Version != 0 && bytes.Equal(n.Where, m.note.Where) && bytes.Equal(n.Sealed, m.note.Sealed) {
		return
	}
	c.versions[m.Slot] = max(c.versions[m.Slot]+1, min(n.Version, lastVersion))
	m.note = meet.Note{Slot: m.Slot, Party: m.Party, Holder: m.Holder, Stay: m.Number, Key: bytes.Clone(n.Key), Version: c.versions[m.Slot], Where: bytes.Clone(n.Where), Sealed: bytes.Clone(n.Sealed)}
	c.wakeAllBut(m)
}

// notesFor returns the notes of the parties that have been in the call with m.
func (c *call) notesFor(now time.Duration, m *member) (notes []meet.Note) {
	for _, o := range c.slots {
		if m.reads(o) {
			n := o.note
			n.Left = o.left != 0
			if n.Offered, n.Withdrawn = !o.came, !o.came && o.left != 0; len(n.Sealed) > 0 {
				n.AgeMs = max(now-o.sealedAt, 0).Milliseconds()
			}
			notes = append(notes, n)
		}
	}
	return notes
}

// reads keeps names and addresses from the parties that may not meet, or were never in the call together.
func (m *member) reads(o *member) bool {
	if o == nil || o == m || o.note.Version == 0 {
		return false
	}
	return (o.left == 0 || o.left >= m.first) && m.meets(o)
}

// meets reports whether two members are of one visit, and their tokens let them meet when the later one joined.
func (m *member) meets(o *member) bool {
	return m.Visit == o.Visit && m.Meets(o.Badge, seconds(max(m.Joined, o.Joined)))
}

// apart says why m cannot meet a party that has checked in on time, if there is one.
func (c *call) apart(now time.Duration, m *member) meet.Apart {
	for _, o := range c.slots {
		if there := o != nil && o.left == 0 && now-o.heard <= meet.CheckInEvery; there && o != m && !m.meets(o) {
			return meet.Outdated
		}
	}
	return ""
}

// hasNews reports whether another party's note is newer than the one seen.
func (c *call) hasNews(m *member, seen meet.BySlot[uint64]) bool {
	return c.find(func(o *member) bool { return m.reads(o) && o.note.Version > seen[o.Slot] }) != nil
}

// settling reports whether m and some other party have both left tallies here.
func (c *call) settling(m *member) bool {
	return len(m.note.Sealed) > 0 && c.find(func(o *member) bool { return o != m && len(o.note.Sealed) > 0 }) != nil
}

func (c *call) wake(m *member) {
	if m.waiting {
		m.waiting, c.woken = false, append(c.woken, m.Party)
	}
}

func (c *call) wakeAllBut(but *member) {
	for _, m := range c.slots {
		if m != nil && m != but {
			c.wake(m)
		}
	}
}

func (c *call) takeWoken() (woken []string) {
	woken, c.woken = c.woken, nil
	return woken
}

func (c *call) size() int {
	n := callOverhead + len(c.id) + memberOverhead*len(c.askers) + formerSize*(len(c.former)+len(c.rumours))
	for _, m := range c.slots {
		if m != nil {
			n += memberOverhead + len(m.region) + len(m.Party) + len(m.note.Key) + len(m.note.Where) + len(m.note.Sealed)
		}
	}
	return n
}

// A board holds calls within a budget of bytes. It forgets the notes of those that are over, and then of those heard from longest ago.
type board struct {
	byID          map[string]*list.Element
	byAge         list.List
	bytes, budget int
	// finished were over when they were put here, oldest first. There is one for each finishedEvery bytes of the budget.
	finished []*call
}

// finishedEvery gives those about a tenth of it, which is a minute of a fleet's.
const finishedEvery = 16 << 10

// over reports whether nobody is in the call, or waits to be.
func (c *call) over() bool {
	return len(c.askers) == 0 && c.find(func(m *member) bool { return m.left == 0 }) == nil
}

func (b *board) forget(c *call) {
	b.byAge.Remove(b.byID[c.id])
	delete(b.byID, c.id)
	b.bytes -= c.bytes
}

// get returns a call, or nil.
func (b *board) get(id string) *call {
	if e := b.byID[id]; e != nil {
		return e.Value.(*call)
	}
	return nil
}

// touch returns the call, which it adds if need be, and marks it as just heard.
func (b *board) touch(now time.Duration, id string) *call {
	e := b.byID[id]
	if e == nil {
		e = b.byAge.PushBack(&call{id: id})
		b.byID[id] = e
	}
	b.byAge.MoveToBack(e)
	c := e.Value.(*call)
	c.heard = now
	return c
}

// settle counts c's new size, and forgets calls that are too old or too many.
func (b *board) settle(now time.Duration, c *call) {
	size := c.size()
	b.bytes, c.bytes = b.bytes+size-c.bytes, size
	was := c.finished
	if c.finished = c.over(); c.finished && !was {
		b.finished, c.listed = append(b.finished, c), c.listed+1
	}
	for ; len(b.finished) > max(b.budget/finishedEvery, 1); b.finished = b.finished[1:] {
		o := b.finished[0]
		if o.listed--; o.listed == 0 && o.finished && b.get(o.id) == o {
			b.forget(o)
		}
	}
	for {
		oldest := b.byAge.Front().Value.(*call)
		if oldest == c || b.bytes <= b.budget && now-oldest.heard <= noteLife {
			return
		}
		b.forget(oldest)
	}
}
