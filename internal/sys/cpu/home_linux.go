package cpu

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

// Allowed lists the cores that this process may use, where the system says.
func Allowed() (cores []int) {
	var set unix.CPUSet
	_ = unix.SchedGetaffinity(os.Getpid(), &set)
	for core := 0; len(cores) < set.Count(); core++ {
		if set.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// A Home keeps one goroutine to one core for a while. The zero value has none, and does nothing.
type Home struct {
	core  int
	all   []int
	there bool
}

// NewHome takes one of all the cores that the goroutine may otherwise use.
func NewHome(core int, all []int) Home { return Home{core: core, all: all} }

// Stay moves the calling goroutine there, or with false frees it.
func (h *Home) Stay(there bool) {
	if h.there == there || h.all == nil {
		return
	}
	if h.there = there; there {
		runtime.LockOSThread()
		keepTo(h.core)
	} else {
		keepTo(h.all...)
		runtime.UnlockOSThread()
	}
}

func keepTo(cores ...int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &set)
}
