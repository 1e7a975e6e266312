package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// Removals are a run of their own, numbered 1, 2, 3 and so on, since they are never sealed and outlast a short retention.
// Each is a Record with no id, whose Stored is when it may be forgotten. The archive does not read its Body.

// pageRemovals is about 150 kB.
const pageRemovals = 1000

// Open stays under these prefixes stand for removals that were dropped early, or may have been.
const ForgottenPrefix, ForgettingPrefix = "*forgotten/", "*forgetting/"

// standsForRemovals reports whether one must be kept, as they would have been, however short the retention is.
func standsForRemovals(stay Record, now int64) bool {
	marks := strings.HasPrefix(stay.ID, ForgottenPrefix) || strings.HasPrefix(stay.ID, ForgettingPrefix)
	return marks && now < stay.Stored+meet.RemovalLife.Milliseconds()
}

// Removal returns the Submission that keeps a removal until the given time.
func Removal(body []byte, until int64) Submission { return Submission{Born: until, Body: body} }

// IsRemoval reports whether Removal made s.
func (s Submission) IsRemoval() bool { return s.ID == "" }

func removalKey(p Position) []byte { return positionKey('r', p) }

func (c *change) addRemoval(r Record) error {
	c.Removals = r.Position
	return c.batch.Set(removalKey(r.Position), appendRecord(nil, r), nil)
}

// removals returns a page of those after a number.
func removals(r pebble.Reader, s State, after Position) (found []Record, err error) {
	after = min(max(after, s.Lapsed), s.Removals)
	err = each(r, removalKey(after+1), removalKey(s.Removals+1), func(key, value []byte) (bool, error) {
		d := decoder{rest: bytes.Clone(value)}
		found = append(found, d.record(Position(binary.BigEndian.Uint64(key[1:]))))
		return len(found) < pageRemovals, d.finish()
	})
	return found, err
}

// Removals returns a page of those that this copy has after a number, even in the middle of a refill.
func (a *Archive) Removals(after Position) ([]Record, error) {
	return view(a, func(r pebble.Reader, s State) ([]Record, error) { return removals(r, s, after) })
}

// expireRemovals forgets some of the oldest removals, as far as they are due by a date.
func (c *change) expireRemovals(r pebble.Reader, date int64) error {
	last := c.Lapsed
	err := each(r, removalKey(last+1), removalKey(min(last+atOnce, c.Removals)+1), func(_, value []byte) (due bool, _ error) {
		d := decoder{rest: value}
		if due = d.record(last+1).Stored < date; due {
			last++
		}
		return due, d.finish()
	})
	return errors.Join(err, c.forgetRemovals(last))
}

func (c *change) forgetRemovals(last Position) (err error) {
	if last > c.Lapsed {
		err = c.batch.DeleteRange(removalKey(c.Lapsed+1), removalKey(last+1), nil)
	}
	c.Lapsed, c.Removals = last, max(c.Removals, last)
	return err
}

// StaysUnder returns the ids of the open stays that begin with a prefix.
func (a *Archive) StaysUnder(prefix string) ([]string, error) { return staysUnder(a.db, prefix) }
