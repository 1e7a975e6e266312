package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// Only a log that reaches the floor can win an election, and the one that set it may be on a disk that is full or slow.
// Such a disk can still be read. So a node at its vote guard copies the end of that log, and can then stand in its place.
//
// That commits nothing. And a log only becomes more up to date, so it keeps whatever it had that is or will be committed.

const tailFormat = "cluster=%d&term=%d&index=%d"

// reachFloor copies all that it can, since a peer's floor may be the longest log. But it stops short of a change of members
// that was surely not committed, which may take away a sound node's vote.
// It leaves a node that hears of a sound leader to be sent the log by that.
//
// Nothing is copied once Raft runs. So a failure is an error the first time, and for as long as no election could be won without the copy.
func (n *Node) reachFloor(f floor, answers []Answer) error {
	if n.voteGuard.refounds || slices.ContainsFunc(answers, func(a Answer) bool { return a.Leader && a.canWin() }) {
		return nil
	}
	least := f.withinReach(answers)
	var missed error
	for _, a := range answers {
		own := n.disk.Log.Standing().Last
		if own.Empty() || !own.Before(f.last) {
			return nil
		} else if !a.givesTail(least) || !own.Before(a.Last) {
			continue
		}
		tail, err := n.askTail(a, own)
		if err != nil {
			missed = fmt.Errorf("waiting for the end of coordinator %d's log: %w", a.ID, rootCause(err))
			continue
		} else if err := n.disk.Log.Splice(tail.Between(least, f.last)); err != nil {
			return err
		}
		n.inherit()
	}
	if !slices.ContainsFunc(answers, func(a Answer) bool { return a.Inherited == nil }) { // release d32179ec keeps the higher floor
		f.last = least
	}
	if missed == nil || !n.disk.Log.Standing().Last.Before(f.last) {
		return nil
	} else if !n.voteGuard.missedTail {
		n.voteGuard.missedTail = true
		return missed
	}
	return f.awaited(answers)
}

// givesTail reports whether a node can be asked for its log up to some entry. One of release d32179ec cannot.
func (a Answer) givesTail(upTo raftlog.Point) bool {
	return !a.Failed && a.Inherited != nil && !a.Last.Before(upTo)
}

func (n *Node) askTail(of Answer, from raftlog.Point) (tail raftlog.Tail, _ error) {
	b, err := n.peers.Links[of.ID].Download(n.ctx, fmt.Sprintf("tail?"+tailFormat, of.Cluster, from.Term, from.Index))
	if err == nil {
		err = decode(b, &tail)
	}
	return tail, err
}

// inherit notes that the node cannot say who else has the entries that it starts with.
func (n *Node) inherit() { n.inherited.Store(new(n.disk.Log.Standing().Unwitnessed())) }

func (n *Node) serveTail(query string) ([]byte, error) {
	var cluster uint64
	var from raftlog.Point
	if _, err := fmt.Sscanf(query, tailFormat, &cluster, &from.Term, &from.Index); err != nil {
		return nil, err
	} else if cluster != n.Answer().Cluster {
		return nil, ErrStranger
	}
	return encode(n.disk.tail(from)), nil
}

// tail gives up on a disk whose reads hang, since a peer waits for it.
func (d *Disk) tail(from raftlog.Point) raftlog.Tail {
	if peeked := d.peekedTail.Load(); peeked != nil {
		return peeked.From(from)
	} else if !d.Opened() {
		return nil
	}
	read := make(chan raftlog.Tail, 1)
	go d.Change(func() error { read <- d.Log.Tail(from); return nil })
	select {
	case tail := <-read:
		return tail
	case <-time.After(stallLimit):
		return nil
	}
}
