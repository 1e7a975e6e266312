package roster

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// The model runs one call's real State, Judge and Witnesses in virtual time. It takes Raft as given: there is one committed order.
// All else is unreliable. Messages are lost, doubled and held for up to 20 s, leaders change, coordinators and parties are
// cut off, the store shuts, and in some runs the whole roster is lost. Each rule can be defeated from outside, and must then be missed.

// Times are in ticks.
const (
	tick                          = TellEvery
	freeTicks, outTicks, patience = int(meet.FreeAfter / tick), int(outAfter / tick), 30
	stormy, calm                  = 1500, 1800
	whole                         = calm + int((crashedAfter+3*lookEvery)/tick)
	never                         = -1 << 30
	epoch                         = 1_800_000_000 * time.Second
)

type party struct {
	certificate meet.Certificate
	number      uint64
	place       *Place
	returns     int
	replaces    time.Duration
	gone, filed bool
	// Until deafUntil it reaches only one coordinator.
	awakeAt, deafUntil, only int
	// What truly happened. gapAt is the last tick at which it had been silent for long enough to lose its place.
	heardAt, gapAt int
	ended          bool
}

func (p *party) stay() Stay { return Stay{p.certificate.Holder, p.number} }

type seating struct {
	stay    uint64
	returns int
}

type model struct {
	*rand.Rand
	without string
	losses  bool
	now     int
	due     map[int][]func()
	parties []*party

	state                  *State
	judge                  *Judge
	witnesses              [3]Witness
	term, leader, ledSince int
	cutUntil, heardFrom    [3]int

	// The store has the open stays and the removals.
	shutUntil int
	open      map[uint64]bool
	removed   []meet.Removal

	lost          bool
	read          uint64
	joins, leaves map[seating]int
	broke         map[string]bool
}

func (w *model) date() time.Duration   { return epoch + time.Duration(w.now)*tick }
func (w *model) has(rule string) bool  { return w.without != rule }
func (w *model) after(d int, f func()) { w.due[w.now+1+d] = append(w.due[w.now+1+d], f) }
func (w *model) led() bool             { return w.judge != nil }
func (w *model) linked(c int) bool     { return w.led() && w.now >= w.cutUntil[c] }
func (w *model) rarely(p float64) bool { return w.now < stormy && w.Float64() < p }
func (w *model) someoneOut() bool      { return slices.Min(w.heardFrom[:]) <= w.now-outTicks }

func (w *model) send(f func()) {
	for copies := 1; copies > 0; copies-- {
		if w.rarely(0.1) {
			copies++
		}
		if w.rarely(0.05) {
			w.after(w.IntN(200), f)
		} else if !w.rarely(0.1) {
			w.after(w.IntN(3), f)
		}
	}
}

// propose may commit an entry late, twice, or under a later leader.
func (w *model) propose(c int, e Entry, then ...func()) {
	if w.linked(c) {
		w.send(func() {
			if w.led() {
				w.apply(e)
				for _, f := range then {
					f()
				}
			}
		})
	}
}

func (w *model) apply(e Entry) {
	for _, change := range w.state.Apply(w.date(), e) {
		w.judge.Note(w.date(), change)
	}
	if !w.has("ended stays") {
		w.state.ended = nil
	}
	for _, e := range w.state.Events(w.read, mostEvents) {
		if w.read = e.Position; e.Left == "" {
			w.joined(e)
		} else {
			w.leaves[seating{e.Stay, e.Returns}]++
			w.parties[e.Stay].ended = true
		}
	}
}

func (w *model) joined(e Event) {
	p, c := w.parties[e.Stay], w.state.Call("c")
	w.joins[seating{e.Stay, e.Returns}]++
	p.ended = false
	m := c.Member(p.stay())
	for _, o := range w.parties { // one that the log never ended, and that was heard throughout, must not lose its slot or its name
		talks := o != p && o.place != nil && !o.gone && !o.ended
		if w.lost && talks && (o.place.Slot == m.Slot || o.certificate.Party == m.Party) {
			if o.ended = true; e.Claim == Unclaimed && w.now-o.gapAt > freeTicks+outTicks && !w.someoneOut() {
				w.broke["evicted"] = true
			}
		}
	}
	if e.Claim == Unclaimed && slices.ContainsFunc(w.removed, func(r meet.Removal) bool { return r.Voids(m.Party, m.Issued) }) {
		w.broke["removed"] = true
	}
	if c.Find(func(o *Member) bool { return o != m && o.Party == m.Party }) != nil {
		w.broke["names"] = true
	}
}

// hello does as a registrar does, and its answer as a party does.
func (w *model) hello(p *party) {
	c, j := w.IntN(3), Join{Call: "c", Badge: p.certificate, Number: p.number, Returns: p.returns, Shown: p.place, Replaces: p.replaces}
	if w.now < p.deafUntil {
		c = p.only
	}
	w.send(func() {
		p.heardAt = w.now
		w.witnesses[c].Note(w.date(), Word{Call: "c", Stay: p.stay(), Own: true, Shown: j.Shown != nil})
		w.propose(c, Entry{Join: &j}, func() {
			call := w.state.Call("c")
			end, ended := w.state.Ended("c", p.stay())
			void := w.state.Void("c", p.certificate) != ""
			w.send(func() {
				switch m, own := call.Member(p.stay()), call.Named(p.certificate.Party); {
				case p.gone:
				case m != nil && (p.place == nil || m.Version > p.place.Version):
					p.place, p.returns = &m.Place, m.Returns
				case m != nil:
				case end.Final || void:
					w.hangUp(p)
				case ended:
					p.returns = max(p.returns, end.Returns+1)
				case own != nil && own.Holder == p.certificate.Holder && p.place == nil:
					p.replaces = max(p.replaces, own.Version)
				}
			})
		})
	})
}

func (w *model) hangUp(p *party) {
	p.gone = true
	w.send(func() { w.propose(w.IntN(3), Entry{Leave: &Leave{Call: "c", Stay: p.stay(), Why: HungUp}}) })
	w.after(max(w.shutUntil-w.now, 0)+w.IntN(20), func() { p.filed = true })
}

func (w *model) testify(c int) {
	t, judge, at := w.witnesses[c].Testify(w.date()), w.judge, w.now
	if w.linked(c) {
		w.send(func() {
			if judge == w.judge {
				r := judge.Hear(w.date(), t)
				w.heardFrom[c] = max(w.heardFrom[c], at-int((epoch+time.Duration(at)*tick-t.Through)/tick))
				w.send(func() { w.witnesses[c].Take(w.date(), r) })
			}
		})
	}
}

// decide commits the Judge's verdicts only in their term, and for a moment.
func (w *model) decide() {
	if !w.has("every coordinator's word") {
		for c := range 3 {
			w.judge.Hear(w.date(), Testimony{From: c, Epoch: w.judge.began, Through: w.date()})
		}
	}
	verdicts := w.judge.Decide(w.date(), w.date())
	if len(verdicts) == 0 {
		return
	}
	term, at, excused := w.term, w.now, w.someoneOut()
	wronged := map[uint64]bool{}
	for _, p := range w.parties {
		wronged[p.number] = p.gapAt < int((w.judge.known(w.date())-epoch)/tick)-freeTicks-2 && !excused
	}
	w.send(func() {
		if !w.led() || w.has("verdicts in their term") && (term != w.term || w.now-at > patience) {
			return
		}
		for _, e := range verdicts {
			if l := e.Leave; l != nil && l.Version != 0 {
				p, m := w.parties[l.Stay.Number], w.state.Call("c").Member(l.Stay)
				stale := w.now-at > patience && p.gapAt < w.now-outTicks-patience
				if m != nil && m.Version == l.Version && (wronged[p.number] || stale) {
					w.broke["heard"] = true
				}
			}
			if w.apply(e); e.Counted != "" {
				w.excuseMissed(excused)
			}
		}
	})
}

// excuseMissed forgives a roll that missed a party which was silent, or was heard only by a coordinator that is out.
func (w *model) excuseMissed(out bool) {
	for _, p := range w.parties {
		if (out || p.gapAt >= w.ledSince-outTicks) && w.state.Call("c").Member(p.stay()) == nil {
			p.ended = true
		}
	}
}

// follow is the leader's work with the store.
func (w *model) follow() {
	if w.now < w.shutUntil {
		return
	}
	for m := range w.state.Call("c").Members() {
		if w.parties[m.Number].filed && w.has("stored reports") {
			w.propose(w.leader, Entry{Filed: m.ReportID("c")})
		}
	}
	if founded := w.state.Founded; w.state.Unseeded && w.has("the store's removals") {
		w.propose(w.leader, Entry{Remove: slices.Clone(w.removed), Seeded: founded})
	} else if w.state.Unseeded {
		w.propose(w.leader, Entry{Seeded: founded})
	}
	if events, _ := w.state.Uncopied("c"); len(events) > 0 {
		state, upTo := w.state, events[len(events)-1].Position
		w.send(func() {
			for _, e := range events {
				w.open[e.Stay] = true
			}
			if state == w.state {
				w.propose(w.leader, Entry{Copied: &Copied{UpTo: upTo}})
			}
		})
	}
}

// reconcile asks the roster and the store, one after the other, whether any stay has yet to file.
func (w *model) reconcile() {
	before := slices.DeleteFunc(slices.Clone(w.parties), func(p *party) bool { return p.place == nil })
	stays := map[uint64]bool{}
	reads := []func(){
		func() {
			events, _ := w.state.Uncopied("c")
			for _, e := range events {
				stays[e.Stay] = true
			}
		},
		func() { maps.Copy(stays, w.open) },
	}
	if !w.has("the outbox first") {
		slices.Reverse(reads)
	}
	reads[0]()
	w.after(w.IntN(20), func() {
		reads[1]()
		for _, p := range before {
			if !w.lost && !p.filed && !stays[p.number] {
				w.broke["reconciled"] = true
			}
		}
	})
}

func (w *model) elect() {
	w.term, w.leader, w.ledSince, w.judge = w.term+1, w.IntN(3), w.now+10+w.IntN(35), nil
	w.cutUntil[w.leader], w.heardFrom = 0, [3]int{w.ledSince, w.ledSince, w.ledSince}
}

func (w *model) faults() {
	if w.rarely(0.002) {
		w.elect()
		var snapshot bytes.Buffer
		w.state.Snapshot()(&snapshot)
		w.state, _ = Restore(&snapshot)
	}
	if c := w.IntN(3); w.rarely(0.003) && c != w.leader && slices.Max(w.cutUntil[:]) < w.now {
		w.cutUntil[c] = w.now + w.IntN(250)
	}
	if w.rarely(0.002) {
		w.shutUntil = w.now + w.IntN(300)
	}
	if w.losses && w.rarely(0.001) {
		w.elect()
		w.lost, w.state, w.read = true, New(), 0
		if w.state.Found(w.date()); !w.has("the roll after a loss") {
			w.state.DoubtUntil = 0
		}
	}
	if r := (meet.Removal{Call: "c", Party: fmt.Sprint(w.IntN(6)), At: seconds(w.date())}); w.rarely(0.002) {
		w.propose(w.IntN(3), Entry{Remove: []meet.Removal{r}}, func() {
			if w.now >= w.shutUntil { // only then is it answered with 204
				w.removed = append(w.removed, r)
			}
		})
	}
}

func (w *model) dial() {
	name := fmt.Sprint(w.IntN(6))
	issued := seconds(w.date()) - w.Int64N(60)
	p := &party{number: uint64(len(w.parties)), heardAt: never, gapAt: w.now}
	p.certificate = meet.Certificate{Party: name, Holder: meet.HolderOf(name, []byte{byte(w.IntN(2))}), Issued: issued, Expires: issued + 7200}
	for _, o := range w.parties { // a device that dials again has lost its last stay
		o.gone = o.gone || o.certificate.Holder == p.certificate.Holder
	}
	w.parties = append(w.parties, p)
}

func (w *model) act(p *party) {
	if w.now-p.heardAt >= freeTicks {
		p.gapAt = w.now
	}
	switch {
	case p.gone || w.now < p.awakeAt:
	case w.now == calm && p.filed && w.state.Call("c").Member(p.stay()) != nil:
		w.broke["filed"] = true
	case w.rarely(0.002), w.now > calm:
		w.hangUp(p)
	case w.rarely(0.001):
		p.gone = true
	case w.rarely(0.002):
		p.awakeAt = w.now + w.IntN(200)
	case w.rarely(0.003):
		p.only, p.deafUntil = w.IntN(3), w.now+w.IntN(400)
	case w.rarely(0.0005): // it files early, and talks on
		p.filed = true
	case (w.now+int(p.number))%10 == 0:
		w.hello(p)
	}
}

func runModel(seed uint64, without string, losses bool) map[string]bool {
	w := &model{
		Rand: rand.New(rand.NewPCG(seed, 1)), without: without, losses: losses, due: map[int][]func(){}, state: New(),
		open: map[uint64]bool{}, joins: map[seating]int{}, leaves: map[seating]int{}, broke: map[string]bool{},
		witnesses: [3]Witness{{ID: 0}, {ID: 1}, {ID: 2}},
	}
	for w.now = 1; w.now < whole && (w.now < calm+300 || !w.state.Call("c").Empty()); w.now++ {
		if !w.led() && w.now >= w.ledSince {
			w.judge = NewJudge(w.date(), w.state, 3)
		}
		for _, f := range w.due[w.now] {
			f()
		}
		delete(w.due, w.now)
		if w.faults(); w.rarely(0.015) {
			w.dial()
		}
		for _, p := range w.parties {
			w.act(p)
		}
		if w.now%5 == 0 && w.led() {
			for c := range 3 {
				w.testify(c)
			}
			w.decide()
			w.follow()
			w.reconcile()
		}
	}
	for s, n := range w.joins {
		if !w.lost && (n != 1 || w.leaves[s] != 1) {
			w.broke["events"] = true
		}
	}
	return w.broke
}

func TestTheRosterKeepsItsPromisesUnderEveryFault(t *testing.T) {
	t.Parallel()
	seeds := uint64(40)
	if os.Getenv("HARBORLINE_LONG") != "" {
		seeds = 500
	}
	for seed := range seeds {
		for _, losses := range []bool{false, true} {
			if broke := runModel(seed, "", losses); len(broke) > 0 {
				t.Errorf("seed %d, with losses %v, broke %v", seed, losses, broke)
			}
		}
	}
}

func TestTheModelFailsWithoutEachRule(t *testing.T) {
	need.TimeOrCI(t)
	for _, c := range []struct {
		rule, breaks string
		losses       bool
		// from is a seed that has shown it, to save time.
		from uint64
	}{
		{"ended stays", "events", false, 0},
		{"every coordinator's word", "heard", false, 184},
		{"verdicts in their term", "heard", false, 3371},
		{"the outbox first", "reconciled", false, 0},
		{"stored reports", "filed", false, 0},
		{"the roll after a loss", "evicted", true, 0},
		{"the store's removals", "removed", true, 0},
	} {
		t.Run(c.rule, func(t *testing.T) {
			t.Parallel()
			for seed := c.from; seed < c.from+10_000; seed++ {
				if broke := runModel(seed, c.rule, c.losses); broke[c.breaks] && len(runModel(seed, "", c.losses)) == 0 {
					t.Log("at seed", seed)
					return
				}
			}
			t.Errorf("no seed broke %q", c.breaks)
		})
	}
}
