package reports

import (
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// deadAfter is how long a node may be silent or unfit before the leader takes it out. That
	// has a price, as it cannot stand in for another until both of the others have let it back.
	deadAfter = 10 * time.Second
	// stallLimit is how long a disk may hang before its node is unfit.
	stallLimit = 2 * time.Second
	// A leader steps aside if its writes take slowWrite, and a majority's are slowerBy times quicker.
	slowWrite = 80 * time.Millisecond
	slowerBy  = 4
	// It does so too if no peer has reached it while it has surveyed them mostUnasked times, since they cannot pass it their reports.
	mostUnasked = 3
	// asideFor is time for several elections. If none succeeds, a slow leader is better than none.
	asideFor = 5 * time.Second
)

// needed reports whether the gate must hear from a node, which it must unless the longest log that it has heard of has that node out.
//
// A node goes out in two steps, and comes back in two: voter, non-voter, out, non-voter, voter. Raft begins no step until the
// one before is committed, and with three nodes that takes both of the others. So if a log has a node out, it has no vote in any.
func needed(heard []answer, id int) bool {
	var longest answer
	for _, a := range heard {
		if longest.Last.Before(a.Last) {
			longest = a
		}
	}
	return longest.Last.Empty() || longest.Members.Has(strconv.Itoa(id))
}

// outnumbered reports whether one of five can pass the gate without a member that is silent, since the fifth is out.
//
// Every quorum is then three of four, and so has one of the two others that answered. They hold all that was committed, and know
// of every term that was won. Only its leader counts a term's acknowledgements, and the silent one must not be that:
// it could let the fifth back, and then commit with that one and with what this node has forgotten.
func outnumbered(heard []answer, own, silent int) bool {
	others := slices.DeleteFunc(slices.Clone(heard), func(a answer) bool { return a.ID == own })
	if len(others) != 2 || others[0].Term != others[1].Term {
		return false
	}
	for _, a := range others {
		lacks := func(id int) bool { return !a.Members.Has(strconv.Itoa(id)) }
		if !a.Fit || a.Led == nobody || a.Led == silent || len(a.Members) != 4 || slices.ContainsFunc([]int{own, silent, others[0].ID, others[1].ID}, lacks) {
			return false
		}
	}
	return true
}

// A reign is a term and its leader.
type reign struct {
	term   uint64
	leader int
}

// noteReign is given what only a leader sends. A race may leave an older reign, until the next heartbeat.
func (s *Store) noteReign(req *raft.AppendEntriesRequest) {
	if last := s.reign.Load(); last == nil || last.term < req.Term {
		if leader, err := strconv.Atoi(string(req.ID)); err == nil {
			s.reign.Store(&reign{req.Term, leader})
		}
	}
}

// reviewMembers has the leader take out a node that is dead, or let back one that lives. It is given
// when each last answered and was fit, and when they were last asked. Only one is ever out, so that a commit needs as many disks as before.
func (s *Store) reviewMembers(fit []time.Time, asked time.Time) {
	r := s.raft.Load()
	// A node elected during a survey may have heard from nobody, not even from the node that voted for it.
	living := len(slices.DeleteFunc(slices.Clone(fit), asked.After))
	for s.leader() == s.config.ID {
		servers := r.GetConfiguration().Configuration().Servers
		voters := len(slices.DeleteFunc(slices.Clone(servers), func(m raft.Server) bool { return m.Suffrage != raft.Voter }))
		var step raft.IndexFuture
		for id := 0; id < len(fit) && step == nil; id++ {
			name, address, dead := raft.ServerID(strconv.Itoa(id)), raft.ServerAddress(strconv.Itoa(id)), time.Since(fit[id]) > deadAfter
			i, lives := slices.IndexFunc(servers, func(m raft.Server) bool { return m.ID == name }), !fit[id].Before(asked)
			switch nonVoter := i >= 0 && servers[i].Suffrage != raft.Voter; {
			case id == s.config.ID:
			case i < 0 && lives:
				s.config.Log.Info("letting a coordinator back in", "id", id)
				step = r.AddNonvoter(name, address, 0, patience)
			case nonVoter && lives:
				step = r.AddVoter(name, address, 0, patience)
			case nonVoter && dead:
				step = r.RemoveServer(name, 0, patience)
			case dead && !lives && voters == len(fit) && living > len(fit)/2:
				s.config.Log.Warn("taking out a coordinator that is silent or unfit, so that the others can restart without it", "id", id)
				step = r.DemoteVoter(name, 0, patience)
			}
		}
		if step == nil || s.settle(step) != nil {
			return
		}
	}
}

// outpaced reports whether a node's disk is slow, and a majority could do without it.
func outpaced(own answer, answers []answer) bool {
	return own.WriteTime >= slowWrite && replaceable(own, answers, func(a answer) bool { return a.WriteTime*slowerBy < own.WriteTime })
}

// replaceable reports whether a majority are sound, and better than a node.
func replaceable(own answer, answers []answer, better func(answer) bool) bool {
	n := 0
	for _, a := range answers {
		if a.Fit && !a.Mending && own.Members.Has(strconv.Itoa(a.ID)) && better(a) {
			n++
		}
	}
	return n > own.Size/2
}

// mayLead reports whether the node may lead or stand for election. One that may not falls silent, and is replaced.
func (s *Store) mayLead() bool {
	aside := s.aside.Load()
	return s.ctx.Err() == nil && !s.machine.stalled() && (aside == nil || time.Since(*aside) > asideFor)
}
