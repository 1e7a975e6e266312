package fleet

import (
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// UseHugePages asks the system to back the next so many bytes of the heap with huge pages.
// A run touches a different party with every packet, and with small pages it spends much of its time finding them.
func UseHugePages(bytes int) {
	_ = unix.Madvise(make([]byte, bytes), unix.MADV_HUGEPAGE) // only advice
	debug.FreeOSMemory()
}
