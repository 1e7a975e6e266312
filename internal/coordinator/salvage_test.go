package coordinator

import (
	"bytes"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
)

// So it is in a resize, if the coordinator with the data starts last.
func TestEventsThatWaitedOnADiskComeThoughTheOthersBeganWithoutIt(t *testing.T) {
	old, next := roster.New(), roster.New()
	old.Found(time.Hour)
	old.Apply(2*time.Hour, roster.Entry{Leave: &roster.Leave{Call: "c1", Why: roster.HungUp, Lost: &roster.Lost{Party: "tech"}}})
	next.Found(4 * time.Hour)
	next.Apply(4*time.Hour, roster.Entry{Settled: &roster.Settled{History: 4 * time.Hour, Lost: &roster.Gap{From: 3 * time.Hour, Until: 4 * time.Hour}}})

	s, r := hookedSite(t, 1)
	r.open.Store(true)
	s.stopAll()
	disk := newCell(s.configs[0])
	for _, history := range []*roster.State{old, next} { // going over to the second saves what only the first had
		var snapshot bytes.Buffer
		must(t, history.Snapshot()(&snapshot))
		must(t, disk.Restore(&snapshot))
	}
	s.startAll()
	s.within(time.Minute, "the leave has not come", func() bool { _, ok := r.has(backend.PartyLeft, "tech", 0); return ok })
}
