//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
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
	"rough": rough, "peak": peak, "soak": soak, "attacks": attacks, "seats": seats, "removals": removals, "upgrade": upgrade,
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
