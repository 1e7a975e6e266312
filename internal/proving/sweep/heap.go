package sweep

import (
	"runtime"
	"runtime/debug"
)

const (
	// gcPercent lets the heap grow fivefold between collections, as a call's is small and short-lived.
	gcPercent = 400
	// heapPerWorker is about what the heap then grows to: measured on random calls.
	heapPerWorker = 96 << 20
)

// TuneHeap sets the whole process up for simulating that many calls at once. A call makes
// some 70 MB of garbage, and on small pages a sixth of a sweep's time goes on paging it.
func TuneHeap(workers int) {
	debug.SetGCPercent(gcPercent)
	// The runtime has no setting for huge pages. But the advice stays with the addresses,
	// which it uses again once this block is collected. Untouched, they cost no memory.
	adviseHugePages(make([]byte, min(workers, runtime.GOMAXPROCS(0))*heapPerWorker))
	runtime.GC()
}
