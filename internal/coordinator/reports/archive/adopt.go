package archive

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/harborline/harborline/internal/sys/kv"
)

// A restored archive takes in the files that were sealed after its backup, before any other copy is made of it. Where it has
// other reports than a file has, its own are parked, and follow the last file. Each step may be interrupted, and taken again.

// parkedKey starts as a recordKey does, and so sorts as those did.
func parkedKey(r Record) []byte { return append(positionKey('w', r.Position), r.ID...) }

// Agreeing returns how many of a run of records, from the first, the archive has in the same places.
func (a *Archive) Agreeing(run []Record) (int, error) {
	return view(a, func(r pebble.Reader, s State) (n int, err error) {
		err = scan(r, run[0].Position-1, min(run[len(run)-1].Position, s.Last), func(own Record) bool {
			other := run[n]
			same := own.Position == other.Position && own.Stored == other.Stored && own.ID == other.ID
			if !same || !bytes.Equal(own.Body, other.Body) {
				return false
			}
			n++
			return true
		})
		return n, err
	})
}

// MakeWay is given the records of the file that is to be adopted, a run at a time.
func (a *Archive) MakeWay(run []Record) error {
	n, err := a.Agreeing(run)
	if err != nil || n == len(run) {
		return err
	}
	if err := a.parkFrom(run[n].Position); err != nil {
		return err
	}
	return a.update(a.db.NewBatch(), func(c *change) error {
		for _, r := range run[n:] {
			parked, err := kv.Get(a.db, idKey(r.ID))
			if bytes.HasPrefix(parked, []byte("w")) {
				err = errors.Join(c.batch.Delete(parked, nil), c.batch.Delete(idKey(r.ID), nil))
			}
			if err := errors.Join(err, c.closeStays(r.ID)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (a *Archive) parkFrom(from Position) (err error) {
	for a.State().Last >= from && err == nil {
		err = a.update(a.db.NewBatch(), func(c *change) error { return c.park(max(from, c.Last-min(c.Last, atOnce))) })
	}
	return err
}

// park takes the records from a position on out of the order.
func (c *change) park(from Position) (failed error) {
	err := scan(c.read, from-1, c.Last, func(r Record) bool {
		key := parkedKey(r)
		failed = errors.Join(c.batch.Set(key, appendRecord(nil, r), nil), c.batch.Set(idKey(r.ID), key, nil), c.batch.Delete(recordKey(r.Position), nil))
		return failed == nil
	})
	c.Last, c.Records, c.Untold, c.JumpedAt = from-1, from-1, min(c.Untold, from), min(c.JumpedAt, from-1)
	return errors.Join(err, failed)
}

// Expire forgets all that was stored before a time, and leaves no sealed record untidied.
func (a *Archive) Expire(horizon int64) (err error) {
	for more := true; more && err == nil; {
		err = a.update(a.db.NewBatch(), func(c *change) (err error) {
			// The log's time may have been left in a jump back, so each report goes by its own date.
			jumpedAt := c.JumpedAt
			c.JumpedAt = 0
			more, err = c.expire(a.db, horizon)
			c.JumpedAt = jumpedAt
			return err
		})
	}
	return errors.Join(err, a.tidyAll())
}

// PassOver makes a gap of the positions from the last sealed one up to another, with one of a gap's names. It expires as a file of that date would.
func (a *Archive) PassOver(last Position, name string, newest int64) error {
	first := a.State().Sealed + 1
	if err := a.parkFrom(first); err != nil {
		return err
	}
	return a.Adopt(File{Name: name, First: first, Last: last, Newest: newest}, nil, newest, 0)
}

// Adopt makes a file the next sealed one, once MakeWay has had all of its records.
// It is told the earliest of their dates, and the most that any is before an earlier record's.
func (a *Archive) Adopt(f File, index []byte, oldest, setback int64) error {
	if err := a.tidyAll(); err != nil {
		return err
	}
	before, err := a.FileAt(a.State().Sealed)
	if err != nil {
		return err
	}
	err = a.update(a.db.NewBatch(), func(c *change) error {
		c.Sealed, c.Last, c.Records = f.Last, max(c.Last, f.Last), max(c.Records, f.Last)
		c.Now, c.Until = max(c.Now, f.Newest), max(c.Until, f.Newest)
		if c.JumpedTo = max(c.JumpedTo, c.Now); max(before.Newest-oldest, setback) > jump {
			c.JumpedAt = c.Last
		}
		return c.addFile(f)
	})
	if err := errors.Join(err, a.tidyAll()); err != nil {
		return err
	}
	return a.Index(f, index)
}

// Unpark puts the parked records at the end.
func (a *Archive) Unpark() (err error) {
	for left := 0; left == 0 && err == nil; {
		left = atOnce
		err = a.update(a.db.NewBatch(), func(c *change) error {
			return each(a.db, []byte("w"), []byte("x"), func(key, value []byte) (bool, error) {
				d := decoder{rest: value}
				c.Last, left = c.Last+1, left-1
				r, until := d.record(c.Last), c.Until
				if r.Stored < c.Now-jump { // a search must not take the dates to be in order
					c.JumpedAt, c.JumpedTo = c.Last, max(c.JumpedTo, c.Now)
				}
				err := errors.Join(c.add(r), d.finish(), c.batch.Delete(key, nil))
				c.Until = until
				return left > 0, err
			})
		})
	}
	return err
}
