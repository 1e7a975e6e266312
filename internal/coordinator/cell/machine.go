package cell

import (
	"io"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/mirror"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Apply is consensus.StateMachine's, as are Snapshot, Restore and Found.
func (c *Cell) Apply(record consensus.Entry) []byte {
	c.ApplyAll([]consensus.Entry{record})
	return nil
}

// ApplyAll takes the lock once. If each proposal queued for it among the Hellos, the log would fall seconds behind.
func (c *Cell) ApplyAll(records []consensus.Entry) {
	entries, errs := make([][]roster.Entry, len(records)), make([]error, len(records))
	for i, record := range records {
		entries[i], errs[i] = roster.Decode(record.Data)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, record := range records {
		if errs[i] != nil {
			c.unreadable.CompareAndSwap(nil, &errs[i])
		} else if c.behind() == nil {
			c.apply(record, entries[i])
		}
	}
}

func pointOf(record consensus.Entry) roster.Point {
	return roster.Point{Term: record.Term, Index: record.Index}
}

func (c *Cell) apply(record consensus.Entry, entries []roster.Entry) {
	c.registrar.Roster().Reach(pointOf(record))
	for _, e := range entries {
		date, last := time.Duration(record.Date.UnixNano()), c.registrar.Roster().LastEvent()
		known := c.registrar.Roster().Keys().Known
		applied := c.registrar.Apply(c.Now(), date, e)
		if j := e.Join; j != nil && c.registrar.Roster().LastEvent() > last {
			c.joins.Spend(c.Steady()-max(c.Now()-date, 0), joiner(j.Call, j.Badge.Party, j.Badge.Issued)) // the entry may be old
		}
		// Only once its keys are known can a history tell of one that was taken out before it.
		if applied.Everyone || c.registrar.Roster().Keys().Known != known {
			c.wakeAll()
		}
		if len(applied.Revoked) > 0 {
			c.announce(applied.Revoked)
		}
		for _, w := range applied.Wake {
			c.wake(place{w.Call, w.Party})
		}
		for _, call := range applied.Removed {
			c.wake(place{call: call})
			c.announce(c.registrar.NotifiedByRemoval(call))
		}
	}
}

// announce tells those who watch by UDP of a removal, here and at the other cells.
func (c *Cell) announce(some []meet.Notification) {
	if c.TellWatches(some); c.removed != nil {
		c.removed(some)
	}
}

// TellWatches takes the notifications of a removal in any cell.
func (c *Cell) TellWatches(some []meet.Notification) {
	c.watches.with(func(all *mirror.Watches) { all.Notify(c.Steady(), some) })
}

func (c *Cell) Snapshot() func(io.Writer) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.behind(); err != nil {
		return func(io.Writer) error { return err }
	}
	return c.registrar.Roster().Snapshot()
}

func (c *Cell) Restore(r io.Reader) error {
	state, err := roster.Restore(r)
	if err != nil {
		return err
	}
	var old *roster.State
	c.With(func(d *registrar.Registrar, now time.Duration) {
		old = d.Roster()
		d.Restore(now, state)
		c.unreadable.Store(nil)
		c.wakeAll()
	})
	if old.Founded != state.Founded {
		c.keep(old, state)
	}
	return nil
}

func (c *Cell) Found(since time.Time, steady time.Duration, dates consensus.Dates) {
	c.With(func(d *registrar.Registrar, now time.Duration) {
		all, held := d.Roster(), d.Roster().Founded
		all.FoundAfter(time.Duration(dates.Now.UnixNano()), roster.Gap{From: time.Duration(since.UnixNano()), Until: time.Duration(dates.Latest.UnixNano())}, steady)
		d.Restore(now, all)
		c.salvaged.add(Salvage{Handed: roster.Handed{History: all.Founded, Held: held}})
	})
}

func (c *Cell) behind() error {
	if err := c.unreadable.Load(); err != nil {
		return *err
	}
	return nil
}
