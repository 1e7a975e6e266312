package consensus

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
)

// The library looks for a silent leader only every one to two timeouts, and no node gives a vote before it has looked.
// One that stood too early, or with too short a log, then waits as long again. So an election took up to four timeouts.
// Here every follower looks as soon as the timeout is over, and they stand in turn.

const (
	// A turn is time for the other followers to notice too, or to win before the next node stands and splits the vote. Round trips are added.
	turn = 100 * time.Millisecond
	// longestWait leaves a candidate time for its question, before the library has it begin again.
	longestWait = ElectionTimeout * 8 / 10
	// nudge is the change of timeout that makes the library look at once.
	nudge = time.Millisecond
)

// watchLeader only makes Raft look. Whether the leader has been silent for too long is still for Raft to say.
func (n *Node) watchLeader() {
	r := n.raft.Load()
	silent := func(d time.Duration) bool { return r.State() == raft.Follower && time.Since(r.LastContact()) >= d }
	for n.sleep(max(ElectionTimeout/2-time.Since(r.LastContact()), resendEvery)) {
		if !silent(ElectionTimeout/2) || n.farLeaderAnswers() {
			continue
		}
		if n.sleep(ElectionTimeout - time.Since(r.LastContact())); silent(ElectionTimeout) {
			c := r.ReloadableConfig()
			for _, c.HeartbeatTimeout = range []time.Duration{ElectionTimeout + nudge, ElectionTimeout} {
				r.ReloadConfig(c) // both are valid
			}
		}
	}
}

// farLeaderAnswers asks on several connections at once. On a full link one lost packet often holds up the heartbeats
// for over a timeout, and a follower that gives its leader up sends all of its batches again, into that link.
func (n *Node) farLeaderAnswers() bool {
	leader := n.Leader()
	if leader == Nobody || !n.peers.Links[leader].Far() {
		return false
	}
	ctx, cancel := context.WithTimeout(n.ctx, ElectionTimeout/2)
	defer cancel()
	if a, err := n.peers.ask(ctx, leader); err == nil {
		return a.Leader
	}
	return n.peers.Links[leader].HeardWithin(ElectionTimeout / 2)
}

// awaitTurn holds back a candidate's first question to a peer, and reports whether it is still to be asked.
// Two followers last heard their leader up to a round trip apart, and the earlier in turn needs another to ask for votes.
func (n *Node) awaitTurn() bool {
	var trip time.Duration
	before, last := n.config.ID, n.reign.Load()
	for id, to := range n.peers.Links {
		if id != n.config.ID && to.Far() && to.RoundTrip() < link.Timeout { // or it has never answered
			trip = max(trip, to.RoundTrip())
		}
	}
	if last != nil && last.leader == n.config.ID { // the last leader goes last, since it is usually gone
		before = len(n.peers.Links) - 1
	} else if last != nil && last.leader < n.config.ID {
		before--
	}
	return n.sleep(turnAfter(before, len(n.peers.Links), trip)) && n.Leader() == Nobody
}

// turnAfter is the wait of a node that has some before it. Turns are shortened to fit, since two that shared one would split the vote.
// But a turn of under one and a half round trips is no turn, so the farthest nodes keep that for the first of them.
func turnAfter(before, size int, trip time.Duration) time.Duration {
	first := min(turn+trip, longestWait)
	each := min(turn+2*trip, max(trip*3/2, (longestWait-first)/time.Duration(max(size-2, 1))))
	return min(first+time.Duration(before)*each, longestWait)
}
