//go:build linux

package main

import (
	"fmt"
	"slices"
)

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

// suspend stops a party for less than the deadline, and for more and more. Nothing harms the hang-ups that follow.
func (r *Rig) suspend(p *Party) {
	r.log.put("unhurried")
	for _, seconds := range []float64{0.3, 0.45, 2, 8} {
		r.HitFor(seconds, "pause", p.Node)
		sleep(3)
	}
	sleep(3)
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
	r.suspend(all[7])
	hangUp(all...)
}

// tcp is the same for parties that have no UDP. All of a party's connections share one link.
func tcp(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	all := r.dialAll(of("tcp", "clean"), of("tcp", "tcp"), of("tcp-lossy", "clean"), of("tcp-lossy", "tcp-lossy"), of("tcp", "clean", "clean", "clean"), of("tcp-lossy", "lossy", "lossy", "lossy"))
	r.harmRelays(3)
	r.HitFor(4, "drain", r.Busiest())
	r.suspend(all[8])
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
