package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/audit/caller"
	"github.com/harborline/harborline/audit/clerk"
	"github.com/harborline/harborline/audit/diary"
	"github.com/harborline/harborline/audit/stage"
)

const (
	// settle is the calm after each fault, so that every failover has somewhere to go and can be timed alone.
	settle = 3 * time.Second
	// lead is how long the background load needs to dial.
	lead = 14 * time.Second
	// rest is long enough for seats to expire, and for Go to collect garbage unasked, which it does every 2 minutes.
	rest = 130 * time.Second
)

// A workload is what the clients do during a play.
type workload struct {
	name       string
	length     time.Duration
	lines      int // of audited calls
	callLength time.Duration
	reports    int // a second
	background int // calls with thin media, from `harborline load`
	events     string
	walled     []int        // the slots whose parties have no UDP
	people     bool         // see caller.Plan
	hosts      []stage.Host // for each slot, if it is not on the stage's own
}

// A play is a workload in progress.
type play struct {
	*stage.Stage
	caller.Plan
	clerk   *clerk.Clerk
	callers []*stage.Node
}

// perform runs a workload, and does harm to it.
func perform(s *stage.Stage, c *clerk.Clerk, w workload, harm func(*play)) {
	from := diary.Now() + lead
	p := &play{Stage: s, clerk: c, Plan: caller.Plan{Name: w.name, Lines: w.lines, From: from, Until: from + w.length, Length: w.callLength}}
	load := p.background(w)
	for slot := range caller.Slots {
		guest := s.Guest
		if slices.Contains(w.walled, slot) {
			guest = s.WalledGuest
		} else if w.hosts != nil {
			guest = func(name string, args ...string) *stage.Node { return s.Guest(name, w.hosts[slot].Command(args...)...) }
		}
		p.callers = append(p.callers, guest(caller.Name(slot), os.Args[0], "callers", "-binary", s.Binary, "-out", s.Dir,
			"-keys", s.Keys, "-url", s.URL(), "-name", w.name, "-slot", fmt.Sprint(slot), "-lines", fmt.Sprint(w.lines),
			fmt.Sprint("-people=", w.people), "-from", from.String(), "-length", w.length.String(), "-call-length", w.callLength.String()))
	}
	p.at(0)
	ctx, stop := context.WithCancel(context.Background())
	var working sync.WaitGroup
	working.Go(func() { c.Work(ctx, w.reports) })
	p.at(5 * time.Second)
	harm(p)
	p.at(w.length)
	stop()
	working.Wait()
	for _, n := range append(p.callers, load) {
		n.Wait()
	}
}

func (p *play) at(t time.Duration) { diary.SleepUntil(context.Background(), p.From+t) }

func (p *play) background(w workload) *stage.Node {
	scenario := filepath.Join(p.Dir, w.name+".yaml")
	os.WriteFile(scenario, fmt.Appendf(nil, `name: %s
duration: %v
seed: 1
fleet:
  calls: %d
  call_length: {median: 1m, p99: 10m}
  party_mix: {2: 0.75, 3: 0.17, 4: 0.08}
  direct_share: 0
  cross_region_share: 0.1
  regions: [{name: east, relays: 3, capacity: %[3]d, share: 0.5}, {name: west, relays: 3, capacity: %[3]d, share: 0.5}]
  rtt_ms: {east: {east: 1, west: 1}, west: {west: 1}}
  access: [{share: 1, up: {}, down: {}}]
events: [%s]
`, w.name, w.length, w.background, w.events), 0o644)
	start := time.Now().Add(p.From - diary.Now()).UnixMicro()
	return p.Guest("load", p.Binary, "load", scenario, "--url", p.URL(), "--keys", p.Keys, "--prefix", w.name,
		"--out", filepath.Join(p.Dir, "load-"+w.name), "--ramp", "5s", "--start-us", fmt.Sprint(start))
}

// faults does each kind of harm in turn: to relays, to coordinators and to parties.
func faults(s *stage.Stage, c *clerk.Clerk) {
	w := workload{name: "faults", length: 170 * time.Second, lines: 6, callLength: 30 * time.Second, reports: 100, background: 100}
	perform(s, c, w, func(p *play) {
		var both sync.WaitGroup
		both.Go(p.harmRelays)
		both.Go(p.harmCoordinators)
		both.Wait()
		p.at(100 * time.Second)
		undo := p.Hit(stage.Kill, p.Stores...)
		p.HitFor(4*time.Second, stage.Kill, p.Busiest())
		undo()
		for _, d := range []time.Duration{300 * time.Millisecond, 450 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
			time.Sleep(settle)
			p.HitFor(d, stage.Pause, p.callers[1])
		}
		p.at(142 * time.Second)
		p.HitFor(2*time.Second, stage.Kill, p.callers[1])
	})
}

func (p *play) harmRelays() {
	for range 2 {
		for _, f := range []stage.Fault{stage.Kill, stage.Pause, stage.Cut, stage.Mute, stage.Drain} {
			p.HitFor(4*time.Second, f, p.Busiest())
			time.Sleep(settle)
		}
		region := slices.Index(p.Relays, p.Busiest()) / 3 * 3
		p.HitFor(4*time.Second, stage.Kill, p.Relays[region:region+3]...)
		time.Sleep(settle)
	}
}

func (p *play) harmCoordinators() {
	for _, f := range []stage.Fault{stage.Kill, stage.Pause, stage.Mute, stage.Wipe, stage.RollBack} {
		leader, _, _ := p.Leader()
		p.Remember(leader)
		time.Sleep(2 * time.Second)
		p.HitFor(4*time.Second, f, leader)
		time.Sleep(2 * settle)
	}
	// The trap: reports that only A and B have, then B forgets them and A falls silent. B and C must not answer.
	a, b, c := p.Leader()
	p.Remember(b)
	wakeC := p.Hit(stage.Pause, c)
	time.Sleep(settle)
	wakeA := p.Hit(stage.Pause, a)
	p.HitFor(0, stage.RollBack, b)
	wakeC()
	time.Sleep(2 * settle)
	wakeA()
}

// walled harms the relays of calls in which some parties have only TLS, and then suspends one of those.
func walled(s *stage.Stage, c *clerk.Clerk) {
	w := workload{name: "walled", length: 115 * time.Second, lines: 6, callLength: 30 * time.Second, reports: 20, background: 20, walled: []int{1, 2}}
	perform(s, c, w, func(p *play) {
		p.harmRelays()
		for _, d := range []time.Duration{450 * time.Millisecond, 2 * time.Second, 8 * time.Second} {
			p.HitFor(d, stage.Pause, p.callers[1])
			time.Sleep(settle)
		}
	})
}

// peakCalls would fill six relays of peakSeats to 72%, and the five that survive to 87%.
const peakCalls, peakSeats = 520, 120

// peak crashes a relay and the leader in the same instant as a burst of reports.
func peak(s *stage.Stage, c *clerk.Clerk) {
	w := workload{
		name: "peak", length: 45 * time.Second, lines: 6, callLength: time.Minute, reports: 500, background: peakCalls,
		events: `{at: 15s, do: hangup, target: "region:west", share: 0.3}`,
	}
	perform(s, c, w, func(p *play) {
		p.at(14 * time.Second)
		leader, _, _ := p.Leader()
		relay := p.Busiest()
		p.Gauge("peak")
		p.at(15 * time.Second)
		go p.clerk.Burst(5000)
		p.HitFor(10*time.Second, stage.Kill, relay, leader)
	})
}

// attacks are made while honest calls go on, which must keep every promise.
func attacks(s *stage.Stage, c *clerk.Clerk, run func(*stage.Stage)) {
	w := workload{name: "honest", length: 75 * time.Second, lines: 4, callLength: 20 * time.Second, reports: 50, background: 20}
	perform(s, c, w, func(p *play) {
		run(s)
		if late := diary.Now() - p.Until; late > 0 {
			s.Diary.Add(diary.Line{Ev: "attack", What: "finish while the honest calls last", Failed: fmt.Sprint("late by ", late)})
		}
	})
}

// soak compares the nodes at rest, before and after a long run. It kills none of them, since that would hide a leak.
func soak(s *stage.Stage, c *clerk.Clerk, length time.Duration) {
	w := workload{name: "warm", length: 10 * time.Second, lines: 3, callLength: 20 * time.Second, reports: 20, background: 60}
	perform(s, c, w, func(*play) {})
	time.Sleep(5 * time.Second)
	s.Gauge("before")
	w.name, w.length = "soak", length
	perform(s, c, w, func(p *play) {
		for i := 0; diary.Now() < p.Until-20*time.Second; i++ {
			p.Gauge("during")
			switch f := []stage.Fault{stage.Pause, stage.Cut, stage.Mute, stage.Drain}[i%4]; i % 5 {
			case 3:
				p.HitFor(2*time.Second, stage.Pause, p.callers[1])
			case 4:
				leader, _, _ := p.Leader()
				p.HitFor(4*time.Second, stage.Pause, leader)
			default:
				p.HitFor(5*time.Second, f, p.Busiest())
			}
			time.Sleep(10 * time.Second)
		}
	})
	time.Sleep(rest)
	s.Gauge("after")
}
