package consensus

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// The others lost their disks while node 0 was down, and began afresh. It comes back just as one of them goes.
func TestAHistoryThatBeganAfreshIsKeptOverTheOneThatItReplaced(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.must(r.node(0).found([]Answer{{ID: 0, Fit: true}, {ID: 1, Fit: true}, {ID: 2, Fit: true}, withPromise(highBallot)}))
	r.haveAll(0, 1, 2)
	r.stop(0)
	r.wipe(1, 2)
	r.acked = nil
	r.start(1, 2)
	r.propose(2, 10)
	r.haveAll(1, 2)
	r.stop(1)
	r.start(0)
	r.haveAll(0, 2)
}
