package reports

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/reports/raftlog"
)

// A gate keeps the promises that a node may have made and forgotten.
//
// A node cannot tell that its disk is old. But whatever entry it acknowledged
// came from a peer that had stored it first, and whatever vote it gave went to
// a peer that had stored that term. So at every start it asks all of its peers,
// and then votes as if it had the highest term and the longest log among them.
type gate struct {
	floor atomic.Pointer[floor]
}

// allows reports whether the node may give or seek a vote in a term, for a candidate whose log ends at last.
func (g *gate) allows(term uint64, last raftlog.Point) bool {
	f := g.floor.Load()
	return term > f.term && !last.Before(f.last)
}

const (
	// gateRetry is short, since a restarted node serves nothing until its peers have answered.
	gateRetry = 50 * time.Millisecond
	// watchEvery is how often a running node asks after its peers.
	watchEvery = time.Second
)

func (s *Store) answer() answer {
	c, f := s.config, s.gate.floor.Load()
	a := answer{ID: c.ID, Size: len(c.Peers), Bootstrap: c.Bootstrap, Starting: f == nil, Failed: true, Led: nobody, Now: time.Now().Add(c.Skew), Retention: c.Retention}
	if !s.disk.opened.Load() {
		return a
	}
	// The mark is read first: the archive is always at or past it, unless it was lost.
	dropped, state := s.disk.log.Dropped(), s.disk.archive.State()
	a.Standing, a.Failed = s.disk.log.Standing(), s.disk.hasFailed()
	a.Blank, a.Hollow = a.Cluster == 0, state.Applied < dropped
	a.Cluster = cmp.Or(a.Cluster, state.Cluster)
	a.Leader, a.Fit, a.WriteTime = s.leader() == c.ID, !a.Failed && !s.machine.stalled(), s.disk.log.WriteTime()
	if a.AppliedAt, a.Committed = time.UnixMilli(state.Until), state.Applied; state.Whole() {
		a.Applied = state.Applied
	}
	if last := s.reign.Load(); last != nil && last.term == a.Term && s.waiting.Load() == nil {
		a.Led = last.leader
	}
	if f != nil {
		a.Committed = max(a.Committed, f.committed)
	}
	return a
}

// survey asks after every peer, and judges the answers.
func (s *Store) survey() ([]answer, floor, error) {
	own := s.answer()
	answers, err := s.peers.askAll(s.ctx, own)
	s.answers.Store(&answers)
	for _, a := range answers {
		if a.Cluster == own.Cluster {
			s.disk.log.Hear(a.ID, a.Writes)
		}
	}
	if err != nil {
		return answers, floor{}, err
	}
	f, err := judge(answers)
	return answers, f, err
}

// passGate waits for the floor, and reports false if the store stops first.
func (s *Store) passGate() bool {
	for {
		err := s.tryGate()
		if err == nil {
			return true
		}
		if s.wait(err.Error()); !s.sleep(gateRetry) {
			return false
		}
	}
}

func (s *Store) tryGate() error {
	if without == "gate" && !s.disk.log.Standing().Last.Empty() {
		s.gate.floor.Store(new(floor))
		return nil
	}
	answers, f, err := s.survey()
	if err != nil {
		return err
	}
	if f.last.Empty() {
		if founder(answers) != s.config.ID || len(answers) < len(s.config.Peers) {
			return errors.New("every coordinator is empty; one started with --bootstrap will form a new cluster")
		}
		s.config.Log.Info("forming a new cluster")
		if err := s.disk.found(len(s.config.Peers)); err != nil {
			return err
		}
		founded := s.disk.log.Standing()
		f = floor{cluster: founded.Cluster, term: founded.Term, last: founded.Last}
	}
	mending := slices.Contains(f.bad, s.config.ID)
	if mending {
		s.config.Log.Warn("this coordinator's disk is empty or old; it will copy what it lacks")
	}
	err = s.disk.log.Join(f.cluster, f.term, mostWrites(answers, s.config.ID), mending)
	s.gate.floor.Store(&f)
	return err
}

// watchPeers keeps the peers' clocks fresh, reviews who is a member and who should lead, notices a loss, and lowers a floor that nobody can reach.
//
// The longest log may end in entries that were never committed. If its disk is
// then lost, no candidate will ever match it. Asking all of the peers again is
// as safe as restarting, so the floor follows the newest answers that pass judge.
func (s *Store) watchPeers() {
	fit := slices.Repeat([]time.Time{time.Now()}, len(s.config.Peers))
	for s.sleep(watchEvery) {
		asked := time.Now()
		answers, fresh, err := s.survey()
		own := s.answer()
		for _, a := range answers {
			if a.Fit && cmp.Or(a.Cluster, own.Cluster) == own.Cluster {
				fit[a.ID] = asked
			}
		}
		if own.Leader && s.mayLead() && outpaced(own, answers) {
			s.config.Log.Warn("stepping aside, as this disk is slow", "write_time", own.WriteTime)
			s.aside.Store(&asked)
		}
		if replaceable(own, answers, func(a answer) bool { return a.ID != own.ID }) && s.unasked.Add(1) > mostUnasked && own.Leader && s.mayLead() {
			s.config.Log.Warn("stepping aside, as the other coordinators cannot reach this one's port")
			s.aside.Store(&asked)
		}
		s.reviewMembers(fit, asked)
		if lost, ok := errors.AsType[loss](err); ok {
			s.loss.Store(&lost)
			continue
		}
		s.loss.Store(nil)
		if f := *s.gate.floor.Load(); err == nil && fresh.last.Before(f.last) {
			f.last = fresh.last
			s.gate.floor.Store(&f)
		}
	}
}

// found starts a new history, which follows on from whatever the archive holds.
func (d *disk) found(size int) error {
	var members raft.Configuration
	for id := range size {
		// Raft knows a peer only by its number, so that addresses can change.
		name := strconv.Itoa(id)
		members.Servers = append(members.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	state := d.archive.State()
	cluster, index := cmp.Or(state.Cluster, rand.Uint64())>>lineageBits<<lineageBits|uint64(rand.Uint32()), max(state.Applied, raftlog.FirstMark)
	if err := errors.Join(d.archive.Found(cluster, index), d.archive.Sync()); err != nil {
		return err
	}
	return d.log.Found(cluster, index, members)
}
