package raftlog

import (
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
