package cli

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"time"
)

const (
	// paceEvery is how often the heap is looked at.
	paceEvery = 100 * time.Millisecond
	// A busy process may keep the garbage of so many looks. The measure of
	// how busy it is rises at once, and halves in about five.
	garbageLooks = 20
	calming      = 0.87
	// usualPercent is Go's own rule, and leastPercent halves it for a large heap.
	usualPercent, leastPercent = 100, 50
	// Go never aims below 4 MB times the percentage, so a smaller heap counts as that.
	leastLive = 4 << 20
	// largeHeap is the largest that may double.
	largeHeap = 1 << 30
)

// A pace says how much garbage Go may keep. Go's own rule, to wait until the heap has doubled,
// collects a small heap dozens of times a second when every request brings a TLS handshake, and
// doubles a large one just when memory is short. So a process may keep two seconds of its garbage,
// up to a limit. When it is quiet that is less than Go's rule allows, and the memory goes back.
type pace struct {
	most      float64 // garbage, unless the size of the heap allows more
	allocated uint64  // in all, at the last look
	busy      float64 // bytes for each look
}

// percent takes a look at the heap, and returns what GOGC should be.
func (p *pace) percent(allocated, live uint64) int {
	p.busy, p.allocated = max(float64(allocated-p.allocated), calming*p.busy), allocated
	heap := float64(max(live, leastLive))
	garbage := max(min(garbageLooks*p.busy, p.most), min(heap, largeHeap))
	return max(int(100*garbage/heap), leastPercent)
}

// PaceCollector keeps to a pace that allows a small heap so many bytes of garbage. GOGC can make it quicker, but never
// slower: pooled buffers count as live, so with a high one each collection raises the next one's goal.
func PaceCollector(ctx context.Context, garbage uint64) {
	slowest := math.MaxInt
	if given, _ := strconv.Atoi(os.Getenv("GOGC")); given > 0 && given < usualPercent {
		slowest = given
	}
	debug.SetGCPercent(min(usualPercent, slowest))
	p := pace{most: float64(garbage)}
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	for set, tick := usualPercent, time.Tick(paceEvery); ctx.Err() == nil; <-tick {
		metrics.Read(samples)
		want := p.percent(samples[0].Value.Uint64(), samples[1].Value.Uint64()+samples[2].Value.Uint64())
		// Setting it stops the world, so small changes are let go.
		if 4*want < 3*set || 3*want > 4*set || want == usualPercent && set > want {
			set = want
			debug.SetGCPercent(min(set, slowest))
		}
	}
}
