package archive

import (
	"bytes"
	"cmp"
	"encoding/json"

	"github.com/cockroachdb/pebble/v2"
)

// A Query asks for the reports that were stored From one time and before Until: one Party's, or with none all.
type Query struct {
	Party       string
	From, Until int64
}

// Covers reports whether a report that was stored then is in the query's time.
func (q Query) Covers(stored int64) bool { return q.From <= stored && stored < q.Until }

// A Run is one step of a search, which has dealt with all up to a position once any Files have been searched from After.
type Run struct {
	Records           []Record
	Files             []File
	After, UpTo, Last Position
}

// A run looks at runRecords, which is a fraction of a second's work, or gives runFiles of runFileBytes, which are held in memory.
const runRecords, runFiles, runFileBytes = 1 << 17, 8, 48 << 20

// Search makes the run that follows a position. There is no index: the dates narrow the search, and the rest is read. See journal/causes.md.
func (a *Archive) Search(q Query, after Position) (Run, error) {
	return view(a, func(r pebble.Reader, s State) (run Run, err error) {
		if !s.Whole() {
			return run, ErrIncomplete
		}
		run = Run{After: max(after, s.Expired), UpTo: s.Last, Last: s.Last}
		end := min(s.JumpedAt, s.Last) // up to there, dates may be in any order
		if run.After >= end {
			if run.After, _, err = firstStoredAt(r, s, run.After, q.From-jump); err == nil {
				_, end, err = firstStoredAt(r, s, run.After, q.Until+jump)
			}
		}
		switch {
		case err != nil || run.After >= end:
		case run.After < s.Dropped:
			err = run.takeFiles(r, end)
		default:
			err = run.takeRecords(r, q, min(end, run.After+runRecords))
		}
		if run.UpTo >= end && end > s.JumpedAt {
			run.UpTo = s.Last
		}
		return run, err
	})
}

// firstStoredAt finds the first record or file after a position that is not from before a time. It returns the position before that, and its last.
func firstStoredAt(r pebble.Reader, s State, before Position, t int64) (_, last Position, err error) {
	last = s.Last
	for upTo := s.Last; before < upTo && err == nil; {
		middle := before + (upTo-before+1)/2
		f := File{First: middle, Last: middle}
		if middle <= s.Dropped {
			f, err = fileAt(r, middle)
		} else {
			err = scan(r, middle-1, middle, func(rec Record) bool { f.Newest = rec.Stored; return false })
		}
		if f.Newest < t {
			before = f.Last
		} else {
			upTo, last = f.First-1, f.Last
		}
	}
	return before, last, err
}

func (run *Run) takeFiles(r pebble.Reader, end Position) error {
	all, err := files(r, run.After, runFiles)
	size := int64(0)
	for i, f := range all {
		if size += f.Size; i > 0 && (f.First > end || size > runFileBytes) {
			break
		}
		run.Files, run.UpTo = all[:i+1], f.Last
	}
	if len(all) == 0 {
		return cmp.Or(err, ErrCorrupt)
	}
	return err
}

func (run *Run) takeRecords(r pebble.Reader, q Query, end Position) error {
	name, _ := json.Marshal(q.Party) // a string always can be
	field, room := append([]byte(`"party":`), name...), PageBytes
	run.UpTo = end
	return scan(r, run.After, end, func(rec Record) bool {
		if q.Covers(rec.Stored) && (q.Party == "" || bytes.Contains(rec.Body, field)) {
			rec.Body = bytes.Clone(rec.Body)
			run.Records, room = append(run.Records, rec), room-len(rec.Body)
		}
		if room <= 0 {
			run.UpTo = rec.Position
		}
		return room > 0
	})
}
