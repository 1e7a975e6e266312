// Package quorum stands for the roster's Raft group in virtual time. It models when an entry is committed, and
// gives the log to the product's own registrars. It is no proof of the real group, which has its own tests.
package quorum

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// Election is the longest gap in writes that was measured after a Raft leader died.
const Election = 1500 * time.Millisecond

// A Member is one coordinator.
type Member interface {
	Registrar() *registrar.Registrar
	Now() time.Duration
	// Reachable reports whether it runs, and can talk to the others that do.
	Reachable() bool
	// Wake answers the Hellos that should be held no longer.
	Wake(registrar.Applied)
}

// An entry with no step founds a history.
type entry struct {
	date time.Duration
	step *roster.Entry
}

// blank is how much of the log a member has whose disk is empty.
const blank = -1

// A Group is the log and who leads it.
type Group struct {
	// Skew is how far ahead the leader dates entries.
	Skew time.Duration

	after   func(time.Duration, func())
	delay   time.Duration
	members []Member
	applied []int
	log     []entry
	// stored are the removals that the store has, which outlast the log.
	stored []meet.Removal
	// leader is nil for as long as electing counts up.
	leader   Member
	term     uint64
	electing time.Duration
}

// Start runs a group that has long had a leader. Its members are delay apart, and after calls a function in a while.
func Start(members []Member, leader int, delay time.Duration, after func(time.Duration, func())) *Group {
	g := &Group{after: after, delay: delay, members: members, applied: make([]int, len(members)), leader: members[leader], term: 1}
	g.tick()
	return g
}

// Wipe says that a member has started with an empty disk. If most have, the next history is founded on the best that is left.
func (g *Group) Wipe(i int) {
	g.applied[i] = blank
	g.Restart(i)
}

// Restart says that a member has started again.
func (g *Group) Restart(i int) {
	if g.leader == g.members[i] {
		g.leader, g.electing = nil, 0
	}
}

// Serves reports whether a member can have an entry committed.
func (g *Group) Serves(m Member) bool {
	return g.leader != nil && g.leader.Reachable() && m.Reachable() && g.majority(func(int) bool { return true })
}

func (g *Group) majority(counts func(int) bool) bool {
	n := 0
	for i, m := range g.members {
		if m.Reachable() && counts(i) {
			n++
		}
	}
	return 2*n > len(g.members)
}

// way is how long it takes from a member to the leader.
func (g *Group) way(m Member) time.Duration {
	if m == g.leader {
		return 0
	}
	return g.delay
}

// Propose commits some entries, unless the leader changes first. Call it after each Hello, as it also passes on what that said.
func (g *Group) Propose(from Member, entries []roster.Entry) {
	g.share(from)
	if term := g.term; len(entries) > 0 && g.Serves(from) {
		g.after(g.way(from)+2*g.delay, func() {
			if term == g.term && g.Serves(from) {
				g.commit(g.leader.Now()+g.Skew, entries...)
				g.catchUp(slices.Index(g.members, g.leader))
				g.after(g.delay, g.catchUpAll)
			}
		})
	}
}

// share sends a member's batches to those that it can reach.
func (g *Group) share(from Member) {
	for i, to := range g.members {
		if !from.Reachable() || !to.Reachable() {
			continue
		}
		sender, receiver := from.Registrar(), to.Registrar()
		if batch, ok := sender.Share(from.Now(), i); ok {
			g.after(g.delay, func() {
				if !to.Reachable() || to.Registrar() != receiver {
					sender.ShareAgain(i, batch)
					return
				}
				to.Wake(to.Registrar().Merge(to.Now(), batch))
				g.share(to)
			})
		}
	}
}

// Remove puts a removal in the log and the store at once, as a DELETE has when it is answered.
func (g *Group) Remove(date time.Duration, r meet.Removal) {
	g.stored = append(g.stored, r)
	g.commit(date, roster.Entry{Remove: []meet.Removal{r}})
	g.catchUpAll()
}

func (g *Group) commit(date time.Duration, steps ...roster.Entry) {
	for _, step := range steps {
		g.log = append(g.log, entry{date, &step})
	}
}

func (g *Group) catchUpAll() {
	for i := range g.members {
		g.catchUp(i)
	}
}

func (g *Group) catchUp(i int) {
	m := g.members[i]
	if !g.Serves(m) {
		return
	}
	for g.applied[i] = max(g.applied[i], 0); g.applied[i] < len(g.log); {
		e := g.log[g.applied[i]]
		if g.applied[i]++; e.step != nil {
			m.Wake(m.Registrar().Apply(m.Now(), e.date, *e.step))
			continue
		}
		state := m.Registrar().Roster()
		state.Found(e.date)
		m.Registrar().Restore(m.Now(), state)
		m.Wake(registrar.Applied{Everyone: true})
	}
	g.share(m)
}

// elect follows the members' conditions.
func (g *Group) elect() {
	if !g.majority(func(int) bool { return true }) {
		g.leader, g.electing = nil, 0
	}
	if g.leader != nil && g.leader.Reachable() && g.majority(func(i int) bool { return g.applied[i] != blank }) {
		return
	}
	if g.leader, g.electing = nil, g.electing+roster.TellEvery; g.electing < Election {
		return
	}
	best := -1
	for i, m := range g.members {
		if m.Reachable() && (best < 0 || g.applied[i] > g.applied[best]) {
			best = i
		}
	}
	g.leader, g.term, g.electing = g.members[best], g.term+1, 0
	if !g.majority(func(i int) bool { return g.applied[i] != blank }) {
		g.found(best)
	}
}

func (g *Group) found(on int) {
	date := g.leader.Now()
	g.log = append(g.log[:max(g.applied[on], 0)], entry{date: date})
	for i, m := range g.members {
		if g.applied[i] >= len(g.log) { // it was away, and has entries that this history lacks
			g.applied[i] = 0
			m.Registrar().Restore(m.Now(), roster.New())
		}
	}
	g.commit(date, roster.Entry{Remove: slices.Clone(g.stored), Seeded: date})
}

func (g *Group) tick() {
	g.elect()
	g.catchUpAll()
	for _, m := range g.members {
		term := uint64(0)
		if m == g.leader {
			term = g.term
		}
		d, now := m.Registrar(), m.Now()
		d.Lead(now, term)
		proposals, verdicts := d.Tick(now, now)
		g.Propose(m, append(proposals, verdicts...))
		if testimony, leader := d.Testify(now), g.leader; g.Serves(m) {
			g.after(g.way(m), func() {
				if receipt, ok := leader.Registrar().Hear(leader.Now(), testimony); ok {
					g.after(g.way(m), func() { d.Receive(m.Now(), receipt) })
				}
			})
		}
	}
	g.after(roster.TellEvery, g.tick)
}
