package removals

import (
	"context"
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func newList() *List { return New(func(meet.Removal) {}) }

func TestAFollowerCountsOnlyOnceItHasAskedForWhatComesNext(t *testing.T) {
	l, all := newList(), make([]meet.Removal, pageSize+1)
	for n := range all {
		all[n].Call = fmt.Sprint(n)
	}
	seq, got := l.Add(all...), 0
	l.MarkComplete()
	now, cancel := context.WithCancel(t.Context())
	cancel()
	var page Page
	for range 3 {
		if len(l.Await(now, seq, []int{1})) == 0 {
			t.Fatalf("it counts with %d removals", got)
		}
		page = l.Next(now, Follower{ID: 1, Cursor: page.Next})
		if got += len(page.Removals); page.Complete != (got == len(all)) {
			t.Errorf("with %d removals, complete is %v", got, page.Complete)
		}
	}
	if unreached := l.Await(now, seq, []int{1, 2}); got != len(all) || len(unreached) != 1 || unreached[0] != 2 {
		t.Errorf("one follower got %d, and %v were not reached", got, unreached)
	}
	l = newList()
	if l.Next(now, Follower{ID: 1, Cursor: page.Next}); len(l.Await(now, l.Add(meet.Removal{Call: "after"}), []int{1})) == 0 {
		t.Error("a cursor from before a restart counts")
	}
}

// A coordinator refuses backends by its length, and so adds nothing while the list is full.
func TestAFullListOfRemovalsEmptiesThoughNothingIsAdded(t *testing.T) {
	l, old := newList(), meet.Removal{Call: "a", Until: 10}
	l.Add(old, meet.Removal{Call: "b", Until: 11})
	l.Forget(11)
	if l.Add(old); len(l.entries) != 1 { // as from a coordinator that has yet to forget it
		t.Errorf("%d removals count against the limit, and one has not expired", len(l.entries))
	}
}
