//go:build linux

package main

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// Load has `harborline load` keep so many thin calls going for so many seconds. It returns as they begin, with what waits for their end.
// No hang-up may be hurried or cut off in such a play, and so the checker asks more of it.
func (r *Rig) Load(calls int, seconds float64, events string) (wait func()) {
	const lead = 14 * time.Second // to dial
	name := fmt.Sprint("load", r.runs.Add(1))
	scenario := filepath.Join(r.Dir, name+".yaml")
	check(os.WriteFile(scenario, fmt.Appendf(nil, `name: %s
duration: %vs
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
`, name, seconds, calls, events), 0o644))
	r.log.put("unhurried")
	n := r.launch(newHost(2, nil, r.log), name, r.Binary, "load", scenario, "--url", r.URL(), "--keys", r.Keys, "--prefix", name,
		"--out", filepath.Join(r.Dir, name), "--ramp", "5s", "--start-us", fmt.Sprint(time.Now().Add(lead).UnixMicro()))
	time.Sleep(lead)
	return func() { <-n.done }
}

// rough does every kind of harm at once, on bad links, with the relays three quarters full and the coordinators 120 ms apart.
func rough(r *Rig) {
	r.Loaded, r.Sealing = true, true
	r.Start(6, 20)
	for _, n := range r.Coordinators {
		ocean := Weather{Kbps: 20000, Loss: 1, DelayMs: 30, QueueKB: 500}
		n.Set(ocean, ocean)
	}
	defer r.Load(84, 170, "")()
	r.Work(100)
	var harm sync.WaitGroup
	defer harm.Wait()
	harm.Go(func() {
		for range 2 {
			sleep(5)
			for _, fault := range []string{"kill", "pause", "cut", "mute", "drain"} {
				r.HitFor(4, fault, r.Busiest())
				sleep(3)
			}
			r.HitFor(4, "kill", r.Relays[slices.Index(r.Relays, r.Busiest())/3*3:][:3]...)
		}
	})
	harm.Go(func() {
		for _, fault := range []string{"kill", "pause", "mute", "wipe", "old"} {
			sleep(6)
			leader, _, _ := r.Leader()
			r.Snapshot(leader)
			sleep(2)
			r.bucket.Down.Store(fault == "mute")
			r.HitFor(4, fault, leader)
		}
		sleep(6)
		a, b, c := r.Leader()
		r.forget("old", a, b, c)
		r.spoilTwoDisks()
	})
	sizes := []int{2, 3, 2, 4, 2, 2}
	r.lines(len(sizes), 135, func(line, n int, draw *rand.Rand) {
		var devices []*Device
		for slot := range sizes[line] {
			up := Weather{Kbps: pick(draw, 700, 1200, 2500, 6000), Loss: pick(draw, 1, 1, 2, 5), DelayMs: 15 + draw.IntN(25), QueueKB: 75, NoUDP: slot == 3}
			down := up
			down.Kbps *= 3
			d := r.Device([]string{"lossy", "tcp-lossy"}[bit(up.NoUDP)], up)
			d.Set(up, down)
			d.Region, d.KeysOnly, d.Voice, d.People = []string{"east", "west"}[line%2], line == 4, line == 5, line == 1 || line == 3
			devices = append(devices, d)
		}
		all := dial(fmt.Sprintf("call%d-%d", line, n), devices)
		sleep(15 + 5*draw.Float64())
		if p := all[1]; n == 3 && line%3 == 0 {
			r.HitFor(0.3+3*draw.Float64(), "pause", p.Node)
		} else if n == 3 {
			p.Kill()
			sleep(0.3 + 3*draw.Float64())
			all[1] = p.Device.Dial(p.Call, p.Who)
		}
		sleep(20)
		hangUp(all...)
	})
}

// spoilTwoDisks leaves the leader with an old disk and another with none, and later puts the true ones back.
func (r *Rig) spoilTwoDisks() {
	a, b, c := r.Leader()
	r.Snapshot(a)
	sleep(6)                  // if the third never heard of anything newer than the old disk, nobody could tell, and nothing is promised
	wake := r.Hit("pause", c) // so that it lacks what only the spoiled disks had
	sleep(3)
	restart := r.Hit("kill", a, b)
	r.mislay(a, b)
	run("cp", "-a", a.disk+".old", a.disk)
	restart()
	wake()
	sleep(12)
	r.find(a, b)
}

// removals puts a party out of each of twelve calls on bad links, while leaders fail. Their tokens return once every node has restarted.
func removals(r *Rig) {
	r.Loaded = true
	r.Start(6, 20)
	defer r.Load(20, 70, "")()
	r.Work(20)
	began := now()
	var calls sync.WaitGroup
	defer calls.Wait()
	for i := range 12 {
		call, devices := fmt.Sprint("call", i), r.devices(slices.Repeat(of("lossy"), 3-i%2)...)
		for _, d := range devices {
			d.Voice = true
		}
		devices[0].Token = must(r.signer.JoinToken(call, "p0", time.Hour))
		calls.Go(func() {
			all := dial(call, devices)
			sleep(5 + 1.5*float64(i))
			r.Remove(call, all[0].Expect("removed").Who)
			sleepUntil(began + 55e6)
			comeBack(all[0]).Wait()
			hangUp(all...)
		})
	}
	sleep(9)
	for _, fault := range []string{"kill", "cut", "wipe"} {
		leader, _, _ := r.Leader()
		r.HitFor(4, fault, leader)
		sleep(3)
	}
	sleepUntil(began + 45e6)
	r.HitFor(1, "kill", slices.Concat(r.Coordinators, r.Relays)...)
}

// peak crashes a relay and the leader in the same instant as a burst of reports. Its calls fill six relays to 72%, and the five that survive to 87%.
func peak(r *Rig) {
	r.Loaded, r.Near = true, true
	r.Start(6, 120)
	defer r.Load(520, 45, `{at: 15s, do: hangup, target: "region:west", share: 0.3}`)()
	began := now()
	r.Work(500)
	two := of("clean", "clean")
	all := r.dialAll(two, of("clean", "clean", "clean"), two, of("clean", "clean", "clean", "clean"), of("keys", "keys"), two)
	sleepUntil(began + 14e6)
	leader, _, _ := r.Leader()
	relay := r.Busiest()
	sleepUntil(began + 15e6)
	for range 5000 {
		r.File()
	}
	r.HitFor(10, "kill", relay, leader)
	sleepUntil(began + 45e6)
	hangUp(all...)
}

// soak compares the nodes and the SDK at rest, before and after $SOAK, or half an hour. It kills nothing, since that would hide a leak.
func soak(r *Rig) {
	seconds := must(time.ParseDuration(cmp.Or(os.Getenv("SOAK"), "30m"))).Seconds()
	r.Loaded, r.Near = true, true
	r.Start(6, 120)
	r.Work(20)
	r.Load(60, 10, "")()
	r.clerk.stop()
	sleep(5)
	r.Gauge("before")
	awaitLoad := r.Load(60, seconds, "")
	r.Work(20)
	var callers []*Node
	for slot, from := 0, now()+1e6; slot < 3; slot++ {
		d := r.device("clean")
		o := Rota{App: d.App, Keys: r.Keys, Dir: r.Dir, Slot: slot, Lines: 3, From: from, Until: from + int64(seconds*1e6), Length: 20e6}
		callers = append(callers, r.launch(d.Host, fmt.Sprint("p", slot), os.Args[0], "rota", compact(o)))
	}
	r.lines(1, seconds-20, func(_, n int, _ *rand.Rand) {
		switch sleep(10); n % 5 {
		case 3:
			r.HitFor(2, "pause", callers[1])
		case 4:
			leader, _, _ := r.Leader()
			r.HitFor(4, "pause", leader)
		default:
			r.HitFor(5, []string{"pause", "cut", "mute", "drain"}[n%4], r.Busiest())
		}
	})
	for _, n := range callers {
		<-n.done
	}
	awaitLoad()
	r.clerk.stop()
	sleep(130) // for Go to collect garbage unasked, which it does every 2 minutes
	r.Gauge("after")
}
