package sim

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/quorum"
	"github.com/harborline/harborline/internal/proving/record"
)

const (
	heartbeat = 100 * time.Millisecond
	election  = quorum.Election
	// commit covers a round trip between coordinators and a write to disk.
	commit = 2*backbone + 5*time.Millisecond
)

// A store models when the report store can take a report, and what it then
// holds. It is no proof of the real one, which the lab and its own tests run.
// As there, a member that has restarted does not count until it has heard from all the others.
type store struct {
	world    *World
	leader   *coordinator
	electing time.Duration
}

func (s *store) tick() {
	members := s.world.coordinators
	if s.leader != nil && s.leader.gated {
		s.leader = nil // it has restarted, perhaps with less than the others hold
	}
	if !slices.ContainsFunc(members, func(c *coordinator) bool { return !c.reachable() }) {
		for _, c := range members {
			c.gated = false
		}
	}
	voters := s.voters()
	switch {
	case voters == nil:
		s.leader, s.electing = nil, 0
	case slices.Contains(voters, s.leader):
		s.replicate(voters)
	case s.electing < election:
		s.leader, s.electing = nil, s.electing+heartbeat
	default:
		s.electing = 0
		s.leader = slices.MaxFunc(voters, func(a, b *coordinator) int { return len(a.reports) - len(b.reports) })
	}
}

// voters returns the members that can take part, if they are a majority.
func (s *store) voters() (voters []*coordinator) {
	for _, c := range s.world.coordinators {
		if c.reachable() && !c.gated {
			voters = append(voters, c)
		}
	}
	if 2*len(voters) <= len(s.world.coordinators) {
		return nil
	}
	return voters
}

func (s *store) replicate(voters []*coordinator) {
	for _, c := range voters {
		c.reports = slices.Clip(s.leader.reports)
	}
}

// serves reports whether a coordinator can reach a leader that has a majority.
func (s *store) serves(c *coordinator) bool {
	voters := s.voters()
	return slices.Contains(voters, c) && slices.Contains(voters, s.leader)
}

// put answers whether the report is now stored on a majority.
func (s *store) put(via *coordinator, id string, answer func(ok bool)) {
	via.after(commit, func() {
		ok := s.serves(via)
		if ok && !slices.Contains(s.leader.reports, id) {
			s.leader.reports = append(s.leader.reports, id)
			s.replicate(s.voters())
		}
		answer(ok)
	})
}

// list records each live coordinator's reports, first waiting out an election, as an operator would.
func (s *store) list() {
	w := s.world
	if s.voters() != nil && !s.serves(s.leader) {
		w.Run(w.Now() + (election + time.Second).Truncate(time.Second))
	}
	for i, c := range w.coordinators {
		switch {
		case s.serves(c):
			w.write(record.StoreFile, record.Listing{Coordinator: i, IDs: slices.Sorted(slices.Values(s.leader.reports))})
		case c.state == running:
			w.write(record.StoreFile, record.Listing{Coordinator: i, Error: "the store has no majority here"})
		}
	}
}
