package fleet

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
)

// In each, one party's link stalls for 2 s, and the other's begins to just before that ends. No failover is late.
func TestTimeInWhichALinkIsStalledOnPurposeIsNotScoredAsAFailover(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{780420, 781070} {
		play(t, invent.Fleet(seed), Options{})
	}
}

func TestCallsLeaveARelayThatDeliversEverythingTooLate(t *testing.T) {
	need.Time(t)
	play(t, load(t, "slow-relay"), Options{Whole: 30})
}
