//go:build linux

package main

import (
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"time"
)

// shortCalls keeps two lines of short calls going for so many seconds, and returns what waits for them.
func (r *Rig) shortCalls(seconds float64) (waitForThem func()) {
	var calls sync.WaitGroup
	calls.Go(func() {
		sets := [][]*Device{r.devices("clean", "clean"), r.devices("lossy", "clean", "clean")}
		r.lines(2, seconds, func(line, n int, draw *rand.Rand) {
			all := dial(fmt.Sprintf("call%d-%d", line, n), sets[line])
			sleep(7 + 2*draw.Float64())
			hangUp(all...)
			wait(all...)
		})
	})
	return calls.Wait
}

func (r *Rig) awaitStore(nodes ...*Node) {
	for _, n := range nodes {
		r.AwaitReady(n, 9400)
	}
}

// five harms two of five coordinators at once, and then a third.
func five(r *Rig) {
	r.Five = true
	r.Start(4, 50)
	r.Work(50)
	r.Probe()
	defer r.shortCalls(110)()
	draw := r.Rand()
	for step := range 7 {
		sleep(2 + 2*draw.Float64())
		a, _, _ := r.Leader()
		rest := slices.DeleteFunc(slices.Clone(r.Coordinators), func(n *Node) bool { return n == a })
		draw.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
		switch b := rest[0]; step {
		case 0:
			r.HitFor(5, pick(draw, "kill", "pause", "cut"), a, b)
		case 1: // the leader and one more are cut off together
			undoA, undoB := r.Sever("cut", a, rest[1].Host, rest[2].Host, rest[3].Host), r.Sever("cut", b, rest[1].Host, rest[2].Host, rest[3].Host)
			sleep(8)
			undoA()
			undoB()
		case 2:
			r.HitFor(draw.Float64(), "wipe", a, b)
		case 3:
			r.Snapshot(a)
			r.Snapshot(b)
			sleep(3)
			r.HitFor(draw.Float64(), "old", a, b)
		case 4: // two are dead for long enough to be taken out, and then a third: two of five must acknowledge nothing
			undo := r.Hit("kill", b, rest[1])
			sleep(25)
			r.HitFor(8, "pause", rest[2])
			sleep(3)
			undo()
		case 5:
			r.HitFor(1, "kill", r.Coordinators...)
		case 6: // only three have some reports; then one forgets them, and another falls silent
			heal := r.Hit("cut", rest[2], rest[3])
			sleep(3)
			wake := r.Hit("pause", a)
			r.HitFor(0, "wipe", b)
			heal()
			sleep(5)
			wake()
		}
		r.awaitStore(r.Coordinators...)
	}
}

// stop kills coordinators for an operator's work on their disks.
func (r *Rig) stop(nodes ...*Node) {
	r.Hit("kill", nodes...)
	for _, n := range nodes {
		<-n.done
	}
}

// reopen starts so many coordinators as a cluster, all but one with empty disks.
func (r *Rig) reopen(size int, kept *Node) {
	members := r.Coordinators[:size]
	for _, n := range members {
		if n != kept {
			check(os.RemoveAll(n.disk))
		}
		n.args[slices.Index(n.args, "--peers")+1] = addresses(members)
	}
	r.log.put("reopened")
	for _, n := range members {
		n.start()
		r.log.put("mended", n.Name, "kill")
	}
	r.awaitStore(members...)
}

// comeBack dials with a token that must be void, by one coordinator or by all.
func comeBack(removed *Party, by ...*Node) *Party {
	d := *removed.Device
	if len(by) > 0 {
		d.URL = addresses(by)
	}
	p := d.Dial(removed.Call, removed.Who).Expect("removed", "call_ended")
	time.AfterFunc(6*time.Second, func() { p.Tell("hangup", 1000) })
	return p
}

// visit starts a call of three, whose last party has one token for all its stays.
func (r *Rig) visit(call string) (all []*Party) {
	devices := r.devices("direct", "clean", "direct")
	for _, d := range devices {
		d.Kbps = 200
	}
	devices[2].Token = must(r.signer.JoinToken(call, "p2", time.Hour))
	return dial(call, devices)
}

// resize goes from three coordinators to five, back, and to five again, as docs/coordinators.md says, under load.
func resize(r *Rig) {
	r.Five, r.Spare = true, 2
	r.Start(4, 50)
	r.log.put("size", 3)
	for _, n := range r.Coordinators[3:] {
		r.log.put("fault", n.Name, "kill", now())
	}
	r.Work(50)
	defer r.shortCalls(60)()
	all := r.visit("visit")
	sleep(4)
	r.Remove("visit", all[2].Expect("removed").Who)
	draw, was := r.Rand(), 3
	for _, size := range []int{5, 3, 5} {
		sleep(6 + 3*draw.Float64())
		rest := r.Coordinators[:was-was/2]
		r.stop(r.Coordinators[len(rest):was]...)
		sleep(3)
		r.awaitStore(rest...)
		r.stop(rest...)
		kept := pick(draw, rest...)
		run(r.Binary, "reports", "accept-loss", "--data", kept.disk, "--coordinators", fmt.Sprint(size))
		r.log.put("size", size)
		r.reopen(size, kept)
		comeBack(all[2], pick(draw, r.Coordinators[:size]...)).Wait()
		was = size
	}
	hangUp(all...)
}

// restore takes a backup under load, after a removal and some sealing, loses every disk, and restores it.
func restore(r *Rig) {
	r.Sealing = true
	r.Start(4, 50)
	r.Work(100)
	all := r.visit("visit")
	sleep(4)
	r.Remove("visit", all[2].Expect("removed").Who)
	sleep(3)
	hangUp(all...)
	wait(all...)
	sleep(15)
	_, lagging, _ := r.Leader()
	r.HitFor(3, "island", lagging)
	file := filepath.Join(r.Dir, "reports.bak")
	for tries := 0; ; tries++ { // from the one that is behind
		began := now()
		if exec.Command(r.Binary, "reports", "backup", file, "--url", addresses([]*Node{lagging}), "--keys", r.Keys).Run() == nil || tries == 50 {
			r.log.put("backup", began)
			break
		}
		sleep(0.2)
	}
	r.clerk.stop()
	r.stop(r.Coordinators...)
	kept := pick(r.Rand(), r.Coordinators...)
	check(os.RemoveAll(kept.disk))
	run(r.Binary, "reports", "restore", file, "--data", kept.disk, "--coordinators", "3")
	r.log.put("restored")
	r.reopen(3, kept)
	r.Work(50)
	for _, n := range r.Coordinators {
		comeBack(all[2], n).Wait()
	}
	r.shortCalls(15)()
}

// disks fills one disk, two and all three, removes a party meanwhile, and then loses two disks at once and finds them again.
func disks(r *Rig) {
	r.SmallDisks = true
	r.Start(4, 50)
	r.Work(50)
	r.Probe()
	defer r.shortCalls(90)()
	all := r.visit("visit")
	sleep(4)
	a, _, _ := r.Leader()
	undo := r.Hit("full", a)
	sleep(6)
	r.Remove("visit", all[2].Expect("removed").Who)
	sleep(3)
	comeBack(all[2], a).Wait()
	r.HitFor(0, "kill", a)
	sleep(1)
	comeBack(all[2], a).Wait()
	undo()
	r.awaitStore(r.Coordinators...)
	a, b, c := r.Leader()
	for _, nodes := range [][]*Node{{a, b}, {a, b, c}} {
		r.HitFor(12, "full", nodes...)
		r.awaitStore(r.Coordinators...)
		sleep(3)
	}
	heal := r.Hit("island", c) // so that it lacks what only the lost disks had
	sleep(3)
	restart := r.Hit("kill", a, b)
	r.mislay(a, b)
	restart()
	heal()
	sleep(4)
	comeBack(all[2], a).Wait()
	sleep(4)
	r.find(a, b)
	r.awaitStore(r.Coordinators...)
	hangUp(all...)
}

// sealing harms the coordinators and the bucket while reports are sealed after 5 s, and read for 30.
func sealing(r *Rig) {
	r.Sealing = true
	r.Start(4, 50)
	r.Work(100)
	r.Probe()
	defer r.shortCalls(90)()
	r.lines(1, 100, func(_, n int, draw *rand.Rand) {
		sleep(4 + 4*draw.Float64())
		a, b, _ := r.Leader()
		switch n % 6 {
		case 0:
			r.HitFor(pick(draw, 0, 3.0), pick(draw, "kill", "pause", "island"), a)
		case 1:
			r.HitFor(0, "wipe", pick(draw, a, b))
		case 2, 4: // a wiped coordinator cannot read the bucket
			harm := &r.bucket.Down
			if n%6 == 4 {
				harm = &r.bucket.Missing
			}
			harm.Store(true)
			r.HitFor(0, "wipe", b)
			sleep(8)
			harm.Store(false)
		case 3:
			r.Snapshot(a)
			sleep(8)
			r.HitFor(0, "old", a)
		case 5:
			r.HitFor(1, "kill", r.Coordinators...)
		}
		r.awaitStore(r.Coordinators...)
	})
}

// evictions removes a party while one coordinator cannot hear of it. The token then tries that one alone: at once, and when it is back.
func evictions(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	draw := r.Rand()
	for _, fault := range []string{"island", "pause", "kill", "cut", "wipe", "old", "all"} {
		all := r.visit(fault)
		sleep(3)
		n := pick(draw, r.Coordinators...)
		undo := func() { r.HitFor(0, "kill", r.Coordinators...) }
		if r.Snapshot(n); fault != "all" {
			undo = r.Hit(fault, n)
		}
		r.Remove(fault, all[2].Expect("removed").Who)
		back := comeBack(all[2], n)
		sleep(3)
		undo()
		back.Wait()
		// Once more after a restart, when it cannot ask its peers.
		heal := r.Hit("island", n)
		r.HitFor(0, pick(draw, "kill", "old", "wipe"), n)
		comeBack(all[2], n).Wait()
		heal()
		comeBack(all[2]).Wait()
		hangUp(all...)
		r.awaitStore(r.Coordinators...)
	}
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
		case 6, 7:
			r.forget([]string{"old", "wipe"}[n%2], a, b, c)
		case 8:
			r.HitFor(1, "kill", r.Coordinators...)
		}
	})
	calls.Wait()
}

// forget lets only A and B have some reports. Then B forgets them, by the fault "old" or "wipe", and A falls silent.
func (r *Rig) forget(fault string, a, b, c *Node) {
	r.Snapshot(b)
	wakeC := r.Hit("island", c)
	sleep(3)
	wakeA := r.Hit("pause", a)
	r.HitFor(0, fault, b)
	wakeC()
	sleep(6)
	wakeA()
	r.AwaitReady(b, 9400)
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
