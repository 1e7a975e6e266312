package consensus

import (
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// Has reports whether the state can stand in for the log up to an entry.
func (n *Node) Has(index uint64) bool {
	state := n.machine.Progress()
	return state.Whole && state.Applied >= index
}

// Pause keeps entries from being applied.
func (n *Node) Pause() (resume func()) {
	n.turn.Lock()
	return func() {
		n.wake()
		n.turn.Unlock()
	}
}

// Refilling reports whether the node is copying a peer's state, and so has no vote.
func (n *Node) Refilling() bool { return n.refilling.Load() }

// refillOnRequest serves the transport, when the leader says that its log no longer reaches back to this node.
func (n *Node) refillOnRequest() {
	for {
		select {
		case index := <-n.refills:
			n.refill(index)
		case <-n.ctx.Done():
			return
		}
	}
}

// refill copies what the state lacks from any peer that has it, until it reaches the goal or has all that they will give.
// A state holds only what was committed, so it does not matter who leads. It reports false if the node stops first.
func (n *Node) refill(goal uint64) bool {
	defer n.Pause()()
	least := max(n.disk.Log.Dropped(), raftlog.FirstMark)
	if goal = max(goal, least); n.Has(goal) {
		return true
	}
	n.refilling.Store(true)
	defer n.refilling.Store(false)
	began := time.Now()
	n.config.Log.Info("refilling the "+n.config.Name+" from the other coordinators", "applied", n.machine.Progress().Applied, "needed", goal)
	for {
		for _, from := range n.sources() {
			if !n.Has(goal) && n.witnessFounder() == nil {
				n.machine.Refill(from)
			}
		}
		if n.Has(least) {
			break
		} else if !n.sleep(voteGuardRetry) {
			return false
		}
	}
	n.config.Log.Info("refilled", "applied", n.machine.Progress().Applied, "took", time.Since(began).Round(time.Millisecond))
	return n.machine.Sync() == nil
}

// sources returns the peers that last answered. The leader goes last: it is
// busiest, and if it dies, the follower whose copy was begun can still finish it.
func (n *Node) sources() (ids []int) {
	var leaders []int
	for _, a := range n.Answers() {
		if a.Leader {
			leaders = append(leaders, a.ID)
		} else if a.ID != n.config.ID && a.Applied > 0 && n.mayCopy(a) {
			ids = append(ids, a.ID)
		}
	}
	return append(ids, leaders...)
}
