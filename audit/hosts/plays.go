//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"
)

var plays = map[string]func(*Rig){
	"calm": calm, "relays": relays, "tcp": tcp, "blackout": blackout, "full": full, "severe": severe,
	"hangups": hangups, "redials": redials, "store": store, "rolling": rolling, "chaos": chaos,
	"partial": partial, "fleet": fleet, "doors": doors, "split": split, "leavers": leavers, "tcploss": tcploss, "severetcp": severetcp, "latecomers": latecomers,
	"five": five, "resize": resize, "restore": restore, "disks": disks, "sealing": sealing, "evictions": evictions,
	"dates": dates, "nodedates": nodedates, "shaper": shaper, "late": late, "handover": handover, "starved": starved, "narrow": narrow, "keys": keys, "phones": phones, "gateways": gateways,
	"power": power, "region": region, "congestion": congestion, "steps": steps, "history": history, "quorum": quorum, "amnesia": amnesia, "tracks": tracks, "limits": limits, "files": files,
}

// The links. Each has room for a picture.
var (
	clean = Weather{Kbps: 6000, DelayMs: 20, QueueKB: 100}
	lossy = Weather{Kbps: 3000, Loss: 2, DelayMs: 30, QueueKB: 75}
	dark  = Weather{Kbps: 1000, Loss: 100}
)

func walled(w Weather) Weather {
	w.NoUDP = true
	return w
}

// device makes one of a kind: clean, lossy, tcp, tcp-lossy, direct, slow (to read), keys (only), voice or watcher.
func (r *Rig) device(kind string) *Device {
	w, ok := map[string]Weather{"lossy": lossy, "tcp": walled(clean), "tcp-lossy": walled(lossy)}[kind]
	if !ok {
		w = clean
	}
	d := r.Device(kind, w)
	d.KeysOnly, d.Voice, d.ReceiveOnly = kind == "keys", kind == "voice", kind == "watcher"
	switch kind {
	case "direct":
		d.AllowDirect()
	case "slow":
		d.ReadEvery = 15 * time.Millisecond
	}
	return d
}

func (r *Rig) devices(kinds ...string) (all []*Device) {
	for _, kind := range kinds {
		all = append(all, r.device(kind))
	}
	return all
}

func dial(call string, devices []*Device) (all []*Party) {
	for i, d := range devices {
		all = append(all, d.Dial(call, fmt.Sprint("p", i)))
	}
	return all
}

// dialAll starts a call for each list of kinds, and returns all the parties.
func (r *Rig) dialAll(calls ...[]string) (all []*Party) {
	for i, kinds := range calls {
		all = append(all, dial(fmt.Sprint("call", i), r.devices(kinds...))...)
	}
	sleep(6)
	return all
}

func hangUp(parties ...*Party) {
	for _, p := range parties {
		p.Hangup()
	}
}

func wait(parties ...*Party) {
	for _, p := range parties {
		p.Wait()
	}
}

func of(kinds ...string) []string { return kinds }

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// calm does no harm to the cluster. It shows that the checker raises no false alarm, and tries applications that read slowly or not at all.
func calm(r *Rig) {
	r.Start(4, 50)
	r.Work(20)
	all := r.dialAll(of("clean", "clean"), of("lossy", "tcp"), of("direct", "direct"), of("clean", "slow", "keys", "lossy"), of("voice", "voice"), of("clean", "watcher", "tcp-lossy"))
	for _, ms := range []int{390, 1000, 2900, 3100, 5200, 8000} {
		all[0].Tell("nap", ms)
		all[6].Tell("nap", ms)
		sleep(float64(ms)/1000 + 3)
	}
	all[0].Tell("nap", 5000) // across the hang-up
	sleep(2)
	hangUp(all...)
}

func (r *Rig) harmRelays(rounds int) {
	for range rounds {
		for _, fault := range []string{"kill", "pause", "cut", "mute", "deaf"} {
			r.HitFor(3.5, fault, r.Busiest())
			sleep(3.5)
		}
		r.HitFor(0, "kill", r.Busiest())
		sleep(6)
	}
}

// relays does each fault to the busiest relay, then pauses one for longer than any seat or cookie lasts, and needs it as it wakes.
func relays(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	all := r.dialAll(of("clean", "clean"), of("lossy", "lossy"), of("lossy", "keys"), of("lossy", "clean", "lossy"), of("clean", "clean", "clean", "clean"), of("lossy", "lossy", "lossy", "lossy"), of("voice", "voice"))
	r.harmRelays(2)
	sleeper := r.Busiest()
	r.HitFor(70, "pause", sleeper)
	sleep(0.5)
	r.HitFor(6, "kill", slices.DeleteFunc(slices.Clone(r.Relays), func(n *Node) bool { return n == sleeper })...)
	sleep(5)
	hangUp(all...)
}

// tcp is the same for parties that have no UDP. Unlike the project's audit, all of a party's connections share one link.
func tcp(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	all := r.dialAll(of("tcp", "clean"), of("tcp", "tcp"), of("tcp-lossy", "clean"), of("tcp-lossy", "tcp-lossy"), of("tcp", "clean", "clean", "clean"), of("tcp-lossy", "lossy", "lossy", "lossy"))
	r.harmRelays(3)
	hangUp(all...)
}

// tcploss kills relays under parties that have only TCP, on links that lose 2% or 5%.
func tcploss(r *Rig) {
	r.Start(4, 50)
	var all []*Party
	for i := range 8 {
		devices := r.devices("tcp-lossy", []string{"tcp-lossy", "clean"}[i%2])
		if w := walled(lossy); i%2 == 1 {
			w.Loss = 5
			devices[0].Set(w, w)
		}
		all = append(all, dial(fmt.Sprint("call", i), devices)...)
	}
	for range 24 {
		sleep(5)
		r.HitFor(1, "kill", r.Busiest())
	}
	sleep(3)
	hangUp(all...)
}

// blackout kills every relay at once, for longer and longer, with and without the coordinators, and then all but one.
func blackout(r *Rig) {
	r.Start(6, 50)
	r.Work(10)
	all := r.dialAll(of("clean", "clean"), of("clean", "clean"), of("lossy", "lossy"), of("tcp", "clean"), of("clean", "clean", "clean"), of("lossy", "clean", "lossy", "clean"))
	for _, seconds := range []float64{0, 1, 5, 25} {
		r.HitFor(seconds, "kill", r.Relays...)
		sleep(9)
	}
	r.HitFor(2, "kill", slices.Concat(r.Relays, r.Coordinators)...)
	sleep(9)
	undo := r.Hit("kill", r.Coordinators...)
	r.HitFor(2, "kill", r.Relays...)
	sleep(9)
	undo()
	sleep(6)
	for _, spared := range []int{5, 4, 3} {
		r.HitFor(7, "kill", slices.Delete(slices.Clone(r.Relays), spared, spared+1)...)
		sleep(9)
	}
	hangUp(all...)
}

// full leaves exactly as many seats as calls after a relay's loss, and then too few.
func full(r *Rig) {
	r.Start(4, 4)
	r.Work(10)
	var all []*Party
	for i := range 12 {
		devices := r.devices([][]string{of("clean", "clean"), of("lossy", "lossy"), of("clean", "clean", "clean"), of("voice", "voice")}[i%4]...)
		for _, d := range devices {
			d.Kbps, d.Region = 250, []string{"east", "west"}[i%2]
		}
		all = append(all, dial(fmt.Sprint("call", i), devices)...)
	}
	sleep(12)
	for _, fault := range []string{"kill", "pause", "cut", "mute", "deaf", "kill"} {
		r.HitFor(7, fault, r.Busiest())
		sleep(8)
	}
	r.log.put("short", 1)
	r.HitFor(8, "kill", r.Relays[:2]...)
	r.log.put("short", 0)
	sleep(15)
	hangUp(all...)
}

// region loses each region in turn, while the other has just enough seats for all.
func region(r *Rig) {
	r.Start(6, 5)
	r.Work(10)
	var all []*Party
	for i := range 14 {
		devices := r.devices([][]string{of("clean", "clean"), of("voice", "voice"), of("lossy", "lossy")}[i%3]...)
		for _, d := range devices {
			d.Kbps, d.Region = 200, []string{"east", "west"}[i%2]
		}
		all = append(all, dial(fmt.Sprint("call", i), devices)...)
	}
	for i, fault := range []string{"kill", "cut", "pause", "kill"} {
		sleep(14)
		r.log.put("region", []string{"east", "west"}[i%2], 8)
		r.HitFor(8, fault, r.Relays[i%2*3:][:3]...)
	}
	sleep(8)
	hangUp(all...)
}

// severe drops links from 3 Mbit/s to 400 kbit/s with 12% loss, both ways at once, as the brief has it.
func severe(r *Rig) { r.cliffs("severe", "severe", "severe-direct", "severe-tcp") }

// severetcp is the same for parties that have only TCP. Half of their links keep their 3 Mbit/s.
func severetcp(r *Rig) { r.cliffs("severe-tcp", "severe-tcp-wide") }

func (r *Rig) cliffs(kinds ...string) {
	r.Start(4, 50)
	good := Weather{Kbps: 3000, DelayMs: 25, QueueKB: 60}
	var all, hit []*Party
	for i := range 8 {
		kind := kinds[i%len(kinds)]
		a, b := r.Device(kind, good), r.device("clean")
		if a.Kbps, b.Kbps = 2500, 2500; kind == "severe-direct" {
			a.AllowDirect()
			b.AllowDirect()
		} else if strings.Contains(kind, "tcp") {
			a.Set(walled(good), walled(good))
		}
		pair := dial(fmt.Sprint("call", i), []*Device{a, b})
		all, hit = append(all, pair...), append(hit, pair[0])
	}
	set := func(kbps, loss int, word string) {
		for _, p := range hit {
			w := *p.up.Load()
			if w.Loss = loss; !strings.HasSuffix(p.Device.Kind, "wide") {
				w.Kbps = kbps
			}
			p.Set(w, w)
			r.log.put(word, p.Name, "severe", now())
		}
	}
	for range 4 {
		sleep(15)
		set(400, 12, "fault")
		sleep(15)
		set(3000, 0, "mended")
	}
	sleep(3)
	hangUp(all...)
}

// lines runs so many loops side by side for so many seconds, each with its own random source.
func (r *Rig) lines(n int, seconds float64, turn func(line, n int, draw *rand.Rand)) {
	var all sync.WaitGroup
	for line := range n {
		draw, until := r.Rand(), now()+int64(seconds*1e6)
		all.Go(func() {
			for n := 0; now() < until; n++ {
				turn(line, n, draw)
			}
		})
	}
	all.Wait()
}

// hangups ends short calls in every bad way. A call's name says how.
func hangups(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	ways := []string{"peerpaused", "selfpaused", "killed", "queue", "oneway", "dark", "hurry", "apart", "bothcrash", "early"}
	r.lines(len(ways), 150, func(line, n int, draw *rand.Rand) {
		way := ways[line]
		devices := r.devices(pick(draw, of("clean", "clean"), of("lossy", "lossy"), of("tcp", "clean"), of("direct", "direct"), of("clean", "lossy", "clean"))...)
		long := pick(draw, 0.3, 1, 3, 6, 12, 17, 19, 25)
		call := fmt.Sprintf("%s-%d-%dms", way, n, int(long*1000))
		all := dial(call, devices)
		a, others := all[0], all[1:]
		if way == "early" { // while they are still meeting
			sleep(draw.Float64() * 0.6)
		} else {
			sleep(3 + draw.Float64())
		}
		switch way {
		case "peerpaused":
			wake := r.Hit("pause", a.Node)
			sleep(draw.Float64())
			hangUp(others...)
			sleep(long)
			wake()
			sleep(pick(draw, 0, 1.0, 4))
		case "selfpaused":
			a.Hangup()
			sleep(draw.Float64() * 0.8)
			wake := r.Hit("pause", a.Node)
			if draw.IntN(2) == 0 {
				hangUp(others...)
			}
			sleep(long)
			wake()
			sleep(1)
		case "killed":
			hangUp(all...)
			sleep(0.4 + draw.Float64()*0.4)
			a.Kill()
		case "queue":
			w := Weather{Kbps: pick(draw, 30, 60, 120), DelayMs: 20, QueueKB: 500, NoUDP: a.up.Load().NoUDP}
			defer a.Spoil(pick(draw, w, *a.up.Load()), w)()
			sleep(3)
		case "oneway", "dark":
			up, down := dark, dark
			if way == "oneway" && draw.IntN(2) == 0 {
				up = *a.up.Load()
			} else if way == "oneway" {
				down = *a.down.Load()
			}
			undo := a.Spoil(up, down)
			sleep(draw.Float64())
			hangUp(all...)
			sleep(long)
			undo()
		case "hurry":
			a.Tell("hangup", pick(draw, 1, 100, 800, 900, 1000, 1200, 2000))
			sleep(pick(draw, 0, 2.0))
		case "apart": // one leaves unheard, and the others stay on
			undo := a.Spoil(dark, dark)
			a.Tell("hangup", 4000)
			a.Wait()
			undo()
			sleep(long)
		case "bothcrash":
			for _, p := range all {
				p.Kill()
			}
			all = dial(call, devices)
			sleep(4)
		}
		hangUp(all...)
		wait(all...)
	})
}

// redials reuses each call's name over and over, with parties that crash, leave and come back, while coordinators restart.
func redials(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var harm sync.WaitGroup
	harm.Go(func() {
		r.lines(1, 150, func(_, _ int, draw *rand.Rand) {
			sleep(4 + 6*draw.Float64())
			r.HitFor(2*draw.Float64(), pick(draw, "kill", "kill", "pause", "cut"), pick(draw, r.Coordinators, r.Coordinators[:1], r.Coordinators[1:], r.Coordinators[2:])...)
		})
	})
	sets := [][]*Device{r.devices("clean", "clean"), r.devices("lossy", "tcp"), r.devices("direct", "direct"), r.devices("clean", "lossy", "clean"), r.devices("clean", "clean", "lossy", "clean"), r.devices("clean", "clean", "clean", "clean")}
	r.lines(len(sets), 150, func(line, _ int, draw *rand.Rand) {
		call := fmt.Sprint("room", line)
		all := dial(call, sets[line])
		for range 3 {
			sleep(7 + 2*draw.Float64())
			i := draw.IntN(len(all))
			switch p := all[i]; draw.IntN(4) {
			case 0:
				p.Hangup()
				p.Wait()
			case 1:
				p.Expect("replaced") // the old stay is still running
			default:
				p.Kill()
				sleep(pick(draw, 0, 0.5, 2, 6))
			}
			old := all[i]
			all[i] = old.Device.Dial(call, old.Who)
			time.AfterFunc(7*time.Second, old.Hangup)
		}
		sleep(9)
		hangUp(all...)
		wait(all...)
	})
	harm.Wait()
}

// store harms the coordinators while reads go to all of them, the paused and the cut off too.
func store(r *Rig) {
	r.Start(4, 50)
	r.Work(100)
	var calls sync.WaitGroup
	calls.Go(func() {
		sets := [][]*Device{r.devices("clean", "clean"), r.devices("lossy", "tcp", "clean")}
		r.lines(2, 170, func(line, n int, draw *rand.Rand) {
			all := dial(fmt.Sprintf("call%d-%d", line, n), sets[line])
			sleep(7 + 2*draw.Float64())
			for _, p := range all {
				p.Tell("hangup", pick(draw, 2500, 90000))
			}
			wait(all...)
		})
	})
	r.lines(1, 170, func(_, n int, draw *rand.Rand) {
		sleep(3 + 2*draw.Float64())
		a, b, c := r.Leader()
		switch n % 9 {
		case 0, 5:
			r.HitFor(pick(draw, 2.5, 4, 12), "pause", a)
		case 1:
			r.HitFor(pick(draw, 4.0, 12), "island", a)
		case 2:
			r.HitFor(4, pick(draw, "mute", "deaf"), a)
		case 3:
			r.HitFor(draw.Float64(), "wipe", pick(draw, a, b))
			r.AwaitReady(a, 9400)
			r.AwaitReady(b, 9400)
		case 4:
			r.Snapshot(a)
			sleep(3)
			r.HitFor(draw.Float64(), "old", a)
			r.AwaitReady(a, 9400)
		case 6, 7: // only A and B have some reports; then B forgets them, and A falls silent
			r.Snapshot(b)
			wakeC := r.Hit("island", c)
			sleep(3)
			wakeA := r.Hit("pause", a)
			r.HitFor(0, []string{"old", "wipe"}[n%2], b)
			wakeC()
			sleep(6)
			wakeA()
			r.AwaitReady(b, 9400)
		case 8:
			r.HitFor(1, "kill", r.Coordinators...)
		}
	})
	calls.Wait()
}

// rolling upgrades everything three times, and rotates the fleet key, under calls that outlive their tokens, a check-in and many renewals.
func rolling(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var all []*Party
	for i, kinds := range [][]string{of("clean", "clean"), of("lossy", "tcp"), of("direct", "direct"), of("clean", "clean", "clean", "clean"), of("clean", "clean", "clean", "clean")} {
		devices := r.devices(kinds...)
		for _, d := range devices {
			d.Life, d.Kbps = 20*time.Second, 300
		}
		all = append(all, dial(fmt.Sprint("call", i), devices)...)
	}
	sleep(6)
	wake := r.Hit("pause", all[len(all)-1].Node) // for over five minutes
	for _, step := range []string{"", "stage", "promote"} {
		if step != "" {
			run(r.Binary, "keys", step, "--keys", r.Keys)
		}
		for _, n := range r.Coordinators {
			r.HitFor(0, "term", n)
			r.AwaitReady(n, 9400)
		}
		if step != "" {
			sleep(120)
		}
		for _, n := range r.Relays {
			r.HitFor(0, "term", n)
			r.AwaitReady(n, 7590)
			sleep(4)
		}
		all = append(all, dial("after"+step, r.devices("clean", "clean"))...)
	}
	sleep(30)
	wake()
	sleep(15)
	r.harmRelays(1)
	hangUp(all...)
}

// chaos harms relays, coordinators and parties at once and at random, and removes parties.
func chaos(r *Rig) {
	r.Start(4, 50)
	r.Work(30)
	r.lines(8, 170, func(line, n int, draw *rand.Rand) {
		switch line {
		case 0:
			sleep(3 + 3*draw.Float64())
			r.HitFor(4*draw.Float64(), pick(draw, "kill", "pause", "cut", "mute", "deaf"), r.Busiest())
			return
		case 1:
			sleep(3 + 3*draw.Float64())
			node := pick(draw, r.Coordinators...)
			r.HitFor(6*draw.Float64(), pick(draw, "kill", "pause", "cut", "mute", "deaf", "island", "wipe"), node)
			r.AwaitReady(node, 9400)
			return
		}
		call, kinds := fmt.Sprintf("call%d-%d", line, n), []string{}
		for range 2 + draw.IntN(3) {
			kinds = append(kinds, pick(draw, "clean", "clean", "lossy", "lossy", "tcp", "direct", "keys"))
		}
		devices := r.devices(kinds...)
		for i, d := range devices {
			d.Kbps, d.Token = 400, must(r.signer.JoinToken(call, fmt.Sprint("p", i), time.Hour))
		}
		all := dial(call, devices)
		for range 2 {
			sleep(6 + 3*draw.Float64())
			i := draw.IntN(len(all))
			switch p := all[i]; draw.IntN(6) {
			case 0:
				r.HitFor(pick(draw, 0.4, 2, 6, 17), "pause", p.Node)
			case 1:
				undo := p.Spoil(dark, dark)
				sleep(pick(draw, 0.4, 2, 6, 17))
				undo()
			case 2:
				p.Kill()
				sleep(pick(draw, 0, 2.0, 6))
				all[i] = p.Device.Dial(call, p.Who)
			case 3:
				p.Hangup()
				p.Wait()
				all[i] = p.Device.Dial(call, p.Who)
			case 4:
				if len(all) > 2 {
					r.Remove(call, p.Expect("removed").Who)
					sleep(3)
					back := p.Device.Dial(call, p.Who).Expect("removed")
					time.AfterFunc(8*time.Second, func() { hangUp(p, back) })
					all = slices.Delete(all, i, i+1)
				}
			}
		}
		sleep(8)
		hangUp(all...)
		wait(all...)
	})
}

// partial cuts the busiest relay off from one party of each call, while the others still reach it.
func partial(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	all := r.dialAll(of("clean", "clean"), of("lossy", "lossy"), of("clean", "tcp"), of("clean", "clean", "clean"), of("clean", "clean", "clean", "clean"), of("lossy", "lossy", "lossy", "lossy"))
	for round := range 12 {
		var some []*Host
		for _, p := range all {
			if p.Who == fmt.Sprint("p", round/3%2) {
				some = append(some, p.Host)
			}
		}
		undo := r.Sever([]string{"cut", "mute", "deaf"}[round%3], r.Busiest(), some...)
		sleep(6)
		undo()
		sleep(6)
	}
	hangUp(all...)
}

// fleet starts calls while only one relay is up, brings the others up, and after a while kills the first.
func fleet(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	sets := [][]*Device{r.devices("clean", "clean"), r.devices("clean", "clean"), r.devices("lossy", "lossy"), r.devices("clean", "tcp"), r.devices("clean", "clean", "clean")}
	for round, seconds := range []float64{3, 10, 30, 60} {
		first := r.Relays[round]
		undo := r.Hit("kill", slices.Delete(slices.Clone(r.Relays), round, round+1)...)
		sleep(12)
		var all []*Party
		for i, set := range sets {
			all = append(all, dial(fmt.Sprintf("after%.0fs-%d", seconds, i), set)...)
		}
		sleep(4)
		undo()
		sleep(seconds)
		r.HitFor(15, "kill", first)
		hangUp(all...)
		wait(all...)
	}
}

// doors has honest latecomers knock while coordinators restart: a second device, a fifth party, and the last visit's
// parties, who fell asleep in a call whose name has been used again. None of them may put out a party that is talking.
func doors(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var harm sync.WaitGroup
	harm.Go(func() {
		r.lines(1, 160, func(_, _ int, draw *rand.Rand) {
			sleep(3 + 5*draw.Float64())
			r.HitFor(draw.Float64(), "kill", pick(draw, r.Coordinators, r.Coordinators, r.Coordinators[:1], r.Coordinators[1:])...)
		})
	})
	r.lines(7, 150, func(line, n int, draw *rand.Rand) {
		way := []string{"second", "fifth", "sleepers", "namesakes"}[min(line, 2+line%2)]
		call := fmt.Sprintf("%s-%d-%d", way, line, n)
		join := func(kind string, names ...string) (all []*Party) {
			for _, name := range names {
				d := r.device(kind)
				d.Kbps = 200
				all = append(all, d.Dial(call, name))
			}
			return all
		}
		var inside, outside []*Party
		kind := pick(draw, "clean", "clean", "lossy", "direct")
		switch way {
		case "second", "fifth":
			inside = join(kind, []string{"a", "b", "c", "d"}[:map[string]int{"second": 2, "fifth": 4}[way]]...)
			for range 3 {
				sleep(4 + 2*draw.Float64())
				outside = append(outside, join(kind, map[string]string{"second": "a", "fifth": "e"}[way])[0].Expect("in_use", "full", "replaced"))
			}
		default:
			names := []string{"x", "y", "z"}
			if way == "namesakes" {
				names = []string{"a", "y"}
			}
			outside = join(kind, names...)
			sleep(3)
			var asleep []*Node
			for _, p := range outside {
				asleep = append(asleep, p.Expect("in_use", "full", "replaced").Node)
			}
			wake := r.Hit("pause", asleep...)
			sleep(7)
			inside = join(kind, "a", "b")
			sleep(10 + 4*draw.Float64())
			wake()
		}
		sleep(9)
		for _, p := range slices.Concat(inside, outside) {
			p.Tell("hangup", 6000)
		}
		wait(slices.Concat(inside, outside)...)
	})
	harm.Wait()
}

// latecomers restarts the coordinators one at a time, as in an upgrade. Then two more dial together into each call:
// a fifth and a sixth party, or a second device and a third party.
func latecomers(r *Rig) {
	r.Start(4, 50)
	for round := range 4 {
		var all []*Party
		join := func(call int, names ...string) (these []*Party) {
			for _, name := range names {
				d := r.device([]string{"clean", "direct", "lossy"}[call/2])
				d.Kbps = 200
				these = append(these, d.Dial(fmt.Sprintf("%s-%d-%d", []string{"four", "two"}[call%2], round, call), name))
			}
			all = append(all, these...)
			return these
		}
		for call := range 6 {
			join(call, []string{"a", "b", "c", "d"}[:4-call%2*2]...)
		}
		sleep(4)
		for _, n := range r.Coordinators {
			r.HitFor(0, "term", n)
			r.AwaitReady(n, 9400)
		}
		sleep(2)
		for call := range 6 {
			for _, p := range join(call, [][]string{{"e", "f"}, {"a", "c"}}[call%2]...) {
				p.Expect("full", "in_use", "replaced")
			}
		}
		sleep(12)
		for _, p := range all {
			p.Tell("hangup", 6000)
		}
		wait(all...)
	}
}

// split cuts one coordinator off from its peers, and asks it about what happened on the other side.
func split(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	lone, rest := r.Coordinators[2], r.Coordinators[:2]
	// A call that it cannot know of: the parties reach only the others.
	far := r.devices("clean", "clean")
	undo := r.Sever("cut", lone, far[0].Host, far[1].Host, rest[0].Host, rest[1].Host)
	all := dial("unseen", far)
	sleep(20)
	hangUp(all...)
	wait(all...)
	undo()
	sleep(5)
	// A removal that it knew of, until its disk was emptied. The parties then reach only this one.
	near := r.devices("direct", "direct")
	near[1].Token = must(r.signer.JoinToken("visit", "p1", time.Hour))
	all = dial("visit", near)
	sleep(4)
	r.Remove("visit", all[1].Expect("removed").Who)
	sleep(4)
	hangUp(all...)
	wait(all...)
	restart := r.Hit("wipe", lone)
	heal := []func(){r.Hit("island", lone), r.Sever("cut", rest[0], near[0].Host, near[1].Host), r.Sever("cut", rest[1], near[0].Host, near[1].Host)}
	restart()
	sleep(3)
	all = dial("visit", near)
	all[1].Expect("removed")
	sleep(12)
	for _, undo := range heal {
		undo()
	}
	sleep(8)
	hangUp(all...)
}

// leavers has one party hang up, over and over, while the other stays. Nothing fails, but its link loses 2% or 12%.
func leavers(r *Rig) {
	r.Start(4, 50)
	r.lines(10, 100, func(line, n int, draw *rand.Rand) {
		w := lossy
		w.Loss = []int{2, 12}[line%2]
		all := dial(fmt.Sprintf("loss%d-%d-%d", w.Loss, line, n), []*Device{r.Device("leaver", w), r.device("clean")})
		sleep(2.5)
		all[0].Hangup()
		r.parties.Go(func() {
			all[0].Wait()
			all[1].Hangup()
		})
		sleep(3)
	})
}
