//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
)

// Hit does a fault to some nodes, and returns what undoes it.
// The faults are kill, term, drain, pause, cut, mute (it hears, but is not heard), deaf, narrow (only its small packets pass), and for coordinators wipe, old, full and island (cut from its peers only).
func (r *Rig) Hit(fault string, nodes ...*Node) (undo func()) {
	rules := func(verb string, n *Node) {
		var all []string
		for _, set := range map[string][]string{"cut": {"mute", "deaf"}, "mute": {"mute"}, "deaf": {"deaf"}, "narrow": {"narrow"}}[fault] {
			all = append(all, fmt.Sprintf("%s element ip outside %s { %s }", verb, set, n.Addr))
		}
		for _, c := range r.Coordinators {
			if fault == "island" && c != n {
				all = append(all, fmt.Sprintf("%s element ip outside apart { %s . %s, %[3]s . %[2]s }", verb, n.Addr, c.Addr))
			}
		}
		run("nft", strings.Join(all, "; "))
	}
	for _, n := range nodes {
		began := now()
		switch fault {
		case "kill", "wipe", "old":
			n.meant.Store(true)
			n.cmd.Process.Kill()
		case "term":
			n.cmd.Process.Signal(syscall.SIGTERM)
		case "pause":
			n.cmd.Process.Signal(syscall.SIGSTOP)
		case "drain":
			check(n.command(r.Binary, "drain", n.admin(), "--wait", "0").Run())
		case "full":
			exec.Command("dd", "if=/dev/zero", "bs=1M", "of="+n.disk+".filler").Run() // until it fails
		default:
			rules("add", n)
		}
		r.log.put("fault", n.Name, fault, began)
	}
	return func() {
		for _, n := range nodes {
			switch fault {
			case "kill", "wipe", "old", "term":
				if <-n.done; fault == "wipe" || fault == "old" {
					check(os.RemoveAll(n.disk))
				}
				if fault == "old" {
					run("cp", "-a", n.disk+".old", n.disk)
				}
				n.start()
			case "pause":
				n.cmd.Process.Signal(syscall.SIGCONT)
			case "drain":
				check(n.command(r.Binary, "drain", n.admin(), "--undo").Run())
			case "full":
				check(os.Remove(n.disk + ".filler"))
			default:
				rules("delete", n)
			}
			r.log.put("mended", n.Name, fault)
		}
	}
}

// Sever cuts a node off from some hosts only: "cut" both ways, "mute" what it sends them, and "deaf" what they send it.
func (r *Rig) Sever(fault string, n *Node, from ...*Host) (undo func()) {
	rules := func(verb string) {
		var pairs []string
		for _, h := range from {
			if fault != "deaf" {
				pairs = append(pairs, n.Addr+" . "+h.Addr)
			}
			if fault != "mute" {
				pairs = append(pairs, h.Addr+" . "+n.Addr)
			}
		}
		run("nft", fmt.Sprintf("%s element ip outside apart { %s }", verb, strings.Join(pairs, ", ")))
	}
	began := now()
	rules("add")
	r.log.put("fault", n.Name, "partly-"+fault, began)
	return func() {
		rules("delete")
		r.log.put("mended", n.Name, "partly-"+fault)
	}
}

// HitFor does a fault for so many seconds.
func (r *Rig) HitFor(seconds float64, fault string, nodes ...*Node) {
	defer r.Hit(fault, nodes...)()
	sleep(seconds)
}

// Snapshot copies a coordinator's disk, for the fault "old".
func (r *Rig) Snapshot(n *Node) {
	defer r.Hit("pause", n)()
	sleep(0.05)
	os.RemoveAll(n.disk + ".old")
	run("cp", "-a", n.disk, n.disk+".old")
}
