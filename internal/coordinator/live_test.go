package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/desk"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// With many calls, the last index took long to make.
func TestAListingHasACallThatBeganJustBeforeIt(t *testing.T) {
	l := &lobby{desk: desk.New(desk.Config{})}
	x := index{stale: time.Now().Add(50 * time.Millisecond)}
	l.desk.Roster().Apply(time.Hour, roster.Entry{Join: &roster.Join{Call: "c1"}})
	if names := x.get(l, time.Now()); !slices.Equal(names, []string{"c1"}) {
		t.Errorf("it has %q", names)
	}
}
