package endpoint_test

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestAPartyThatWasNeverReachedAndCrashesIsSaidToHaveLeft(t *testing.T) {
	need.TimeOrCI(t)
	w := newWorld(t, 1)
	w.unrelayed = true
	a, b := w.dial("a", "a's"), w.dial("b", "b's")
	w.run(10 * time.Second)
	b.off = true
	w.run(12 * time.Minute)
	want := []event.Reach{{Party: "b", Unmet: true}, {Party: "b", Unmet: true, Left: true}}
	if got := a.reach; !slices.Equal(got, want) {
		t.Errorf("it is told %+v", got)
	}
}
