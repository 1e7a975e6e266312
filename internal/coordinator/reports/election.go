package reports

import (
	"strconv"
	"time"

	"github.com/hashicorp/raft"
)

// The library looks for a silent leader only every one to two timeouts, and no node gives a vote before it has looked.
// One that stood too early, or with too short a log, then waits as long again. So an election took up to four timeouts.
// Here every follower looks as soon as the timeout is over, or two if it is far, and they stand in turn.

const (
	// firstTurn lets the other followers notice too. They last heard the leader at about the same time.
	firstTurn = 100 * time.Millisecond
	// A turn is time to win before the next node stands, and splits the vote.
	nearTurn, farTurn = 100 * time.Millisecond, 200 * time.Millisecond
	// nudge is the change of timeout that makes the library look at once.
	nudge = time.Millisecond
)

// watchLeader only makes Raft look. Whether the leader has been silent for too long is still for Raft to say.
func (s *Store) watchLeader() {
	r := s.raft.Load()
	for s.sleep(max(s.silenceLimit()-time.Since(r.LastContact()), resendEvery)) {
		if r.State() == raft.Follower && time.Since(r.LastContact()) >= s.silenceLimit() {
			c := r.ReloadableConfig()
			for _, c.HeartbeatTimeout = range []time.Duration{electionTimeout + nudge, electionTimeout} {
				r.ReloadConfig(c) // both are valid
			}
		}
	}
}

// silenceLimit is longer for a leader that is far. A full link often keeps one follower from hearing it for
// over a timeout, and a follower that gives its leader up sends all of its batches again, into that link.
func (s *Store) silenceLimit() time.Duration {
	if last := s.reign.Load(); last != nil && last.leader != s.config.ID && s.far(last.leader) {
		return 2 * electionTimeout
	}
	return electionTimeout
}

func (s *Store) far(id int) bool {
	return uint(id) < uint(len(s.peers.links)) && s.peers.links[id].Far()
}

// awaitTurn holds back a candidate's first question to a peer, and reports whether it is still to be asked.
func (s *Store) awaitTurn(peer raft.ServerAddress) bool {
	turn := nearTurn
	if id, _ := strconv.Atoi(string(peer)); s.far(id) {
		turn = farTurn
	}
	return s.sleep(firstTurn+time.Duration(s.config.ID)*turn) && s.leader() == nobody
}
