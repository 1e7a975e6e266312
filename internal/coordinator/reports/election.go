package reports

import (
	"time"

	"github.com/hashicorp/raft"
)

// The library looks for a silent leader only every one to two timeouts, and no node gives a vote before it has looked.
// One that stood too early, or with too short a log, then waits as long again. So an election took up to four timeouts.
// Among coordinators that are near each other, every follower looks as soon as the timeout is over, and they stand in turn.

const (
	// A turn is time for the other followers to notice too, or to win before the next node stands and splits the vote.
	turn = 100 * time.Millisecond
	// nudge is the change of timeout that makes the library look at once.
	nudge = time.Millisecond
)

// watchLeader only makes Raft look. Whether the leader has been silent for too long is still for Raft to say.
func (s *Store) watchLeader() {
	r := s.raft.Load()
	for s.sleep(max(electionTimeout-time.Since(r.LastContact()), resendEvery)) {
		if r.State() == raft.Follower && time.Since(r.LastContact()) >= electionTimeout && s.allNear() {
			c := r.ReloadableConfig()
			for _, c.HeartbeatTimeout = range []time.Duration{electionTimeout + nudge, electionTimeout} {
				r.ReloadConfig(c) // both are valid
			}
		}
	}
}

// awaitTurn holds back a candidate's first question to a peer, and reports whether it is still to be asked.
func (s *Store) awaitTurn() bool {
	return !s.allNear() || s.sleep(time.Duration(s.config.ID+1)*turn) && s.leader() == nobody
}

// allNear leaves far coordinators to the library's own pace. A full link often keeps one from hearing
// its leader for over a timeout, and one that gives its leader up sends all of its batches again, into that link.
func (s *Store) allNear() bool {
	for id, to := range s.peers.links {
		if id != s.config.ID && to.Far() {
			return false
		}
	}
	return true
}
