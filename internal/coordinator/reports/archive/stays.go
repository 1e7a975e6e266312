package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/harborline/harborline/internal/sys/kv"
)

// A stay is open from when a coordinator gives it a place until its report is stored, or would have expired. It is a Record
// with that report's id and no Body. So the open stays are those under way and those that crashed, and they are never sealed.
//
// They are numbered in the order of the log, with gaps where they have closed. A copy that is refilled may lack one
// whose report it has yet to apply, or keep one whose report it never had on its disk. So a reader takes the reports away from them.

const (
	// pageStays is about 150 kB, and sweptAtOnce a second is far more than crash.
	pageStays, sweptAtOnce = 2048, 512
	// One token has at most mostOpen stays of each kind. Any more are one that never closes, named tooMany.
	// That is above the 100 joins that a token may make at once.
	mostOpen, tooMany = 128, "more"
	// staysID is no report's.
	staysID = "+"
)

// What more is known of a stay is another open stay, whose id has one of these after it. So they may come in any order, and its report closes all.
const (
	// Shown: the party did take its place. Withdrawn: it has ended without one.
	Shown, Withdrawn = "+", "!"
	// Disclaimed: the stay has signed that it had none. That outweighs Shown. Only older disks have it.
	Disclaimed = "^"
)

// SplitStay returns the id of an open stay's report, and what follows that.
func SplitStay(id string) (report, kind string) {
	report = strings.TrimRight(id, Shown+Withdrawn+Disclaimed)
	return report, id[len(report):]
}

// IsTooMany reports whether an id stands for a token's stays beyond those that are told apart.
func IsTooMany(id string) bool { return strings.HasSuffix(id, tooMany) }

// Overflow begins the ids of the open stays that stand for any of a call's which a queue had no room for. One call in 65,536 shares them.
func Overflow(call string) string {
	h := hashOf(call)
	return fmt.Sprintf("*%x/-", h[:2])
}

// Stays returns the Submission that opens some stays, given the ids of their reports, a line each.
func Stays(lines []byte) Submission { return Submission{ID: staysID, Body: lines} }

func stayKey(p Position) []byte  { return positionKey('o', p) }
func stayIDKey(id string) []byte { return append([]byte("t"), id...) }

// submitStays numbers every one, so that copies which differ on what is open still agree on the numbers.
func (c *change) submitStays(now int64, lines []byte) error {
	for line := range bytes.Lines(lines) {
		c.Opened++
		c.Stays = c.Opened
		id := string(bytes.TrimSuffix(line, []byte("\n")))
		if has, err := knows(c.batch, id); err != nil {
			return err
		} else if has {
			continue
		}
		token := id[:strings.LastIndexByte(id, '-')+1]
		open, err := staysUnder(c.batch, token)
		_, kind := SplitStay(id)
		if open = slices.DeleteFunc(open, func(o string) bool { _, k := SplitStay(o); return k != kind }); len(open) >= mostOpen {
			id = token + tooMany + kind
		}
		if err == nil && !slices.Contains(open, id) {
			err = c.openStay(Record{Position: c.Opened, Stored: now, ID: id})
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// knows reports whether a stay is open, or its report is among the records.
func knows(r pebble.Reader, id string) (bool, error) {
	key, err := kv.Get(r, stayIDKey(id))
	if key == nil && err == nil {
		report, _ := SplitStay(id)
		key, err = kv.Get(r, idKey(report))
	}
	return key != nil, err
}

func (c *change) openStay(r Record) error {
	key := stayKey(r.Position)
	return errors.Join(c.batch.Set(key, appendRecord(nil, r), nil), c.batch.Set(stayIDKey(r.ID), key, nil))
}

// closeStays is given the id of a report.
func (c *change) closeStays(id string) error {
	return errors.Join(c.closeStay(id), c.closeStay(id+Shown), c.closeStay(id+Withdrawn), c.closeStay(id+Disclaimed))
}

func (c *change) closeStay(id string) error {
	key, err := kv.Get(c.read, stayIDKey(id))
	if key == nil {
		return err
	}
	return errors.Join(c.batch.Delete(key, nil), c.batch.Delete(stayIDKey(id), nil))
}

func staysUnder(r pebble.Reader, prefix string) (ids []string, err error) {
	err = each(r, stayIDKey(prefix), append(stayIDKey(prefix), 0xff), func(key, _ []byte) (bool, error) {
		ids = append(ids, string(key[1:]))
		return true, nil
	})
	return ids, err
}

// stays returns up to most of those after a number, and the number up to which it has left out none.
func stays(r pebble.Reader, s State, after Position, most int) (found []Record, upTo Position, err error) {
	err = each(r, stayKey(min(after, s.Stays)+1), stayKey(s.Stays+1), func(key, value []byte) (bool, error) {
		d := decoder{rest: bytes.Clone(value)}
		found = append(found, d.record(Position(binary.BigEndian.Uint64(key[1:]))))
		return len(found) < most, d.finish()
	})
	if len(found) == most {
		return found, found[most-1].Position, err
	}
	return found, s.Stays, err
}

// sweepStays looks at the next few, round and round, and forgets those that are due. One that a wrong clock dated ahead is dated again.
func (a *Archive) sweepStays(c *change, cmd Command) error {
	found, upTo, err := stays(a.db, c.State, a.swept, sweptAtOnce)
	if a.swept = upTo; upTo == c.Stays {
		a.swept = 0
	}
	for _, r := range found {
		if r.Stored < cmd.Horizon && !standsForRemovals(r, cmd.Now) {
			err = errors.Join(err, c.closeStay(r.ID))
		} else if r.Stored > cmd.Now+jump {
			r.Stored = cmd.Now
			err = errors.Join(err, c.batch.Set(stayKey(r.Position), appendRecord(nil, r), nil))
		}
	}
	return err
}

// absorbStays takes what comes next from another copy's page.
func (a *Archive) absorbStays(p Page) error {
	return a.update(a.db.NewIndexedBatch(), func(c *change) error {
		if p.StaysAfter > c.Stays {
			return nil
		}
		for _, r := range p.Stays {
			if r.Position <= c.Stays || r.Position > c.Opened {
				continue
			}
			has, err := knows(c.batch, r.ID)
			if err == nil && !has {
				err = c.openStay(r)
			}
			if err != nil {
				return err
			}
		}
		c.Stays = max(c.Stays, min(p.StaysUpTo, c.Opened))
		return nil
	})
}
