package datapath

import (
	"os"
	"runtime"

	"golang.org/x/sys/unix"
)

var allowed = func() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cores)
	return cores
}()

func (w *Worker) settle() {
	on := func(name string) bool { return os.Getenv(name) != "" }
	if on("X_FIRST") {
		runtime.LockOSThread()
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), -15)
	}
	if on("X_SLICE") {
		runtime.LockOSThread()
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Runtime: 200_000}, 0)
	}
	if !w.ringed || !on("X_PIN") {
		return
	}
	var own unix.CPUSet
	core := -1
	for n := w.index % allowed.Count(); n >= 0; {
		if core++; allowed.IsSet(core) {
			n--
		}
	}
	own.Set(core)
	runtime.LockOSThread()
	_ = unix.SchedSetaffinity(0, &own)
	if on("X_LOCAL") {
		w.Plane.Kernel.Keep(core, w.index)
	}
}
