package cell

import (
	"bytes"
	"cmp"
	"flag"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/proving/need"
)

// A chain plays foundings in virtual time. The roster and the salvage are real, and consensus is a model.
type chain struct {
	t *testing.T
	*rand.Rand
	now       time.Duration
	disks     []chainDisk
	committed []uint64 // stays whose leaves were
}

// A chainHistory is the state that it was founded with, and its log.
type chainHistory struct {
	founded  time.Duration
	snapshot []byte
	entries  []roster.Entry
	dates    []time.Duration
}

type chainDisk struct {
	*chainHistory
	applied  int
	promised time.Duration
	found    *Salvage
	// writing is a history that it has founded, and whose snapshot waits for its disk. The others go on without it.
	writing *chainHistory
}

func (c *chain) tick() time.Duration { c.now += time.Second; return c.now }

func (c *chain) state(d chainDisk) *roster.State {
	if d.founded == 0 {
		return roster.New()
	}
	s, err := roster.Restore(bytes.NewReader(d.snapshot))
	if err != nil {
		c.t.Fatal(err)
	}
	for i, e := range d.entries[:d.applied] {
		s.Apply(d.dates[i], e)
	}
	return s
}

// onMachine gives it no file that it could write. The disk's found stands for that.
func (c *chain) onMachine(id int, do func(*Cell)) {
	m := &Cell{salvaged: salvaged{found: c.disks[id].found, path: "\x00/" + salvageFile, log: slog.New(slog.DiscardHandler)}}
	do(m)
	c.disks[id].found = m.salvaged.pending()
}

func (c *chain) restart(id int) {
	c.disks[id].writing = nil
	if d := c.disks[id]; d.founded != 0 {
		c.onMachine(id, func(m *Cell) { m.keep(roster.New(), c.state(d)) })
	}
}

// majority draws one from the disks that are fit, or returns nil.
func (c *chain) majority(fit func(chainDisk) bool) []int {
	ids, least := slices.DeleteFunc(c.Perm(len(c.disks)), func(id int) bool { return c.disks[id].writing != nil || !fit(c.disks[id]) }), len(c.disks)/2+1
	if len(ids) < least {
		return nil
	}
	return ids[:least]
}

// found returns the founder. If that crashes, it has saved its salvage and not its snapshot.
func (c *chain) found(crashes bool) int {
	ids, date := c.majority(func(chainDisk) bool { return true }), c.tick()
	for _, id := range ids {
		c.disks[id].promised = date
	}
	best := slices.MaxFunc(ids, func(a, b int) int {
		return cmp.Or(cmp.Compare(c.disks[a].founded, c.disks[b].founded), c.disks[a].applied-c.disks[b].applied)
	})
	d := &c.disks[best]
	s := c.state(*d)
	s.Found(date)
	c.onMachine(best, func(m *Cell) { m.salvaged.add(Salvage{Handed: roster.Handed{History: date, Held: d.founded}}) })
	var snapshot bytes.Buffer
	if err := s.Snapshot()(&snapshot); err != nil {
		c.t.Fatal(err)
	} else if crashes {
		c.restart(best)
	} else {
		d.chainHistory, d.applied = &chainHistory{founded: date, snapshot: snapshot.Bytes()}, 0
	}
	return best
}

// stall founds a history on a disk that is full or hung, once any other such disk works again.
func (c *chain) stall() {
	c.unstall()
	before := slices.Clone(c.disks)
	id := c.found(false)
	d := &c.disks[id]
	d.writing, d.chainHistory, d.applied = d.chainHistory, before[id].chainHistory, before[id].applied
}

func (c *chain) unstall() {
	for id := range c.disks {
		if d := &c.disks[id]; d.writing != nil {
			d.chainHistory, d.applied, d.writing = d.writing, 0, nil
		}
	}
}

func (c *chain) join(id, from int, crashes bool) {
	d, next := &c.disks[id], c.disks[from]
	if next.founded <= d.founded || next.founded < d.promised || d.writing != nil {
		return
	} else if d.founded == 0 {
		next.applied = len(next.entries) // an empty disk catches up
	}
	if c.onMachine(id, func(m *Cell) { m.keep(c.state(*d), c.state(next)) }); crashes {
		c.restart(id)
	} else {
		d.chainHistory, d.applied = next.chainHistory, next.applied
	}
}

// commit puts an entry on a bare majority, if one is still in a coordinator's history.
func (c *chain) commit(id int, e roster.Entry) bool {
	h := c.disks[id].chainHistory
	ids := c.majority(func(d chainDisk) bool { return d.chainHistory == h && d.promised <= h.founded })
	if ids == nil {
		return false
	}
	sent, err := roster.Decode(roster.Encode(e))
	if err != nil {
		c.t.Fatal(err)
	}
	h.entries, h.dates = append(h.entries, sent[0]), append(h.dates, c.tick())
	for _, id := range ids {
		c.disks[id].applied = len(h.entries)
	}
	return true
}

func (c *chain) leave(id int) {
	stay := uint64(c.tick() / time.Second)
	if c.commit(id, roster.Entry{Leave: &roster.Leave{Call: c.now.String(), Stay: roster.Stay{Number: stay}, Why: roster.HungUp, Lost: &roster.Lost{Party: "tech"}}}) {
		c.committed = append(c.committed, stay)
	}
}

func (c *chain) handIn(id int) {
	if found := c.disks[id].found; found != nil {
		handed := found.Handed
		if handed.By, handed.Of = id, len(c.disks); c.commit(id, roster.Entry{Recovered: found.Events}) && c.commit(id, roster.Entry{Handed: &handed}) {
			c.disks[id].found = nil
		}
	}
}

// reunite founds a history that all go over to and hand in to, and returns its state.
func (c *chain) reunite() *roster.State {
	c.unstall()
	founder := c.found(false)
	for id := range c.disks {
		c.join(id, founder, false)
	}
	for id := range c.disks {
		c.handIn(id)
	}
	h := c.disks[founder].chainHistory
	return c.state(chainDisk{chainHistory: h, applied: len(h.entries)})
}

// A chainFault may harm a disk, given what that held at some earlier time.
type chainFault func(c *chain, id int, old chainDisk)

func playChain(t *testing.T, seed uint64, harm chainFault) (closed, lost bool) {
	c := &chain{t: t, Rand: rand.New(rand.NewPCG(seed, 0)), now: time.Hour}
	for range 3 + seed%2*2 {
		c.disks = append(c.disks, chainDisk{chainHistory: new(chainHistory)})
	}
	stored := Checkpoint{Roster: c.reunite().Founded}
	c.commit(0, roster.Entry{Settled: &roster.Settled{History: stored.Roster, First: true}})
	var past [][]chainDisk
	for range c.IntN(50) {
		past = append(past, slices.Clone(c.disks))
		switch id := c.IntN(len(c.disks)); c.IntN(9) {
		case 0, 1:
			founder := c.found(c.IntN(8) == 0)
			for _, id := range c.Perm(len(c.disks))[c.IntN(3):] {
				c.join(id, founder, c.IntN(8) == 0)
			}
		case 2:
			c.join(id, c.IntN(len(c.disks)), false)
		case 3:
			c.restart(id)
		case 4:
			c.handIn(id)
		case 5:
			for _, id := range c.Perm(len(c.disks))[id:] {
				harm(c, id, past[c.IntN(len(past))][id])
				c.restart(id)
			}
		default:
			c.leave(id)
		}
	}
	s := c.reunite()
	for _, e := range s.Events(0, math.MaxInt) {
		c.committed = slices.DeleteFunc(c.committed, func(stay uint64) bool { return stay == e.Stay })
	}
	return s.Missing.Closed(len(c.disks)) && stored.BearsOut(s.Missing, stored.Store), len(c.committed) > 0
}

func playChains(t *testing.T, from, chains uint64) {
	for name, harm := range map[string]chainFault{
		"sound":             func(*chain, int, chainDisk) {},
		"a founder stalled": func(c *chain, _ int, _ chainDisk) { c.stall() },
		"emptied": func(c *chain, id int, _ chainDisk) {
			c.disks[id] = chainDisk{chainHistory: new(chainHistory), promised: c.disks[id].promised}
		},
		"unsaved": func(c *chain, id int, _ chainDisk) { c.disks[id].found = nil },
		"a minority old": func(c *chain, id int, old chainDisk) {
			if old.promised = c.disks[id].promised; id < len(c.disks)/2 {
				c.disks[id] = old
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			outcomes := map[[2]bool]int{}
			for seed := from; seed < from+chains; seed++ {
				closed, lost := playChain(t, seed, harm)
				if outcomes[[2]bool{closed, lost}]++; closed && lost {
					t.Errorf("seed %d: the gap closed over a leave that was lost", seed)
				} else if (name == "sound" || name == "a founder stalled") && !closed {
					t.Errorf("seed %d: a gap remains, though no disk was harmed", seed)
				}
			}
			t.Logf("chains by [closed lost]: %v", outcomes)
		})
	}
}

func TestAChainOfFoundingsClosesItsGapOnSoundDisksAndNeverOverALoss(t *testing.T) {
	playChains(t, 0, 20)
}

var chains = flag.Uint64("chains", 200, "how many chains of foundings to play with each fault")

func TestManyChainsOfFoundings(t *testing.T) {
	need.Time(t)
	playChains(t, 1000, *chains)
}
