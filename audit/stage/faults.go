package stage

import (
	"fmt"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// A Fault is something done to a node.
type Fault string

// The faults.
const (
	Kill  Fault = "kill"
	Pause Fault = "pause"
	Cut   Fault = "cut"
	// Mute is a cut one way: the node hears, but is not heard.
	Mute  Fault = "mute"
	Drain Fault = "drain"
	// Wipe and RollBack are kills, after which the disk is empty, or as Remember last saw it.
	Wipe     Fault = "wipe"
	RollBack Fault = "roll back"
)

// Hit does a fault to some nodes, and returns what undoes it.
func (s *Stage) Hit(f Fault, nodes ...*Node) (undo func()) {
	began := diary.Now()
	for _, n := range nodes {
		if !s.spares(n) {
			s.hit(f, n)
		}
		s.Diary.Add(diary.Line{Ev: "fault", Began: began, What: string(f), Who: n.Name, Sham: s.spares(n)})
	}
	return func() {
		for _, n := range nodes {
			if !s.spares(n) {
				s.mend(f, n)
			}
			s.Diary.Add(diary.Line{Ev: "mended", Began: began, What: string(f), Who: n.Name})
		}
	}
}

func (s *Stage) spares(n *Node) bool { return s.Sham && slices.Contains(s.Relays, n) }

// Swap restarts one coordinator with the disk that Remember saw, and another with none. It returns what puts the true disks back.
func (s *Stage) Swap(old, empty *Node) (undo func()) {
	restart := func(script string) {
		defer s.Hit(Kill, old, empty)()
		old.Wait()
		empty.Wait()
		run("sh", "-ec", script, "sh", old.disk, empty.disk)
	}
	s.Diary.Add(diary.Line{Ev: "fault", Began: diary.Now(), What: "two bad disks", Who: "coordinators"})
	restart(`mv $1 $1.true; mv $2 $2.true; cp -a $1.old $1`)
	return func() { restart(`rm -rf $1 $2; mv $1.true $1; mv $2.true $2`) }
}

// HitFor does a fault, and undoes it after a while.
func (s *Stage) HitFor(d time.Duration, f Fault, nodes ...*Node) {
	defer s.Hit(f, nodes...)()
	time.Sleep(d)
}

func (s *Stage) hit(f Fault, n *Node) {
	switch f {
	case Kill, Wipe, RollBack:
		n.signal(syscall.SIGKILL)
	case Pause:
		n.signal(syscall.SIGSTOP)
	case Cut, Mute:
		run("nft", sever("add", f, n))
	case Drain:
		n.run(s.Binary, "drain", n.Admin(), "--wait", "0")
	}
}

func (s *Stage) mend(f Fault, n *Node) {
	switch f {
	case Kill, Wipe, RollBack:
		if n.Wait(); f != Kill {
			os.RemoveAll(n.disk)
		}
		if f == RollBack {
			run("cp", "-a", n.disk+".old", n.disk)
		}
		s.spawn(n)
	case Pause:
		n.signal(syscall.SIGCONT)
	case Cut, Mute:
		run("nft", sever("delete", f, n))
	case Drain:
		n.run(s.Binary, "drain", n.Admin(), "--undo")
	}
}

// run runs a command on the node's own machine.
func (n *Node) run(args ...string) {
	args = n.own.Command(args...)
	run(args[0], args[1:]...)
}

func sever(verb string, f Fault, n *Node) string {
	sets, who := "", fmt.Sprint(n.Port)
	if n.own.addr != "" {
		sets, who = "_hosts", n.own.addr
	}
	rules := fmt.Sprintf("%s element inet audit mute%s { %s }", verb, sets, who)
	if f == Cut {
		rules += fmt.Sprintf("; %s element inet audit deaf%s { %s }", verb, sets, who)
	}
	return rules
}

// Remember copies a coordinator's disk, as a snapshot of its machine would.
func (s *Stage) Remember(n *Node) {
	defer s.Hit(Pause, n)()
	time.Sleep(50 * time.Millisecond) // for a write that is under way
	os.RemoveAll(n.disk + ".old")
	run("cp", "-a", n.disk, n.disk+".old")
}

// Leader returns the coordinators, with the one that leads first.
func (s *Stage) Leader() (leader, second, third *Node) {
	i := 0
	for tries := 0; !s.Status(i).Leader && tries < 100; tries++ {
		i = (i + 1) % len(s.Stores)
		time.Sleep(30 * time.Millisecond)
	}
	return s.Stores[i], s.Stores[(i+1)%3], s.Stores[(i+2)%3]
}
