package consensus

import (
	"errors"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// A store's founder may rearrange its state until it first passes the vote guard. If its disk then goes back, it may do that again, and otherwise.
// So nobody copies it before then, and whoever copies it afterwards first saves the proof that it had passed.

// dropFirstState is for a disk that has gone back to before its history's first election. A refill cannot build on what it has.
func (n *Node) dropFirstState(answers []Answer) error {
	if own := n.Answer(); n.voteGuard.refounds || !own.unproven() || own.Applied == 0 {
		return nil
	}
	if err := lacksCopy(answers, n.config.ID); err != nil {
		return err
	}
	return n.machine.Discard()
}

// lacksCopy says why a founder that has gone back must keep its state, if it must.
// The others' folders can be spared only if every one of them has shown that it never held an entry.
func lacksCopy(answers []Answer, founder int) error {
	if slices.ContainsFunc(answers, func(a Answer) bool { return a.Applied > 0 && !a.Failed && !a.unproven() }) {
		return nil
	}
	spare := idsOf(answers, func(a Answer) bool { return a.ID != founder && a.untouched() })
	if len(spare) == answers[0].Size-1 {
		return errors.New("this coordinator's disk has gone back, and the others have only parts of its first copy; move the others' folders aside")
	}
	return errors.New("this coordinator's disk has gone back, and the others may hold more: keep their folders, start any that is down, and make room on any that is full")
}

// untouched reports whether a node's disk is open, and shows that no leader has ever reached it.
func (a Answer) untouched() bool { return !a.Failed && !a.Opening && a.Last.Empty() }

// Unproven reports whether the node's state must not be copied yet.
func (n *Node) Unproven() bool { return !n.mayCopy(n.Answer()) }

// unproven reports whether a node's state may not be the one that its history began from.
func (a Answer) unproven() bool { return a.Starting && a.Term == raftlog.FirstTerm && !a.Last.Empty() }

// witnessFounder saves what a node with no log has heard, before it copies anything.
// Nothing else would show that the founder had passed its vote guard, if that disk went back before the first election.
func (n *Node) witnessFounder() error {
	if n.voteGuard.refounds || !n.disk.Log.Standing().Last.Empty() {
		return nil
	}
	return n.disk.Log.SaveHeard()
}

// awaitWitnesses holds a founder back from peers of release d32179ec, which would save no proof.
func (n *Node) awaitWitnesses(f floor, answers []Answer) error {
	if n.voteGuard.refounds || f.last.Term != raftlog.FirstTerm || !n.Answer().unproven() {
		return nil
	}
	if old := idsOf(answers, func(a Answer) bool { return a.untouched() && a.Inherited == nil }); len(old) > 0 {
		return fmt.Errorf("coordinators %v run release d32179ec, and a cluster must begin on one release: upgrade them", old)
	}
	return nil
}

func (n *Node) mayCopy(a Answer) bool { return n.voteGuard.refounds || !a.unproven() }
