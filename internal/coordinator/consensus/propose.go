package consensus

import (
	"context"
	"errors"
	"time"

	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// Patience is how long a proposal is held, which is enough for an election.
	Patience = 3 * time.Second
	// LeastLeft is the patience that a large proposal must have left to be worth sending.
	LeastLeft = Patience / 2
	// pieceOfALink is a proposal so small that sending it twice costs nothing.
	pieceOfALink = 2400
	// PollEvery is how often a held proposal looks for a new leader.
	PollEvery = 10 * time.Millisecond
)

// After any of these, asking again is safe.
var (
	ErrBusy     = errors.New("too many requests are waiting")
	ErrBehind   = errors.New("this coordinator is behind the others")
	ErrNoLeader = errors.New("no leader: an election is under way, or a majority of the coordinators is out of reach")
)

// Propose returns what Machine.Lead answered, at whichever node leads. It may have been asked more than once.
// It also returns how long the last try took, unless an election ended it.
func (n *Node) Propose(ctx context.Context, proposal []byte) (answer []byte, took time.Duration, err error) {
	for {
		if leader, began := n.Leader(), time.Now(); leader != Nobody {
			answer, err = n.proposeTo(ctx, leader, proposal)
			if took = max(took, time.Since(began)); n.Leader() != leader {
				took = 0
			}
			if err == nil {
				return answer, took, nil
			} else if deadline, _ := ctx.Deadline(); time.Until(deadline) < LeastLeft && len(proposal) > pieceOfALink {
				// It may well be in the log already. A second copy would come too late, and stand in front of others that need not.
				return nil, took, n.WhyLate()
			}
		}
		if !wait.For(ctx, PollEvery) {
			return nil, took, n.WhyLate()
		}
	}
}

// proposeTo gives up on a leader as soon as Raft does: a paused one never answers.
func (n *Node) proposeTo(ctx context.Context, leader int, proposal []byte) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var answer []byte
	done := make(chan error, 1)
	go func() {
		var err error
		if leader == n.config.ID {
			answer, err = n.machine.Lead(proposal, false)
		} else {
			answer, err = n.forward(ctx, leader, proposal)
		}
		done <- err
	}()
	for ctx.Err() == nil && n.Leader() == leader {
		select {
		case err := <-done:
			return answer, err
		case <-time.After(PollEvery):
		}
	}
	return nil, ErrNoLeader
}

func (n *Node) forward(ctx context.Context, leader int, proposal []byte) ([]byte, error) {
	return n.peers.Links[leader].Send(ctx, "propose?"+n.history(), proposal)
}

// Await returns once the node has applied an entry.
func (n *Node) Await(ctx context.Context, index uint64) error {
	select {
	case <-n.applied(index):
		if n.ctx.Err() == nil { // or the state may be another history's by now
			return nil
		}
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	return ErrBehind
}

// applied returns a channel that is closed once the node has an entry. If they polled, thousands who waited would keep it from catching up.
func (n *Node) applied(index uint64) <-chan struct{} {
	n.awaiting.Lock()
	defer n.awaiting.Unlock()
	if n.awaited[index] == nil {
		n.awaited[index] = make(chan struct{})
	}
	done := n.awaited[index]
	if n.Has(index) {
		close(done)
		delete(n.awaited, index)
	}
	return done
}

// wake is called after each change to the state.
func (n *Node) wake() {
	n.awaiting.Lock()
	defer n.awaiting.Unlock()
	for index, done := range n.awaited {
		if n.Has(index) {
			close(done)
			delete(n.awaited, index)
		}
	}
}
