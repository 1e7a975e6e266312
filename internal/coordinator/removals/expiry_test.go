package removals

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A coordinator refuses backends by Len, and so adds nothing while the list is full.
func TestAFullListOfRemovalsEmptiesThoughNothingIsAdded(t *testing.T) {
	t.Parallel()
	l, _ := open(t, filepath.Join(t.TempDir(), "removals"))
	until := time.Now().Unix() + 1
	if _, err := l.Add(meet.Removal{Call: "a", Until: until}, meet.Removal{Call: "b", Until: until}); err != nil || l.Len() != 2 {
		t.Fatal(l.Len(), err)
	}
	time.Sleep(time.Until(time.Unix(until+1, 0)))
	l.tidyAt = time.Now() // its hour has passed too
	l.Add()               // as a follower does with each empty page
	if n := l.Len(); n != 0 {
		t.Errorf("%d removals that have expired still count against the limit", n)
	}
}
