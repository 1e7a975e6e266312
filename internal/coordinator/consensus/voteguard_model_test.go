package consensus

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
	"github.com/harborline/harborline/internal/proving/need"
)

// A voteGuardModel plays elections, restarts, old disks and sick ones. The vote guard's rules are real, and Raft is a model with fixed members.
// Any number of disks may be full or hung, since those lose nothing. At most a minority are old at once.
type voteGuardModel struct {
	*rand.Rand
	nodes []*modelNode
	// committed has the term of each entry, and committedIn is the last term in which one was.
	committed   []uint64
	committedIn uint64
	// without names a safeguard to leave out.
	without       string
	lost, lowered bool
	// tails is unset among nodes that cannot copy each other's. copied is set once a sick disk's has been, and inPart once any has been cut short.
	tails, copied, inPart bool
}

type modelDisk struct {
	term uint64
	log  []uint64
	raftlog.Tally
}

func (d modelDisk) last() raftlog.Point {
	return raftlog.Point{Term: d.log[len(d.log)-1], Index: uint64(len(d.log))}
}

type modelNode struct {
	modelDisk
	images    []modelDisk
	sick, old bool
	modelProcess
}

// A modelProcess is what a restart forgets.
type modelProcess struct {
	floor     *floor
	inherited raftlog.Point
	heard     [raftlog.MostNodes]uint64
	leads     bool
	matched   [raftlog.MostNodes]int
	// acks are on their way to it.
	acks [raftlog.MostNodes]*modelDisk
}

func (n *modelNode) write() {
	n.Writes, n.Heard = n.Writes+1, n.heard
	n.images = append(n.images, n.modelDisk)
}

func (n *modelNode) hear(id int, writes uint64) { n.heard[id] = max(n.heard[id], writes) }
func (n *modelNode) works() bool                { return n.floor != nil && !n.sick }

func (n *modelNode) allows(term uint64, last raftlog.Point) bool {
	var g voteGuard
	g.floor.Store(n.floor)
	return n.works() && g.allows(term, last) && !last.Before(n.last())
}

func (m *voteGuardModel) restart(id int) {
	n := m.nodes[id]
	n.modelProcess = modelProcess{inherited: raftlog.Standing{Last: n.last(), Tally: n.Tally}.Unwitnessed(), heard: n.Heard}
}

// attest follows a leader's giving up.
func (m *voteGuardModel) attest(id int) {
	if n := m.nodes[id]; n.works() {
		n.leads, n.Witness = n.leads && m.without == "giving up", raftlog.Witness{From: n.inherited, Last: n.last()}
		n.write()
	}
}

func (m *voteGuardModel) rollBack(id int) {
	n, old := m.nodes[id], 1
	for _, o := range m.nodes {
		if o.old && o != n {
			old++
		}
	}
	if old <= len(m.nodes)/2 {
		n.modelDisk, n.old = n.images[max(0, len(n.images)-2-m.IntN(2)*m.IntN(8))], true
		m.restart(id)
	}
}

// survey passes the vote guard, or lowers the floor.
func (m *voteGuardModel) survey(id int) {
	n := m.nodes[id]
	var answers []Answer
	for i, o := range m.nodes {
		if n.floor == nil && m.without != "fence" {
			o.acks[id] = nil
		}
		a := Answer{ID: i, Size: len(m.nodes), Starting: o.floor == nil, Fit: !o.sick, Inherited: &o.inherited}
		a.Standing = raftlog.Standing{Cluster: 1, Term: o.term, Last: o.last(), Tally: o.Tally}
		if a.Heard = o.heard; m.without == "inherited" {
			a.Inherited = new(raftlog.Point)
		}
		a.Mending = a.Mending && m.without != "bad"
		if m.without == "peek" && a.Starting && o.sick {
			a = Answer{ID: i, Size: a.Size, Failed: true}
		}
		answers = append(answers, a)
		n.hear(i, a.Writes)
	}
	switch f, err := judge(answers); {
	case err != nil:
	case n.floor != nil:
		if last := f.withinReach(answers); last.Before(n.floor.last) {
			n.floor.last, m.lowered = last, m.lowered || last != f.last
		}
	case !n.sick:
		n.term, n.Writes, n.Mending = f.term, max(n.Writes, mostWrites(answers, id)), slices.Contains(f.bad, id)
		n.write()
		if least := f.withinReach(answers); m.reachFloor(n, least, f.last, answers) {
			f.last, m.lowered = least, m.lowered || least != f.last
			n.floor = &f
		}
	}
}

// reachFloor copies another's log, any entry of which may pass for a change of members. If the download fails, the node may stay at its vote guard.
func (m *voteGuardModel) reachFloor(n *modelNode, least, most raftlog.Point, answers []Answer) (passes bool) {
	if !m.tails {
		return true
	} else if m.IntN(4) == 0 {
		return m.IntN(2) == 0
	}
	for _, id := range m.Perm(len(m.nodes)) {
		if o := m.nodes[id]; answers[id].givesTail(least) {
			var tail raftlog.Tail
			for i, term := range o.log {
				tail = append(tail, &raft.Log{Term: term, Index: uint64(i + 1), Type: raft.LogType(m.IntN(2)) * raft.LogConfiguration})
			}
			kept, end := 0, len(tail.Between(least, most))
			if !n.last().Before(modelDisk{log: o.log[:end]}.last()) {
				continue
			}
			if m.without == "matching" {
				kept = min(len(n.log), end-1)
			}
			n.log, m.copied, m.inPart = slices.Concat(n.log[:kept], o.log[kept:end]), m.copied || o.sick, m.inPart || end < len(o.log)
			n.inherited = n.last()
			n.write()
		}
	}
	return true
}

func (m *voteGuardModel) stand(id int) {
	n, votes := m.nodes[id], 1
	if n.leads || !n.allows(n.term+1, n.last()) {
		return
	}
	n.term++
	n.write()
	for i, o := range m.nodes {
		if o.term < n.term && o.allows(n.term, n.last()) && m.IntN(5) > 0 {
			o.hear(id, n.Writes)
			o.term, o.leads, votes = n.term, false, votes+1
			o.write()
			n.hear(i, o.Writes)
		}
	}
	if n.leads = votes > len(m.nodes)/2; n.leads {
		clear(n.matched[:])
		m.lost = m.lost || n.term > m.committedIn && !begins(n.log, m.committed)
		m.propose(id)
	}
}

func begins(log, with []uint64) bool {
	return len(log) >= len(with) && slices.Equal(log[:len(with)], with)
}

// propose adds an entry, which reaches some followers. Some of their answers are late.
func (m *voteGuardModel) propose(id int) {
	n := m.nodes[id]
	if !n.leads || n.sick {
		return
	}
	n.log = append(slices.Clip(n.log), n.term)
	n.write()
	n.matched[id] = len(n.log)
	for i, o := range m.nodes {
		if reached := i != id && m.IntN(2) == 0; reached && o.works() && o.term <= n.term {
			o.hear(id, n.Writes)
			o.term, o.log, o.leads = n.term, n.log, false
			o.write()
			n.acks[i] = new(o.modelDisk)
		}
	}
	if m.IntN(2) == 0 && m.count(id) { // as a probe
		for i, o := range m.nodes {
			if n.matched[i] == len(n.log) && (o.old || o.Mending) {
				o.old, o.Mending = false, false
				o.write()
			}
		}
	}
}

// count takes the answers that are on their way, and reports whether the whole log is committed.
func (m *voteGuardModel) count(id int) bool {
	n, have := m.nodes[id], 0
	for i := range m.nodes {
		if ack := n.acks[i]; ack != nil && ack.term == n.term {
			n.hear(i, ack.Writes)
			n.matched[i], n.acks[i] = len(ack.log), nil
		}
		if n.leads && n.matched[i] == len(n.log) {
			have++
		}
	}
	if have > len(m.nodes)/2 && !begins(m.committed, n.log) {
		m.lost = m.lost || !begins(n.log, m.committed)
		m.committed, m.committedIn = n.log, n.term
	}
	return have > len(m.nodes)/2
}

func playVoteGuard(seed uint64, size int, without string, tails bool) *voteGuardModel {
	m := &voteGuardModel{Rand: rand.New(rand.NewPCG(seed, 0)), without: without, tails: tails}
	for id := range size {
		m.nodes = append(m.nodes, &modelNode{modelDisk: modelDisk{term: 2, log: []uint64{1, 1, 2}}})
		m.nodes[id].write()
		m.restart(id)
	}
	everyone := func(step func(int)) func(int) {
		return func(int) {
			for _, id := range m.Perm(size) {
				step(id)
			}
		}
	}
	sicken := func(id int) { m.nodes[id].sick = true }
	sickenLongest := func(id int) {
		m.nodes[id].sick = !slices.ContainsFunc(m.nodes, func(o *modelNode) bool { return m.nodes[id].last().Before(o.last()) })
	}
	count := everyone(func(id int) { m.count(id) })
	heal := func(id int) { m.nodes[id].sick = false }
	both := func(first, then func(int)) func(int) { return func(id int) { first(id); then(id) } }
	steps := []func(int){
		both(m.rollBack, m.survey), both(sicken, both(everyone(m.survey), everyone(m.stand))), both(everyone(heal), everyone(m.propose)),
		both(everyone(m.attest), both(count, both(everyone(m.restart), m.rollBack))),
		both(everyone(m.survey), both(everyone(sickenLongest), both(everyone(m.survey), everyone(m.stand)))),
		m.restart, m.rollBack, sicken, everyone(heal), m.survey, everyone(m.survey),
		m.attest, m.stand, m.stand, everyone(m.propose), count,
	}
	for i := 0; i < 200 && !m.lost; i++ {
		steps[m.IntN(len(steps))](m.IntN(size))
	}
	return m
}

const voteGuardSeeds = 5000

func TestLeavingASickDisksLogOutOfTheFloorLosesNothing(t *testing.T) {
	need.Time(t)
	for _, size := range []int{3, 5} {
		lowered := 0
		for seed := range uint64(voteGuardSeeds) {
			if m := playVoteGuard(seed, size, "", false); m.lost {
				t.Fatalf("%d nodes, seed %d: a committed entry was lost", size, seed)
			} else if m.lowered {
				lowered++
			}
		}
		if lowered < voteGuardSeeds/50 {
			t.Errorf("%d nodes: a floor was lowered in only %d plays", size, lowered)
		}
	}
}

func TestCopyingTheLongestLogAtTheVoteGuardLosesNothing(t *testing.T) {
	need.Time(t)
	for _, size := range []int{3, 5} {
		copied, inPart := 0, 0
		for seed := range uint64(voteGuardSeeds) {
			m := playVoteGuard(seed, size, "", true)
			if m.lost {
				t.Fatalf("%d nodes, seed %d: a committed entry was lost", size, seed)
			} else if m.copied {
				copied++
			}
			if m.inPart {
				inPart++
			}
		}
		if copied < voteGuardSeeds/10 || inPart < voteGuardSeeds/100 {
			t.Errorf("%d nodes: a sick disk's log was copied in only %d plays, and part of a log in %d", size, copied, inPart)
		}
	}
}

func TestTheVoteGuardsModelLosesEntriesWithoutEachSafeguard(t *testing.T) {
	need.Time(t)
	for _, without := range []string{"bad", "inherited", "fence", "peek", "giving up", "matching"} {
		seed := uint64(0)
		for ; !playVoteGuard(seed, 3, without, without == "matching").lost; seed++ {
			if seed == voteGuardSeeds {
				t.Fatalf("nothing is lost without %q, so the model does not test it", without)
			}
		}
		t.Logf("without %q, seed %d loses an entry", without, seed)
	}
}
