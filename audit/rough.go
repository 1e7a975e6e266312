package main

import (
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/audit/caller"
	"github.com/harborline/harborline/audit/clerk"
	"github.com/harborline/harborline/audit/diary"
	"github.com/harborline/harborline/audit/stage"
)

// roughCalls and the audited calls fill six relays of roughSeats to about 75%, and five to 90%.
const roughCalls, roughSeats = 84, 20

// field is a party's link. It always has room for a picture, so no second is dark.
func field(r *rand.Rand, up bool) stage.Weather {
	w := stage.Weather{
		Kbps: []int{700, 1200, 2500, 6000}[r.IntN(4)], LossPct: []int{1, 1, 2, 5}[r.IntN(4)],
		Delay: time.Duration(15+r.IntN(25)) * time.Millisecond,
	}
	if !up {
		w.Kbps *= 3
	}
	return w
}

// rough does every kind of harm at once, on bad links: see [stage.Options].
func rough(s *stage.Stage, c *clerk.Clerk) {
	w := workload{name: "rough", length: 170 * time.Second, lines: 6, callLength: 40 * time.Second, reports: 100, background: roughCalls, people: true}
	w.hosts = fieldHosts(s)
	r := rand.New(rand.NewPCG(s.Seed, 0))
	perform(s, c, w, func(p *play) {
		var all sync.WaitGroup
		all.Go(p.harmRelays)
		all.Go(func() {
			p.harmCoordinators()
			p.spoilTwoDisks()
		})
		all.Go(func() {
			time.Sleep(time.Duration(20+r.IntN(40)) * time.Second)
			s.Outside.Down.Store(true)
			time.Sleep(15 * time.Second)
			s.Outside.Down.Store(false)
		})
		all.Wait()
		for diary.Now() < p.Until-20*time.Second {
			time.Sleep(settle + time.Duration(r.IntN(3000))*time.Millisecond)
			fault := []stage.Fault{stage.Kill, stage.Kill, stage.Pause}[r.IntN(3)]
			p.HitFor(time.Duration(300+r.IntN(3000))*time.Millisecond, fault, p.callers[1+r.IntN(2)])
		}
	})
	time.Sleep(20 * time.Second) // for the last webhooks and files
}

// spoilTwoDisks leaves the leader with an old disk and another with none, and later puts the true ones back.
func (p *play) spoilTwoDisks() {
	a, b, c := p.Leader()
	p.Remember(a)
	time.Sleep(2 * settle)        // if the third never heard of anything newer than the old disk, nobody could tell, and nothing is promised
	wake := p.Hit(stage.Pause, c) // so that it lacks what only the spoiled disks had
	time.Sleep(settle)
	putBack := p.Swap(a, b)
	wake()
	time.Sleep(4 * settle)
	putBack()
}

// removals puts parties out while coordinators fail, and has them try to come back.
func removals(s *stage.Stage, c *clerk.Clerk) {
	w := workload{name: "removals", length: 80 * time.Second, lines: 2, callLength: 40 * time.Second, reports: 20, background: 20, people: true}
	w.hosts = fieldHosts(s)
	theirs := s.NewHost(&stage.Link{Draw: field, EachPort: true})
	perform(s, c, w, func(p *play) {
		removed := s.Guest("removed", theirs.Command(os.Args[0], "removed", "-binary", s.Binary, "-out", s.Dir, "-keys", s.Keys,
			"-url", s.URL(), "-from", (p.From+55*time.Second).String())...)
		p.at(9 * time.Second)
		for _, f := range []stage.Fault{stage.Kill, stage.Cut, stage.Wipe} {
			leader, _, _ := p.Leader()
			p.HitFor(4*time.Second, f, leader)
			time.Sleep(settle)
		}
		p.at(45 * time.Second)
		p.HitFor(time.Second, stage.Kill, slices.Concat(p.Stores, p.Relays)...)
		removed.Wait()
	})
	time.Sleep(10 * time.Second)
}

// fieldHosts puts each slot behind bad links, and leaves the last only TCP. That one plays one call at a time, so it can do with one link.
func fieldHosts(s *stage.Stage) (hosts []stage.Host) {
	for slot := range caller.Slots {
		walled := slot == caller.Slots-1
		hosts = append(hosts, s.NewHost(&stage.Link{Draw: field, EachPort: !walled || !*oneLink, NoUDP: walled}))
	}
	return hosts
}
