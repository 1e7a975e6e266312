//go:build linux

package main

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

const day = 24 * time.Hour

// dateFile holds how wrong the date of the node's host is: see build-dated.
func (n *Node) dateFile() string {
	f := open(filepath.Join(n.rig.Dir, "dates", n.Addr))
	defer f.Close()
	check(f.Truncate(8))
	return f.Name()
}

// Misdate steps the date of a node's host, and returns what steps it back.
func (n *Node) Misdate(by time.Duration) (undo func()) {
	set := func(by time.Duration) {
		f := must(os.OpenFile(n.dateFile(), os.O_WRONLY, 0))
		defer f.Close()
		check(binary.Write(f, binary.NativeEndian, by))
	}
	began := now()
	set(by)
	n.rig.log.put("misdated", n.Name, began, by)
	return func() {
		set(0)
		n.rig.log.put("redated", n.Name)
	}
}

// dates has parties dial with a wrong date, and steps others' in mid-call, while a queue builds that makes frames late and a relay dies.
func dates(r *Rig) {
	r.Dated = true
	r.Start(4, 50)
	r.Work(10)
	var all, first []*Party
	for i, by := range []time.Duration{0, 0, 300 * time.Millisecond, -4 * time.Second, 3 * time.Hour, -40 * day, 400 * day} {
		devices := r.devices([][]string{of("clean", "clean"), of("direct", "direct"), of("lossy", "clean", "clean")}[i%3]...)
		(&Node{Host: devices[0].Host, Name: devices[0].Addr, rig: r}).Misdate(by)
		parties := dial(fmt.Sprint("call", i), devices)
		all, first = append(all, parties...), append(first, parties[0])
	}
	draw := r.Rand()
	for round := range 6 {
		sleep(7)
		var undo []func()
		for _, p := range first {
			if p.Call < "call2" || round%2 == 1 {
				p.Misdate(pick(draw, 100*time.Millisecond, 350*time.Millisecond, 4*time.Second, time.Hour, 40*day) * pick[time.Duration](draw, 1, -1))
			}
		}
		if sleep(2); round%3 == 2 {
			r.HitFor(3, "kill", r.Busiest())
			continue
		}
		for _, p := range first {
			far := *p.up.Load()
			far.DelayMs = pick(draw, 380, 450, 700)
			undo = append(undo, p.Spoil([]Weather{far, *p.up.Load()}[round%3], []Weather{*p.down.Load(), far}[round%3]))
		}
		sleep(4)
		for _, undo := range undo {
			undo()
		}
	}
	sleep(8)
	hangUp(all...)
}

// steps sets one relay's date forward by under a second, and back again: one that forwards in the kernel, and then one that does not.
// A relay tells how long a packet has waited by its date.
func steps(r *Rig) {
	r.Dated = true
	r.Start(4, 50)
	all := r.dialAll(slices.Repeat([][]string{of("clean", "clean"), of("lossy", "lossy")}, 3)...)
	for i, n := range r.Relays[:2] {
		for _, ms := range []time.Duration{20, 350, 900} {
			r.HitFor(3, "kill", r.Relays[1-i], r.Relays[2], r.Relays[3]) // so that the calls are on it
			sleep(3)
			r.log.put("held", n.Name, r.Seats(n))
			undo := n.Misdate(ms * time.Millisecond)
			sleep(5)
			undo()
			sleep(4)
		}
	}
	hangUp(all...)
}

// nodedates steps the date of one relay, of every relay, and of one coordinator, which must expire nothing and still void a token.
func nodedates(r *Rig) {
	r.Dated, r.Sealing = true, true
	r.Start(4, 50)
	r.Work(30)
	defer r.shortCalls(110)()
	all := r.dialAll(of("clean", "clean"), of("lossy", "lossy"), of("clean", "clean", "clean"))
	draw := r.Rand()
	for _, by := range []time.Duration{350 * time.Millisecond, -time.Minute, 2 * day, -40 * day} {
		undo := r.Busiest().Misdate(by)
		sleep(5)
		undo()
		sleep(3)
	}
	var undo []func()
	for _, n := range r.Relays {
		undo = append(undo, n.Misdate(time.Duration(draw.IntN(600)-300)*time.Millisecond))
	}
	far := Weather{Kbps: 6000, DelayMs: 430, QueueKB: 100}
	undo = append(undo, all[0].Spoil(far, clean), all[2].Spoil(lossy, far))
	sleep(6)
	for _, undo := range undo {
		undo()
	}
	for i, by := range []time.Duration{-2 * time.Hour, 45 * day, -45 * day, 15 * time.Minute} {
		call := fmt.Sprint("visit", i)
		visit := r.visit(call)
		sleep(3)
		a, b, _ := r.Leader()
		n := []*Node{a, a, b, b}[i]
		undo := n.Misdate(by)
		r.Remove(call, visit[2].Expect("removed").Who)
		sleep(3)
		comeBack(visit[2], n).Wait()
		sleep(5)
		undo()
		comeBack(visit[2], n).Wait()
		hangUp(visit...)
		r.awaitStore(r.Coordinators...)
	}
	hangUp(all...)
}
