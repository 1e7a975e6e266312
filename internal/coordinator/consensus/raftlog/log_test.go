package raftlog

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/hashicorp/raft"
)

func TestASnapshotLeavesNoEntriesThatDoNotLeadToIt(t *testing.T) {
	for name, c := range map[string]struct {
		mark      Point
		wantFirst uint64
	}{
		"of this log":        {Point{Term: 1, Index: 4}, 1},
		"of another history": {Point{Term: 2, Index: 4}, 4},
		"beyond its end":     {Point{Term: 2, Index: 9}, 9},
	} {
		db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
		if err != nil {
			t.Fatal(err)
		}
		defer db.Close()
		pass := func(err error) error { return err }
		l, _ := Open(db, pass)
		for index := range uint64(5) {
			l.StoreLog(&raft.Log{Index: index + 1, Term: 1})
		}
		if err := l.mark(newMeta(c.mark.Index, c.mark.Term, raft.Configuration{}, 1)); err != nil {
			t.Fatal(err)
		}
		if err := l.mark(newMeta(3, 1, raft.Configuration{}, 1)); err != ErrStaleSnapshot {
			t.Errorf("%s: moving the mark back: %v", name, err)
		}

		l, _ = Open(db, pass)
		var atMark raft.Log
		first, _ := l.FirstIndex()
		if l.GetLog(c.mark.Index, &atMark); first != c.wantFirst || atMark.Term != c.mark.Term || l.Standing().Last.Before(c.mark) {
			t.Errorf("%s: the log runs from %d to %v, with term %d at the mark", name, first, l.Standing().Last, atMark.Term)
		}
	}
}

func TestALogThatIsReadAfterItsDatabaseHasClosedGivesAnError(t *testing.T) {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	l, _ := Open(db, func(err error) error { return err })
	db.Close()
	if l.GetLog(1, new(raft.Log)) == nil {
		t.Error("it was read")
	}
}

// logOf has an entry of each term, from index 1.
func logOf(t *testing.T, terms []uint64) *Log {
	db, err := pebble.Open("", &pebble.Options{FS: vfs.NewMem()})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { db.Close() })
	l, _ := Open(db, func(err error) error { return err })
	for i, term := range terms {
		l.StoreLog(&raft.Log{Index: uint64(i + 1), Term: term})
	}
	return l
}

func TestASpliceCopiesOnlyALogThatIsAheadAndThatItsTailTiesToThisOne(t *testing.T) {
	type terms = []uint64
	for name, c := range map[string]struct {
		own, other terms
		from       Point
		copies     bool
	}{
		"longer":                {terms{1, 2}, terms{1, 2, 2, 3}, Point{2, 2}, true},
		"shorter, and later":    {terms{1, 2, 2, 2}, terms{1, 2, 3}, Point{2, 4}, true},
		"longer, and earlier":   {terms{1, 3}, terms{1, 2, 2}, Point{3, 2}, false},
		"beyond its tail":       {terms{1}, terms{1, 2, 2, 2}, Point{2, 2}, false},
		"other from before its": {terms{1, 2, 2}, terms{1, 3, 3, 3}, Point{3, 2}, false},
	} {
		l, want := logOf(t, c.own), c.own
		if c.copies {
			want = c.other
		}
		err := l.Splice(logOf(t, c.other).Tail(c.from))
		var got terms
		for _, e := range l.Tail(Point{}) {
			got = append(got, e.Term)
		}
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
