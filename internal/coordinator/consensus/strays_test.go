package consensus

import (
	"context"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
)

// highBallot is above any that a few foundings reach by chance.
const highBallot = 1 << 20

// forked returns a group whose node 2 is down with a history that the others have never heard of, and which outbids theirs.
// Nodes 1 and 2 founded it while 0 was down. Then 2 went down, 1 lost its disk, and 0 came back.
func forked(t *testing.T) *rig {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.stop(0)
	r.foundWithoutTheFirst()
	r.haveAll(1, 2)
	r.stop(2)
	r.wipe(1)
	r.start(0, 1)
	r.propose(0, 10)
	return r
}

// foundWithoutTheFirst asks again, as a node does, if a step takes too long on a busy machine.
func (r *rig) foundWithoutTheFirst() {
	r.eventually(func(context.Context) error {
		own := r.node(2).node.Load().Answer()
		return r.node(2).found([]Answer{{ID: 1, Fit: true}, {ID: 2, Fit: true, Standing: own.Standing}, withPromise(highBallot)})
	})
}

func withPromise(ballot uint32) (a Answer) {
	a.Promised = ballot
	return a
}

func TestAMajorityKeepsItsHistoryWhenANodeReturnsWithAForgottenOne(t *testing.T) {
	r := forked(t)
	r.start(2)
	r.haveAll(2, 0, 1)
	r.agree()
}

func TestAMajorityKeepsItsHistoryThoughAllRestartAsThatNodeReturns(t *testing.T) {
	r := forked(t)
	r.stop(0, 1)
	r.start(0, 1, 2)
	r.haveAll(2, 0, 1)
}

// Here the two that agree are the stale ones.
func TestAMajorityOfOldDisksJoinsTheHistoryThatItHasForgotten(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	rollBack := r.remember(1)
	r.stop(0)
	r.foundWithoutTheFirst()
	r.propose(2, 10)
	r.haveAll(2)
	rollBack()
	r.start(0, 1)
	r.haveAll(0, 1, 2)
}

func TestANodeThatWasOnceStartedWithoutItsPeersDoesNotUndoTheirEntries(t *testing.T) {
	need.TimeOrCI(t)
	r := running(t, 3)
	r.stop(0)
	peers := r.configs[0].Peers
	r.configs[0].Peers = peers[:1]
	r.start(0)
	r.eventually(r.node(0).CatchUp)
	r.stop(0)
	r.propose(1, 10)
	r.configs[0].Peers = peers
	r.start(0)
	r.haveAll(0, 1, 2)
	r.agree()
}
