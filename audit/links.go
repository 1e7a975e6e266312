//go:build linux

package main

import (
	"fmt"
	"net/netip"
	"strings"
	"syscall"
)

// inside runs a shell's commands on the host.
func (h *Host) inside(format string, args ...any) {
	run(h.enter[0], append(h.enter[1:len(h.enter):len(h.enter)], "sh", "-ec", fmt.Sprintf(format, args...))...)
}

// spell notes a fault on parties' links that leaves room for a picture, for so many seconds.
func (r *Rig) spell(fault string, seconds float64, parties []*Party, set func(p *Party, on bool)) {
	for _, p := range parties {
		began := now()
		set(p, true)
		r.log.put("fault", p.Name, fault, began)
	}
	sleep(seconds)
	for _, p := range parties {
		set(p, false)
		r.log.put("mended", p.Name, fault)
	}
}

// pairs starts a call between a device of each kind and a clean one. It returns all the parties, and the first of each call.
func (r *Rig) pairs(w Weather, kinds ...string) (all, first []*Party) {
	for i, kind := range kinds {
		a, b := r.Device(kind, w), r.device("clean")
		if a.Kbps, b.Kbps = 2500, 2500; strings.Contains(kind, "direct") {
			a.AllowDirect()
			b.AllowDirect()
		}
		pair := dial(fmt.Sprint("call", i), []*Device{a, b})
		all, first = append(all, pair...), append(first, pair[0])
	}
	return all, first
}

// shaper is the severe cliff with the kernel's token bucket, whose bursts and deep queues have fooled estimators. Every other time it has no loss.
func shaper(r *Rig) {
	r.Start(4, 50)
	wide := Weather{Kbps: 20000, DelayMs: 25, QueueKB: 200}
	all, hit := r.pairs(wide, "shaped", "shaped-direct", "shaped-deep", "shaped-deep-direct", "shaped-burst", "shaped-burst-direct")
	shape := func(p *Party, kbps, loss int) {
		burst, limit := 3000, 30000
		if strings.Contains(p.Device.Kind, "deep") {
			limit = 150000
		} else if strings.Contains(p.Device.Kind, "burst") {
			burst = 32000
		}
		tbf, w := fmt.Sprintf("root tbf rate %dkbit burst %d limit %d", kbps, burst, limit), wide
		run("sh", "-ec", fmt.Sprintf("tc qdisc replace dev near%d %s", p.link, tbf))
		p.inside("tc qdisc replace dev eth%d %s", p.link, tbf)
		w.Loss = loss
		p.Set(w, w)
	}
	for _, p := range hit {
		shape(p, 3000, 0)
	}
	for _, loss := range []int{0, 12, 0, 12} {
		sleep(12)
		r.spell("severe", 15, hit, func(p *Party, on bool) { shape(p, 3000-2600*bit(on), loss*bit(on)) })
	}
	sleep(3)
	hangUp(all...)
}

// late holds feedback for 1 to 2 s: on a good link, while a relay dies, and under the severe cliff.
func late(r *Rig) {
	r.Start(4, 50)
	good, draw := Weather{Kbps: 3000, DelayMs: 25, QueueKB: 60}, r.Rand()
	all, hit := r.pairs(good, "late", "late", "late", "late-direct", "late-direct", "late-direct")
	hold := func(w Weather) func(*Party, bool) {
		return func(p *Party, on bool) {
			if w.HoldMs = 1000 + draw.IntN(1000); on {
				p.Set(w, w)
			} else {
				p.Set(good, good)
			}
		}
	}
	for range 2 {
		sleep(8)
		r.spell("late", 10, hit, hold(good))
	}
	sleep(6)
	go func() {
		sleep(4)
		r.HitFor(2, "kill", r.Busiest())
	}()
	r.spell("late-failover", 10, hit, hold(good))
	for range 2 {
		sleep(10)
		r.spell("severe", 15, hit, hold(Weather{Kbps: 400, Loss: 12, DelayMs: 25, QueueKB: 60}))
	}
	sleep(3)
	hangUp(all...)
}

// congestion narrows links in twos. One of each also loses 12% at random, so that its packets are protected. Its queue may overflow no more for that.
func congestion(r *Rig) {
	r.Start(4, 50)
	good := Weather{Kbps: 3000, DelayMs: 25, QueueKB: 60}
	all, hit := r.pairs(good, "thin", "thin", "thin-direct", "thin-direct")
	for _, thin := range []Weather{{Kbps: 400, QueueKB: 15}, {Kbps: 1000, QueueKB: 15}, {Kbps: 400, QueueKB: 5}, {Kbps: 600, QueueKB: 60}} {
		sleep(8)
		for i, p := range hit {
			thin.DelayMs, thin.Loss = good.DelayMs, 12*(i%2)
			p.Set(thin, thin)
		}
		sleep(3) // the fall itself overflows the queue, whatever is sent
		for _, p := range hit {
			for way := range p.queues {
				p.queues[way].offered.Store(0)
				p.queues[way].overflowed.Store(0)
			}
		}
		sleep(15)
		for i, p := range hit {
			for way, name := range []string{"up", "down"} {
				link := fmt.Sprintf("%s,%s,%dkbit/s,%dkB", p.Device.Kind, name, thin.Kbps, thin.QueueKB)
				r.log.put("queue", link, i%2, p.queues[way].offered.Load(), p.queues[way].overflowed.Load())
			}
			p.Set(good, good)
		}
	}
	sleep(3)
	hangUp(all...)
}

// narrow has the busiest relay's network drop all its large packets, so that it still answers and passes sound.
func narrow(r *Rig) {
	r.Start(4, 50)
	all := r.dialAll(of("clean", "clean"), of("clean", "clean"), of("lossy", "lossy"), of("tcp", "clean"), of("clean", "clean", "clean"))
	for range 3 {
		r.HitFor(10, "narrow", r.Busiest())
		sleep(6)
	}
	hangUp(all...)
}

// starved stops a party of each call for half of the time, as a phone does that is short of CPU.
func starved(r *Rig) {
	r.Start(4, 50)
	all, hit := r.pairs(clean, "starved", "starved", "starved-direct")
	signal := func(s syscall.Signal, seconds float64) {
		for _, p := range hit {
			p.cmd.Process.Signal(s)
		}
		sleep(seconds)
	}
	for _, stop := range []float64{0.03, 0.08, 0.15, 0.25} {
		sleep(5)
		for until := now() + 10e6; now() < until; {
			signal(syscall.SIGSTOP, stop)
			signal(syscall.SIGCONT, stop)
		}
	}
	sleep(5)
	hangUp(all...)
}

// handover gives parties two networks, and takes each away in turn: in silence, by its link going down, and by its address going.
func handover(r *Rig) {
	r.Start(4, 50)
	r.Work(10)
	var all, hit []*Party
	links := map[*Party][2]*Host{}
	for i, kinds := range [][]string{of("clean", "clean"), of("lossy", "lossy"), of("direct", "direct"), of("clean", "tcp"), of("clean", "clean", "lossy")} {
		devices := r.devices(kinds...)
		second := newLink(devices[0].pid, 2, &Weather{Kbps: 2000, Loss: 1, DelayMs: 45, QueueKB: 75}, r.log)
		if kinds[0] == "direct" {
			(&Device{Host: second}).AllowDirect()
		}
		parties := dial(fmt.Sprint("call", i), devices)
		all, hit, links[parties[0]] = append(all, parties...), append(hit, parties[0]), [2]*Host{devices[0].Host, second}
	}
	for round := range 8 {
		sleep(7)
		r.spell("handover", 5, hit, func(p *Party, on bool) {
			h := links[p][round%2]
			route := fmt.Sprintf("ip route replace default via %s dev eth%d metric %[2]d", h.gateway(), h.link)
			switch way := round / 2 % 3; {
			case way == 0:
				verb := []string{"delete", "add"}[bit(on)]
				run("nft", fmt.Sprintf("%[1]s element ip outside mute { %[2]s }; %[1]s element ip outside deaf { %[2]s }", verb, h.Addr))
			case way == 1 && on:
				h.inside("ip link set eth%d down", h.link)
			case way == 1:
				h.inside("ip link set eth%d up; %s", h.link, route)
			case on:
				h.inside("ip address flush dev eth%d", h.link)
			default:
				h.inside("ip address add %s/30 dev eth%d; %s", h.Addr, h.link, route)
			}
		})
	}
	sleep(5)
	hangUp(all...)
}

func (h *Host) gateway() string { return netip.MustParseAddr(h.Addr).Prev().String() }

// severe drops links from 3 Mbit/s to 400 kbit/s with 12% loss, both ways at once.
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
