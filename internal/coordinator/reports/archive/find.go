package archive

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/harborline/harborline/internal/sys/kv"
)

// ErrIncomplete refuses a question that this copy cannot answer yet. It is no fault of the disk.
var ErrIncomplete = errors.New("this coordinator is still refilling, or indexing the sealed reports")

// view looks at the archive as it is at one moment.
func view[T any](a *Archive, look func(pebble.Reader, State) (T, error)) (found T, err error) {
	snapshot := a.db.NewSnapshot()
	defer snapshot.Close()
	s, err := readState(snapshot)
	if err != nil {
		return found, err
	}
	return look(snapshot, s)
}

// A Found is what a search of all reports up to Last gave: records, and parts of files that may hold more.
type Found struct {
	Records []Record
	Parts   []Part
	Last    Position
	// Stays are the ids of a call's open stays.
	Stays []string
}

// Find looks for the report with an id.
func (a *Archive) Find(id string) (Found, error) {
	return view(a, func(r pebble.Reader, s State) (Found, error) {
		rec, err := find(r, id)
		if err != nil || rec.Position > s.Expired {
			return Found{Records: []Record{rec}, Last: s.Last}, err
		}
		h := hashOf(id)
		return partsUnder(r, s, h[:callBytes], h[callBytes:])
	})
}

// FindCall looks for a call's reports and open stays. A report may be both among the records and in a part.
func (a *Archive) FindCall(call string) (Found, error) { return a.FindCallWithin(call, math.MaxInt) }

// ErrLarge is returned for a call that has more bytes of reports than were asked for.
var ErrLarge = errors.New("the call has too many bytes of reports")

// FindCallWithin is FindCall, but stops with ErrLarge once it has read more than so many bytes.
func (a *Archive) FindCallWithin(call string, most int) (Found, error) {
	stays, err := staysUnder(a.db, call+"/") // first, so that one which closes meanwhile is among the reports
	others, failed := staysUnder(a.db, Overflow(call))
	if err := errors.Join(err, failed); err != nil {
		return Found{}, err
	}
	found, err := a.findUnder(call+"/", most)
	found.Stays = append(stays, others...)
	return found, err
}

// Expects reports whether a stay is open, given the id of its report.
func (a *Archive) Expects(id string) (bool, error) {
	stays, err := staysUnder(a.db, id)
	return len(stays) > 0, err
}

// FindUnder looks for the reports whose ids begin with a prefix, which includes their call's name and slash.
func (a *Archive) FindUnder(prefix string) (Found, error) { return a.findUnder(prefix, math.MaxInt) }

func (a *Archive) findUnder(prefix string, most int) (Found, error) {
	return view(a, func(r pebble.Reader, s State) (Found, error) {
		found, err := findParts(r, s, CallOf(prefix))
		if err != nil {
			return found, err
		}
		size := 0
		err = each(r, idKey(prefix), above(idKey(prefix)), func(key, _ []byte) (bool, error) {
			rec, err := find(r, string(key[1:]))
			if rec.Position > s.Expired {
				found.Records, size = append(found.Records, rec), size+len(rec.Body)
			}
			return size <= most, err
		})
		if err == nil && size > most {
			err = ErrLarge
		}
		return found, err
	})
}

func findParts(r pebble.Reader, s State, call string) (Found, error) {
	h := hashOf(call)
	return partsUnder(r, s, h[:callBytes], nil)
}

// partsUnder returns the parts, oldest first, that may hold a call's reports, or one of them. It is given the two pieces of a hash.
func partsUnder(r pebble.Reader, s State, call, report []byte) (found Found, err error) {
	if found.Last = s.Last; !s.Searchable() {
		return found, ErrIncomplete
	} else if s.Sealed == s.Expired {
		return found, nil
	}
	prefix, firsts, hasOthers := append([]byte("x"), call...), map[Position]bool{}, false
	note := func(key, _ []byte) (bool, error) {
		if partOf(key) > s.Expired {
			firsts[partOf(key)] = true
		}
		return true, nil
	}
	// Nearly every call that is looked for has no key at all, which this one seek shows.
	err = each(r, prefix, above(prefix), func(key, _ []byte) (bool, error) {
		if hasOthers = !bytes.HasPrefix(key[len(prefix):], []byte(anyReport)); hasOthers {
			return false, nil
		}
		return note(key, nil)
	})
	if prefix = append(prefix, report...); hasOthers && err == nil {
		err = each(r, prefix, above(prefix), note)
	}
	var f File
	for _, first := range slices.Sorted(maps.Keys(firsts)) {
		if first > f.Last && err == nil {
			f, err = fileAt(r, first)
		}
		if err == nil {
			found.Parts = append(found.Parts, f.PartAt(first))
		}
	}
	return found, err
}

// find returns a record, or one at position 0 if there is none.
func find(r pebble.Reader, id string) (Record, error) {
	key, err := kv.Get(r, idKey(id))
	if key == nil {
		return Record{}, err
	}
	value, err := kv.Get(r, key)
	if err != nil {
		return Record{}, err
	}
	d := decoder{rest: value}
	rec := d.record(Position(binary.BigEndian.Uint64(key[1:])))
	if d.finish() != nil || rec.ID != id {
		return Record{}, fmt.Errorf("report %s is indexed but missing: %w", id, ErrCorrupt)
	}
	return rec, nil
}

// List returns the records after a position until their bodies pass size bytes, or else the part of a file where they begin.
func (a *Archive) List(after Position, size int) (Found, error) {
	return view(a, func(r pebble.Reader, s State) (found Found, err error) {
		if after, found.Last = max(after, s.Expired), s.Last; !s.Whole() {
			return found, ErrIncomplete
		}
		for after < s.Dropped {
			f, err := fileAt(r, after+1)
			if err != nil {
				return found, err
			} else if !f.IsGap() {
				found.Parts = []Part{f.PartAt(after + 1)}
				return found, nil
			}
			after = f.Last
		}
		found.Records, err = records(r, after, s.Last, size)
		return found, err
	})
}

func records(r pebble.Reader, after, last Position, size int) (found []Record, err error) {
	err = scan(r, after, last, func(rec Record) bool {
		rec.Body = bytes.Clone(rec.Body)
		found, size = append(found, rec), size-len(rec.Body)
		return size > 0
	})
	return found, err
}
