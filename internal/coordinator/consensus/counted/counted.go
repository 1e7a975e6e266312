// Package counted shows up a Pebble database that has lost some writes but kept later ones.
//
// Pebble takes any damage to its manifest for a torn write. It forgets the tables that are named from there on,
// and replays its newest log over the hole. So each batch both sets its number, and adds one to a sum.
// The two agree unless a batch is missing from the middle.
package counted

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2"
)

// Keys is the prefix of the two keys. It should sort beside one that every batch writes anyway, or compactions grow.
type Keys string

func (k Keys) number() []byte { return []byte(k + "#") }
func (k Keys) sum() []byte    { return []byte(k + "+") }

// Commit commits a batch, and counts it. Only one may be under way for a database.
func (k Keys) Commit(db *pebble.DB, b *pebble.Batch, o *pebble.WriteOptions) error {
	n, err := read(db, k.number())
	if err = errors.Join(err, b.Set(k.number(), (n+1).bytes(), nil), b.Merge(k.sum(), count(1).bytes(), nil)); err != nil {
		return err
	}
	return b.Commit(o)
}

// Check returns an error if a database lacks a batch from before its last.
func (k Keys) Check(db *pebble.DB) error {
	n, err1 := read(db, k.number())
	sum, err2 := read(db, k.sum())
	if err := errors.Join(err1, err2); err != nil || sum == n {
		return err
	}
	return fmt.Errorf("a database is corrupt: it has only %d of its %d writes", sum, n)
}

func read(db *pebble.DB, key []byte) (n count, _ error) {
	value, closer, err := db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	n.MergeNewer(value)
	return n, closer.Close()
}

// Merger keeps the sum short. A value is a run of numbers, so it may stand in for Pebble's own, which only joins them.
var Merger = &pebble.Merger{Name: pebble.DefaultMerger.Name, Merge: func(_, value []byte) (pebble.ValueMerger, error) {
	n := new(count)
	return n, n.MergeNewer(value)
}}

// A count is a pebble.ValueMerger.
type count uint64

func (n count) bytes() []byte { return binary.BigEndian.AppendUint64(nil, uint64(n)) }

func (n *count) MergeNewer(value []byte) error {
	for ; len(value) >= 8; value = value[8:] {
		*n += count(binary.BigEndian.Uint64(value))
	}
	return nil
}

func (n *count) MergeOlder(value []byte) error          { return n.MergeNewer(value) }
func (n *count) Finish(bool) ([]byte, io.Closer, error) { return n.bytes(), nil, nil }
