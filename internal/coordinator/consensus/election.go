package consensus

import (
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/link"
)

// The library looks for a silent leader only every one to two timeouts, and no node gives a vote before it has looked.
// One that stood too early, or with too short a log, then waits as long again. So an election took up to four timeouts.
// Here every follower looks as soon as the timeout is over, and they stand in turn.
// Far apart, turns are long, so the followers use the end of the timeout to agree that the longest log goes first.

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
// It asks the other followers too, so that all know who should stand by the time that the timeout is over.
func (n *Node) farLeaderAnswers() bool {
	leader := n.Leader()
	if leader == Nobody || !n.peers.Links[leader].Far() {
		return false
	}
	own := n.Answer()
	answers, errs := n.peers.askWithin(n.ctx, own, ElectionTimeout/2)
	n.rank.Store(&rank{rankOf(own, answers, leader), time.Now()})
	if errs[leader] == nil {
		return slices.ContainsFunc(answers, func(a Answer) bool { return a.ID == leader && a.Leader })
	}
	return n.peers.Links[leader].HeardWithin(ElectionTimeout / 2)
}

// A rank is how many followers should stand before this one, as they were at some time.
type rank struct {
	before int
	at     time.Time
}

// rankOf puts the longest log first. While their leader is silent no log grows, so all rank each other alike.
func rankOf(own Answer, answers []Answer, leader int) (before int) {
	for _, a := range answers {
		able := a.Fit && !a.Starting && own.Members.HasID(a.ID)
		ahead := own.Last.Before(a.Last) || a.Last == own.Last && a.ID < own.ID
		if able && ahead && a.ID != leader {
			before++
		}
	}
	return before
}

// awaitSilence holds a candidate's question while this node is about to give its leader up too. A refusal would cost the election.
func (n *Node) awaitSilence() {
	r := n.raft.Load()
	for end := time.Now().Add(ElectionTimeout / 2); time.Now().Before(end) && n.sleep(time.Millisecond); {
		if leader := n.Leader(); leader == Nobody || leader == n.config.ID || time.Since(r.LastContact()) < ElectionTimeout/2 {
			return
		}
	}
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
	if r := n.rank.Load(); r != nil && time.Since(r.at) < ElectionTimeout {
		if before = r.before; before == 0 {
			return true
		}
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
