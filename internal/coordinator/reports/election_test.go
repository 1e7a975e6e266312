package reports

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// A busy machine may hold up any one trial. Left to the library, all four are in time in about one of 600.
func TestEveryFollowerNoticesASilentLeaderAsSoonAsTheTimeoutIsOver(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	r.start(0, 1, 2, 3, 4)
	for range 10 {
		r.refused.Store("")
		r.haveAll(0, 1, 2, 3, 4)
		leader, late := r.leader(), 0
		r.refused.Store("raft")
		time.Sleep(electionTimeout * 13 / 10)
		for i := range r.stores {
			if i != leader && r.node(i).leader() != nobody {
				late++
			}
		}
		if late == 0 {
			return
		}
	}
	t.Error("some are late every time, and give no vote until they have noticed")
}
