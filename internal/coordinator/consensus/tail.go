package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// Only a log that reaches the floor can win an election, and the one that set it may be on a disk that is full or slow.
// Such a disk can still be read. So a node at its gate copies the end of that log, and can then stand in its place.
//
// That commits nothing. And a log only becomes more up to date, so it keeps whatever it had that is or will be committed.

const tailFormat = "cluster=%d&term=%d&index=%d"

// reachFloor does what it can. It leaves a node that hears of a sound leader to be sent the log by that.
func (n *Node) reachFloor(f floor, answers []Answer) error {
	if n.gate.refounds || slices.ContainsFunc(answers, func(a Answer) bool { return a.Leader && a.canWin() }) {
		return nil
	}
	for _, a := range answers {
		own := n.disk.Log.Standing().Last
		if a.Failed || a.Last != f.last {
			continue
		} else if own.Empty() || own == f.last {
			break
		}
		var tail raftlog.Tail
		b, err := n.peers.Links[a.ID].Download(n.ctx, fmt.Sprintf("tail?"+tailFormat, f.cluster, own.Term, own.Index))
		if err != nil || decode(b, &tail) != nil { // release d32179ec refuses the question
			continue
		}
		if err := n.disk.Log.Splice(tail.UpTo(f.last)); err != nil {
			return err
		}
		n.inherit()
	}
	return nil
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
