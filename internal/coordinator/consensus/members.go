package consensus

import (
	"slices"
	"strconv"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// DeadAfter is how long a node may be silent or unfit before the leader takes it out. That
	// has a price, as it cannot stand in for another until both of the others have let it back.
	DeadAfter = 10 * time.Second
	// stallLimit is how long a disk may hang before its node is unfit.
	stallLimit = 2 * time.Second
	// A leader steps aside if its writes take slowWrite, and a majority's are slowerBy times quicker.
	slowWrite = 80 * time.Millisecond
	slowerBy  = 4
	// Writes that have all been slow for slowFor count, however few they are.
	slowFor = 1500 * time.Millisecond
	// It does so too if no peer has reached it while it has surveyed them mostUnasked times, since they cannot pass it their proposals.
	mostUnasked = 3
	// AsideFor is time for several elections. If none succeeds, a slow leader is better than none.
	AsideFor = 5 * time.Second
)

// needed reports whether the vote guard must hear from a node, which it must unless the longest log that it has heard of has that node out.
//
// A node goes out in two steps, and comes back in two: voter, non-voter, out, non-voter, voter. Raft begins no step until the
// one before is committed, and with three nodes that takes both of the others. So if a log has a node out, it has no vote in any.
func needed(heard []Answer, id int) bool {
	var longest Answer
	for _, a := range heard {
		if longest.Last.Before(a.Last) {
			longest = a
		}
	}
	return longest.Last.Empty() || longest.Members.HasID(id)
}

// outnumbered reports whether one of five can pass the vote guard without a member that is silent, since the fifth is out.
//
// Every quorum is then three of four, and so has one of the two others that answered. They hold all that was committed, and know
// of every term that was won. Only its leader counts a term's acknowledgements, and the silent one must not be that:
// it could let the fifth back, and then commit with that one and with what this node has forgotten.
func outnumbered(heard []Answer, own, silent int) bool {
	others := slices.DeleteFunc(slices.Clone(heard), func(a Answer) bool { return a.ID == own })
	if len(others) != 2 || others[0].Term != others[1].Term {
		return false
	}
	for _, a := range others {
		lacks := func(id int) bool { return !a.Members.HasID(id) }
		if !a.Fit || a.Led == Nobody || a.Led == silent || len(a.Members) != 4 || slices.ContainsFunc([]int{own, silent, others[0].ID, others[1].ID}, lacks) {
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
func (n *Node) noteReign(req *raft.AppendEntriesRequest) {
	if last := n.reign.Load(); last == nil || last.term < req.Term {
		if leader, err := strconv.Atoi(string(req.ID)); err == nil {
			n.reign.Store(&reign{req.Term, leader})
		}
	}
}

// reviewMembers has the leader take out a node that is dead, or let back one that lives. It is given
// when each last answered and was fit, and when they were last asked. Only one is ever out, so that a commit needs as many disks as before.
func (n *Node) reviewMembers(fit []time.Time, asked time.Time) {
	r := n.raft.Load()
	// A node elected during a survey may have heard from Nobody, not even from the node that voted for it.
	living := len(slices.DeleteFunc(slices.Clone(fit), asked.After))
	for n.Leader() == n.config.ID {
		servers := r.GetConfiguration().Configuration().Servers
		voters := len(slices.DeleteFunc(slices.Clone(servers), func(m raft.Server) bool { return m.Suffrage != raft.Voter }))
		var step raft.IndexFuture
		for id := 0; id < len(fit) && step == nil; id++ {
			name, address, dead := raft.ServerID(strconv.Itoa(id)), raft.ServerAddress(strconv.Itoa(id)), time.Since(fit[id]) > DeadAfter
			i, lives := slices.IndexFunc(servers, func(m raft.Server) bool { return m.ID == name }), !fit[id].Before(asked)
			switch nonVoter := i >= 0 && servers[i].Suffrage != raft.Voter; {
			case id == n.config.ID:
			case i < 0 && lives:
				n.config.Log.Info("letting a coordinator back in", "id", id)
				n.lettingBack.Store(n.reign.Load())
				step = r.AddNonvoter(name, address, 0, Patience)
			case nonVoter && lives:
				step = r.AddVoter(name, address, 0, Patience)
			case nonVoter && dead:
				step = r.RemoveServer(name, 0, Patience)
			case dead && !lives && voters == len(fit) && living > len(fit)/2:
				n.config.Log.Warn("taking out a coordinator that is silent or unfit, so that the others can restart without it", "id", id)
				n.lettingBack.Store(nil)
				step = r.DemoteVoter(name, 0, Patience)
			}
		}
		if step == nil || n.settle(step) != nil {
			return
		}
	}
}

// outpaced reports whether a node's disk is slow, and a majority could do without it.
func outpaced(own Answer, answers []Answer) bool {
	return own.pace() >= slowWrite && replaceable(own, answers, func(a Answer) bool { return a.pace()*slowerBy < own.pace() })
}

// pace is how long a node's next write should take.
func (a Answer) pace() time.Duration { return max(a.WriteTime, a.Lately) }

// replaceable reports whether a majority are sound, and better than a node.
func replaceable(own Answer, answers []Answer, better func(Answer) bool) bool {
	count := 0
	for _, a := range answers {
		if a.Fit && !a.Mending && own.Members.HasID(a.ID) && better(a) {
			count++
		}
	}
	return count > own.Size/2
}

// votes reports whether the node is a voter, by its own log.
func (n *Node) votes() bool {
	r := n.raft.Load()
	return r != nil && slices.ContainsFunc(r.GetConfiguration().Configuration().Servers, func(m raft.Server) bool {
		return m.ID == raft.ServerID(strconv.Itoa(n.config.ID)) && m.Suffrage == raft.Voter
	})
}

// StepAside keeps the node from leading for a while.
func (n *Node) StepAside() { n.aside.Store(new(time.Now())) }

// mayLead reports whether the node may lead or stand for election. One that may not falls silent, and is replaced.
func (n *Node) mayLead() bool {
	aside := n.aside.Load()
	return n.ctx.Err() == nil && !n.stalled() && (aside == nil || time.Since(*aside) > AsideFor)
}

// InEveryQuorum reports whether nothing can have been committed that is not in this node's log, whoever else is up.
// That is so for each of two, while the third is out. Once it is on its way back, only the leader knows that it has no vote yet.
func (n *Node) InEveryQuorum() bool {
	r, last := n.raft.Load(), n.reign.Load()
	if r == nil || !n.CaughtUp() || !n.votes() {
		return false
	}
	returning := last != nil && last == n.lettingBack.Load()
	mayVote := slices.DeleteFunc(slices.Clone(r.GetConfiguration().Configuration().Servers), func(m raft.Server) bool { return returning && m.Suffrage != raft.Voter })
	return len(mayVote)-1 <= len(n.config.Peers)/2
}
