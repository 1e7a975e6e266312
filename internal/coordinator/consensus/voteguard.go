package consensus

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// A vote guard keeps the promises that a node may have made and forgotten.
//
// A node cannot tell that its disk is old. But whatever entry it acknowledged
// came from a peer that had stored it first, and whatever vote it gave went to
// a peer that had stored that term. So at every start it asks all of its peers,
// and then votes as if it had the highest term and the longest log among them.
type voteGuard struct {
	floor atomic.Pointer[floor]
	// refounds is set in a Group, where a peer with another history is one that has yet to join this one.
	refounds bool
	// missedTail is set once a peer has failed to give the end of its log.
	missedTail bool
}

// allows reports whether the node may give or seek a vote in a term, for a candidate whose log ends at last.
func (g *voteGuard) allows(term uint64, last raftlog.Point) bool {
	f := g.floor.Load()
	return term > f.term && !last.Before(f.last)
}

const (
	// voteGuardRetry is short, since a restarted node serves nothing until its peers have answered.
	// It grows to slowestRetry, so that nodes which are short of CPU do not keep each other so.
	voteGuardRetry, slowestRetry = 50 * time.Millisecond, 250 * time.Millisecond
	// WatchEvery is how often a running node asks after its peers.
	WatchEvery = time.Second
)

// Answer returns what the node tells a peer that asks after it. It never touches the disk.
func (n *Node) Answer() Answer {
	c, f := n.config, n.voteGuard.floor.Load()
	a := Answer{ID: c.ID, Size: len(c.Peers), Bootstrap: c.Bootstrap, Starting: f == nil, Failed: true, Led: Nobody, Now: time.Now().Add(c.Skew), Retention: c.Retention, Bucket: c.Bucket}
	a.Beside = *cmp.Or(n.beside.Load(), new([]uint64))
	if a.Sure = n.sure.Load(); !n.disk.Opened() {
		a.Opening = !n.disk.HasFailed()
		if peeked := n.disk.peeked.Load(); peeked != nil {
			a.Standing, a.Inherited, a.Failed = *peeked, new(peeked.Unwitnessed()), !a.Opening
		}
		if state := n.disk.peekedState.Load(); state != nil {
			a.Cluster, a.Committed = cmp.Or(a.Cluster, state.Cluster), state.Applied
		}
		return a
	}
	// The mark is read first: the state is always at or past it, unless it was lost.
	dropped, state := n.disk.Log.Dropped(), n.machine.Progress()
	a.Standing, a.Failed = n.disk.Log.Standing(), n.disk.HasFailed()
	a.Blank, a.Hollow, a.Inherited = a.Cluster == 0, state.Applied < dropped, n.inherited.Load()
	first, _ := n.disk.Log.FirstIndex() // which may be a mark's stand-in
	a.Replayable = state.Cluster == a.Cluster && first != 0 && first <= state.Applied
	a.Cluster = cmp.Or(a.Cluster, state.Cluster)
	a.Leader, a.Fit, a.WriteTime = n.Leader() == c.ID, !a.Failed && !n.stalled(), n.disk.Log.WriteTime()
	a.Lately = n.disk.Log.QuickestWithin(slowFor)
	a.Hears, a.Copying, a.Load = n.Leader() != Nobody, state.Copying, int(n.load.Load())
	if a.AppliedAt, a.Committed = state.Date, state.Applied; state.Whole {
		a.Applied = state.Applied
	}
	if last := n.reign.Load(); last != nil && last.term == a.Term && n.CaughtUp() {
		a.Led = last.leader
	}
	if f != nil {
		a.Committed = max(a.Committed, f.committed)
	}
	return a
}

// SetLoad sets a number for the peers to see.
func (n *Node) SetLoad(load int) { n.load.Store(int64(load)) }

// SetSure sets a date for the peers to see.
func (n *Node) SetSure(date int64) { n.sure.Store(date) }

// SetBeside sets the ids of some other clusters for the peers to see.
func (n *Node) SetBeside(clusters []uint64) { n.beside.Store(&clusters) }

// Answers are the last that the peers gave, with the node's own. Of a peer that has since fallen silent, only the Bucket is left.
func (n *Node) Answers() []Answer { return *n.answers.Load() }

// survey asks after every peer, and judges the answers.
func (n *Node) survey() ([]Answer, floor, error) {
	own := n.Answer()
	answers, errs := n.peers.askAll(n.ctx, own)
	known := slices.Clone(answers)
	for _, last := range n.Answers() {
		if errs[last.ID] != nil {
			known = append(known, Answer{ID: last.ID, Bucket: last.Bucket})
		}
	}
	n.hear(own.Cluster, answers)
	n.answers.Store(&known)
	if n.voteGuard.refounds {
		answers = asSeenFrom(own.Cluster, answers)
	}
	for id, err := range errs {
		if err != nil && needed(answers, id) && !outnumbered(answers, own.ID, id) {
			return answers, floor{}, fmt.Errorf("waiting to hear from coordinator %d at %s: %w", id, n.config.Peers[id], rootCause(err))
		}
	}
	f, err := judge(answers)
	return answers, f, err
}

// hear notes how far the logs of one history have got. The next write saves that.
func (n *Node) hear(cluster uint64, answers []Answer) {
	for _, a := range answers {
		// A store with no log yet has acknowledged nothing, so it may be emptied and not be called old.
		if a.Cluster == cluster && (n.voteGuard.refounds || !a.Last.Empty()) {
			n.disk.Log.Hear(a.ID, a.Writes)
		}
	}
}

// passVoteGuard waits for the floor, and reports false if the node stops first.
func (n *Node) passVoteGuard() bool {
	if n.voteGuard.floor.Load() != nil {
		return true
	}
	for pause := voteGuardRetry; ; pause = min(pause*5/4, slowestRetry) {
		err := n.tryVoteGuard()
		if err == nil {
			return true
		}
		if lost, ok := errors.AsType[Loss](err); ok {
			err = n.machine.Explain(lost)
		}
		if n.wait(err.Error()); !n.sleep(pause) {
			return false
		}
	}
}

func (n *Node) tryVoteGuard() error {
	if own := n.Answer(); n.voteGuard.refounds && !own.inHistory() {
		return errFounding
	}
	if Without == "gate" && !n.disk.Log.Standing().Last.Empty() {
		n.voteGuard.floor.Store(new(floor))
		return nil
	}
	answers, f, err := n.survey()
	if err != nil {
		return err
	}
	if err := n.awaitWitnesses(f, answers); err != nil {
		return err
	} else if f.last.Empty() {
		if founder(answers) != n.config.ID || len(answers) < len(n.config.Peers) {
			return errors.New("every coordinator is empty; one started with --bootstrap will form a new cluster")
		}
		n.config.Log.Info("forming a new cluster")
		if err := n.machine.Found(len(n.config.Peers)); err != nil {
			return err
		}
		founded := n.disk.Log.Standing()
		f = floor{cluster: founded.Cluster, term: founded.Term, last: founded.Last}
	}
	if err := n.join(f, answers); err != nil {
		return err
	} else if err := n.reachFloor(f, answers); err != nil {
		return err
	}
	f.last = f.withinReach(answers)
	n.voteGuard.floor.Store(&f)
	return nil
}

// join saves the floor's term, and whether this disk is bad. It writes nothing new for a node that only waits for a copy, since
// that node would look old to a peer which heard of the write from another.
func (n *Node) join(f floor, answers []Answer) error {
	own, mending := n.disk.Log.Standing(), slices.Contains(f.bad, n.config.ID)
	if n.voteGuard.missedTail && own.Term >= f.term && own.Mending == mending {
		return nil
	} else if mending {
		if err := n.dropFirstState(answers); err != nil {
			return err
		}
		n.config.Log.Warn("this coordinator's disk is empty or old; it will copy what it lacks")
	}
	n.hear(f.cluster, answers)
	return n.disk.Log.Join(f.cluster, f.term, mostWrites(answers, n.config.ID), mending)
}

// watchPeers keeps the peers' clocks fresh, reviews who is a member and who should lead, notices a loss, and lowers a floor that nobody can reach.
//
// The longest log may end in entries that were never committed. If its disk is
// then lost, full or hung, no candidate will match it. Asking all of the peers again is
// as safe as restarting, so the floor follows the newest answers that pass judge.
func (n *Node) watchPeers() {
	fit := slices.Repeat([]time.Time{time.Now()}, len(n.config.Peers))
	for n.sleep(WatchEvery) {
		asked := time.Now()
		answers, fresh, err := n.survey()
		own := n.Answer()
		for _, a := range answers {
			if a.Fit && cmp.Or(a.Cluster, own.Cluster) == own.Cluster {
				fit[a.ID] = asked
			}
		}
		if own.Leader && n.mayLead() && outpaced(own, answers) {
			n.config.Log.Warn("stepping aside, as this disk is slow", "write_time", own.pace())
			n.StepAside()
		}
		if replaceable(own, answers, func(a Answer) bool { return a.ID != own.ID }) && n.unasked.Add(1) > mostUnasked && own.Leader && n.mayLead() {
			n.config.Log.Warn("stepping aside, as the other coordinators cannot reach this one's port")
			n.StepAside()
		}
		n.reviewMembers(fit, asked)
		if lost, ok := errors.AsType[Loss](err); ok {
			n.loss.Store(new(n.machine.Explain(lost)))
			continue
		}
		f := *n.voteGuard.floor.Load()
		if last := fresh.withinReach(answers); err == nil && last.Before(f.last) {
			f.last = last
			n.voteGuard.floor.Store(&f)
		}
		if why := f.awaited(answers); why != nil && !own.Hears {
			n.loss.Store(&why)
		} else {
			n.loss.Store(nil)
		}
		if r := n.raft.Load(); r != nil && !own.Hears && slices.Contains([]raft.RaftState{raft.Follower, raft.Candidate}, r.State()) {
			n.attest(own.Standing)
		}
	}
}

// attest saves what the node has heard, so that it need not be waited for if it restarts on a sick disk.
// It must have been seen not to lead since it had that standing. It then counts no answer until it leads again, and by then its log is longer.
func (n *Node) attest(own raftlog.Standing) {
	if from := *n.inherited.Load(); own.Unwitnessed() != from {
		n.disk.Log.Attest(raftlog.Witness{From: from, Last: own.Last})
	}
}
