package fleet

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks the system to back the next so many bytes of the heap with huge pages.
// A run touches a different party with every packet, and with small pages it spends much of its time finding them.
func UseHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}

// HoldHugePages is UseHugePages for a run in real time, and touches them now. A fresh virtual machine stalls at each first touch.
func HoldHugePages(bytes int) {
	heap := make([]byte, bytes)
	_, _ = unix.Madvise(heap, unix.MADV_HUGEPAGE), unix.Madvise(heap, unix.MADV_POPULATE_WRITE)
	runtime.GC()
}
