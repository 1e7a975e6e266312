package sim

import (
	"encoding/json"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

var (
	causesSeed  = flag.Uint64("causes.seed", 500_000, "the first of the population's calls whose causes are judged")
	causesCalls = flag.Uint64("causes.calls", 20, "how many are")
)

// accused returns what a spell puts the blame on.
func accused(from, to string, s report.Spell) culprit {
	if s.Cause == report.Relay && s.Leg != "" {
		return culprit{s.Cause, s.Leg[len("relay:"):]}
	}
	return culprit{s.Cause, map[string]string{report.Sender: from, report.Receiver: to}[s.Leg]}
}

// filed runs a world to its end, and returns the reports, each of which must account for all its bad seconds.
func filed(t testing.TB, w *World) (all []report.Report) {
	w.Finish()
	for _, p := range w.parties {
		if p.outbox == nil {
			continue
		}
		unexplained := func(s report.Stream) bool { return s.Spells.Seconds() != s.BadSeconds }
		if err := p.outbox.Check(); err != nil || slices.ContainsFunc(p.outbox.Streams, unexplained) {
			t.Errorf("%s: %v in %+v", w.scenario.Name, err, p.outbox.Streams)
		}
		all = append(all, *p.outbox)
	}
	return all
}

// An agreement counts spells, or their seconds.
type agreement struct{ right, unknown, wrong int }

func (a *agreement) add(said, truly culprit, n int) {
	switch {
	case said == truly:
		a.right += n
	case said.cause == report.Unknown:
		a.unknown += n
	default:
		a.wrong += n
	}
}

func (a agreement) String() string {
	all := float64(a.right+a.unknown+a.wrong) / 100
	return fmt.Sprintf("of %.0f, %.1f%% agree, %.1f%% are unknown and %.1f%% differ", 100*all, float64(a.right)/all, float64(a.unknown)/all, float64(a.wrong)/all)
}

// Some calls have a hundred spells and most have none, so the limits are far from what many calls give: see journal/causes.md.
func TestSpellsHaveTheirTrueCauses(t *testing.T) {
	need.Time(t)
	var (
		mu              sync.Mutex
		running         errgroup.Group
		spells, seconds agreement
		sizes           struct{ reports, bytes, bytesOfCauses, streams, full int }
	)
	running.SetLimit(runtime.GOMAXPROCS(0))
	for n := range *causesCalls {
		running.Go(func() error {
			w, err := New(invent.Population{}.Call(*causesSeed+n), Options{Unrecorded: true})
			if err != nil {
				return err
			}
			truth, reports := watchTruth(w), filed(t, w)
			mu.Lock()
			defer mu.Unlock()
			for i, r := range report.Resolve(reports) {
				for j, s := range r.Streams {
					for _, spell := range s.Spells {
						said, truly := accused(s.From, r.Party, spell), truth.worst(s.From, r.Party, spell)
						spells.add(said, truly, 1)
						seconds.add(said, truly, spell.Seconds)
					}
					sizes.streams, sizes.full = sizes.streams+1, sizes.full+len(s.Spells)/report.MostSpells
					r.Streams[j].Spells, r.Streams[j].Meeting = nil, 0
				}
				r.Troubles, r.Network = nil, ""
				with, _ := json.Marshal(reports[i])
				without, _ := json.Marshal(r)
				sizes.reports, sizes.bytes, sizes.bytesOfCauses = sizes.reports+1, sizes.bytes+len(with), sizes.bytesOfCauses+len(with)-len(without)
			}
			return nil
		})
	}
	err := running.Wait()
	t.Logf("spells: %v\nseconds: %v\n%+v", spells, seconds, sizes)
	if err != nil || seconds.right <= 4*seconds.wrong || seconds.right <= 2*seconds.unknown {
		t.Error("too few agree", err)
	}
}

func TestEachKindOfTroubleIsNamedWithItsTime(t *testing.T) {
	need.TimeOrCI(t)
	const s = time.Second
	dip := func(c scenario.Conditions) *scenario.Trace {
		usual := scenario.Conditions{Kbps: 1000}
		return &scenario.Trace{Rows: []scenario.Row{{Conditions: usual}, {At: 8 * s, Conditions: c}, {At: 11 * s, Conditions: usual}, {At: time.Hour, Conditions: usual}}}
	}
	pause := func(who scenario.Target) []scenario.Event {
		return []scenario.Event{{At: 8 * s, Do: scenario.Pause, Target: who}, {At: 11 * s, Do: scenario.Resume, Target: who}}
	}
	type call = *scenario.Scenario
	for name, c := range map[string]struct {
		want  culprit
		spoil func(call)
	}{
		"thin uplink":     {culprit{report.Uplink, "tech"}, func(c call) { c.Parties[0].Networks[0].Up.Trace = dip(scenario.Conditions{Kbps: 90}) }},
		"dark uplink":     {culprit{report.Uplink, "tech"}, func(c call) { c.Parties[0].Networks[0].Up.Trace = dip(scenario.Conditions{Kbps: 1000, LossPct: 100}) }},
		"no network":      {culprit{report.Uplink, "tech"}, func(c call) { c.Parties[0].Networks[0].Available = scenario.Windows{{0, 8 * s}, {11 * s, time.Hour}} }},
		"thin downlink":   {culprit{report.Downlink, "clinic"}, func(c call) { c.Parties[1].Networks[0].Down.Trace = dip(scenario.Conditions{Kbps: 90}) }},
		"dark downlink":   {culprit{report.Downlink, "clinic"}, func(c call) { c.Parties[1].Networks[0].Down.Trace = dip(scenario.Conditions{Kbps: 1000, LossPct: 100}) }},
		"sender paused":   {culprit{report.Processor, "tech"}, func(c call) { c.Events = pause("tech") }},
		"receiver paused": {culprit{report.Processor, "clinic"}, func(c call) { c.Events = pause("clinic") }},
		"relay killed": {culprit{cause: report.Relay}, func(c call) {
			c.Parties[0].Networks[0].Up.Delay, c.Parties[0].Networks[0].Down.Delay = s/10, s/10 // or the move is too quick to be seen
			c.Events = []scenario.Event{{At: 8 * s, Do: scenario.Kill, Target: "relay-of:tech"}}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var got agreement
			var all report.Spells
			for seed := range uint64(4) {
				call := plainCall()
				c.spoil(call)
				w, _ := New(call, Options{Seed: seed + 1, Unrecorded: true})
				for _, spell := range report.Resolve(filed(t, w))[1].Streams[0].Spells {
					want := c.want
					if hit := w.lastHit["relay-of:tech"]; len(hit) > 0 {
						want.of = hit[0].machine().id
					}
					if all = append(all, spell); spell.At >= 7 {
						got.add(accused("tech", "clinic", spell), want, spell.Seconds)
					}
				}
			}
			if t.Log(all); got.right == 0 || 10*got.right < 7*all.Seconds() {
				t.Errorf("want %v: %v", c.want, got)
			}
		})
	}
}

// plainCall is relayed, on clean links. Its sender dials 3 s late, so that the two count their seconds differently.
func plainCall() *scenario.Scenario {
	c := &scenario.Scenario{
		Duration: 16 * time.Second, Coordinators: 3, Core: []scenario.Core{{Between: [2]string{"tech", "clinic"}, Blocked: true}},
		Relays: []scenario.Relay{{ID: "a", Region: "eu", Capacity: 100}, {ID: "b", Region: "eu", Capacity: 100}},
	}
	line := scenario.Clean()
	line.Kbps, line.Delay = 1000, 10*time.Millisecond
	for _, id := range []string{"tech", "clinic"} {
		c.Parties = append(c.Parties, scenario.Party{ID: id, Region: "eu", Call: "c1", Send: true, Networks: []scenario.Network{{Name: "wlan0", Up: line, Down: line}}})
	}
	c.Parties[0].Join = 3 * time.Second
	return c
}

func TestASenderThatVanishesIsBlamedOnNothing(t *testing.T) {
	call := plainCall()
	call.Events = []scenario.Event{{At: 8 * time.Second, Do: scenario.Kill, Target: "tech"}}
	w, _ := New(call, Options{Seed: 1, Unrecorded: true})
	r := filed(t, w)[0]
	if spells := r.Streams[0].Spells; r.Network != "wifi" || spells[len(spells)-1] != (report.Spell{At: 8, Seconds: 8, Cause: report.Unknown}) {
		t.Errorf("got %+v by %q", spells, r.Network)
	}
}

// The copies that a sender makes when it has no feedback queue in its uplink.
func TestASendersDownlinkIsNotTakenForItsUplink(t *testing.T) {
	need.Fix(t, "K29")
	for seed := range uint64(6) {
		call, usual := plainCall(), scenario.Conditions{Kbps: 1000}
		call.Duration = 20 * time.Second
		call.Parties[0].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
			{Conditions: usual}, {At: 8 * time.Second, Conditions: scenario.Conditions{Kbps: 90}}, {At: 14 * time.Second, Conditions: usual}, {At: time.Hour, Conditions: usual},
		}}
		w, _ := New(call, Options{Seed: seed + 1, Unrecorded: true})
		for _, spell := range report.Resolve(filed(t, w))[1].Streams[0].Spells {
			if spell.Cause == report.Uplink {
				t.Errorf("seed %d: no uplink was touched, but it has %+v", seed+1, spell)
			}
		}
	}
}
