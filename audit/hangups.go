//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
)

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
