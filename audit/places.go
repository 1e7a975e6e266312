//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"time"
)

// thin dials each name from a new device, which has one token for all its stays.
func (r *Rig) thin(call string, names ...string) (all []*Party) {
	for _, name := range names {
		d := r.device("clean")
		d.Kbps, d.Token = 150, must(r.signer.JoinToken(call, name, time.Hour))
		all = append(all, d.Dial(call, name))
	}
	return all
}

// knock dials names that are taken, or for which there is no place.
func (r *Rig) knock(call string, names ...string) []*Party {
	all := r.thin(call, names...)
	for _, p := range all {
		p.Expect("in_use", "full")
	}
	return all
}

// history has parties join, leave, crash, knock and be removed, while one or two of five coordinators are harmed.
func history(r *Rig) {
	r.Five = true
	r.Start(4, 50)
	r.Work(10)
	r.lines(5, 110, func(line, n int, draw *rand.Rand) {
		if line == 0 {
			sleep(2 + 2*draw.Float64())
			leader, b, c := r.Leader()
			nodes := pick(draw, []*Node{leader}, []*Node{leader, b}, []*Node{b, c})
			fault := []string{"kill", "old", "pause", "wipe", "cut", "mute", "deaf"}[n%7]
			if fault == "old" {
				for _, node := range nodes {
					r.Snapshot(node)
				}
				sleep(4)
			}
			r.HitFor(pick(draw, 0.5, 4, 12), fault, nodes...)
			r.awaitStore(r.Coordinators...)
			return
		}
		call := fmt.Sprintf("call%d-%d", line, n)
		inside := r.thin(call, "a", "b", "c", "d")
		var outside []*Party
		for turn := range 3 {
			sleep(7 + draw.Float64())
			i := draw.IntN(len(inside))
			switch p := inside[i]; draw.IntN(4) {
			case 0:
				p.Hangup()
				p.Wait()
				inside[i] = p.Device.Dial(call, p.Who)
			case 1:
				p.Kill()
				inside[i] = p.Device.Dial(call, p.Who)
			case 2:
				for _, o := range r.knock(call, p.Who, fmt.Sprint("fifth", turn)) {
					time.AfterFunc(6*time.Second, o.Hangup)
					outside = append(outside, o)
				}
			case 3:
				r.Remove(call, p.Expect("removed").Who)
				outside = append(outside, p)
				inside[i] = r.thin(call, fmt.Sprint("next", turn))[0]
				sleep(2)
				outside = append(outside, comeBack(p))
			}
		}
		sleep(8)
		hangUp(slices.Concat(inside, outside)...)
		wait(slices.Concat(inside, outside)...)
	})
}

// quorum takes the majority away in every way. Meanwhile a relay dies under the calls that are under way, and new ones dial.
func quorum(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	all := r.dialAll(of("clean", "clean"), of("clean", "lossy", "clean"))
	for _, way := range []string{"kill", "pause", "apart", "all", "cut", "disks"} {
		a, b, c := r.Leader()
		var undo []func()
		switch way {
		case "apart":
			undo = append(undo, r.Hit("island", a), r.Sever("cut", b, c.Host))
			r.log.put("fault", b.Name, "island", now())
			undo = append(undo, func() { r.log.put("mended", b.Name, "island") })
		case "all":
			undo = append(undo, r.Hit("kill", a, b, c))
		case "disks":
			undo = append(undo, r.Hit("kill", a, b))
		default:
			undo = append(undo, r.Hit(way, a, b))
		}
		waiting := r.thin(way, "a", "b")
		sleep(2)
		r.HitFor(3, "kill", r.Busiest())
		sleep(pick(r.Rand(), 1.0, 8))
		if way == "disks" {
			r.mislay(a, b)
		}
		for _, undo := range undo {
			undo()
		}
		if sleep(8); way == "disks" {
			sleep(7)
			waiting = append(waiting, r.thin("newer", "a", "b")...)
			sleep(8)
			r.find(a, b)
		}
		hangUp(waiting...)
		r.awaitStore(r.Coordinators...)
	}
	sleep(6)
	hangUp(all...)
}

// mislay takes away the disks of coordinators that have been killed.
func (r *Rig) mislay(nodes ...*Node) {
	for _, n := range nodes {
		<-n.done
		check(os.Rename(n.disk, n.disk+".true"))
		r.log.put("fault", n.Name, "away", now())
	}
}

// find restarts coordinators on the disks that mislay took.
func (r *Rig) find(nodes ...*Node) {
	defer r.Hit("kill", nodes...)()
	for _, n := range nodes {
		<-n.done
		check(os.RemoveAll(n.disk))
		check(os.Rename(n.disk+".true", n.disk))
		r.log.put("mended", n.Name, "away")
	}
}

// amnesia lets only two coordinators know of a full call and of a removal. Then one forgets them, and the other is silent for
// longer than anybody waits for it. The removed token, a second device and a fifth party try those that are left.
func amnesia(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	for _, fault := range []string{"wipe", "old"} {
		all := r.visit("visit-" + fault)
		sleep(3)
		a, b, c := r.Leader()
		r.Snapshot(b)
		heal := r.Hit("cut", c)
		inside := r.thin("full-"+fault, "a", "b", "c", "d")
		sleep(3)
		r.Remove(all[2].Call, all[2].Expect("removed").Who)
		sleep(2.5)
		wake := r.Hit("pause", a)
		r.HitFor(0, fault, b)
		heal()
		outside := r.knock("full-"+fault, "a", "e")
		fresh := r.thin("fresh-"+fault, "a", "b")
		for range 5 {
			comeBack(all[2]).Wait()
		}
		wake()
		r.awaitStore(r.Coordinators...)
		comeBack(all[2]).Wait()
		hangUp(outside...)
		wait(outside...)
		hangUp(slices.Concat(all, inside, fresh)...)
	}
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
