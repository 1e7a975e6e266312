package cli

import (
	"context"
	"runtime/debug"
	"testing"
	"time"
)

func TestTheCollectorWaitsInABurstAndGivesTheMemoryBackAfterIt(t *testing.T) {
	const most, live = 128 << 20, 8 << 20
	p := pace{most: most}
	var allocated uint64
	garbageAfter := func(span time.Duration, perSecond float64, live uint64) (garbage uint64) {
		for range span / paceEvery {
			allocated += uint64(perSecond * paceEvery.Seconds())
			garbage = live * uint64(p.percent(allocated, live)) / 100
		}
		return garbage
	}
	if got := garbageAfter(time.Minute, 1e6, live); got != live {
		t.Errorf("a quiet process keeps %d bytes of garbage, want %d as by Go's rule", got, live)
	}
	if got := garbageAfter(paceEvery, 200e6, live); got != most {
		t.Errorf("as a burst begins it keeps %d, want %d", got, most)
	}
	if got := garbageAfter(time.Second, 2e9, 200<<20); got != 200<<20 {
		t.Errorf("in a flood a heap of 200 MB keeps %d, want as much again", got)
	}
	if got := garbageAfter(time.Second, 200e6, 2<<30); got != 1<<30 {
		t.Errorf("with a large heap it keeps %d, want half of that", got)
	}
	if got := garbageAfter(4*time.Second, 1e6, live); got != live {
		t.Errorf("4 s after the burst it keeps %d, want %d again", got, live)
	}
}

func TestGOGCCannotSlowTheCollector(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(usualPercent))
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for given, percent := range map[string]struct{ before, want int }{"400": {400, usualPercent}, "off": {-1, usualPercent}, "20": {20, 20}} {
		t.Setenv("GOGC", given)
		debug.SetGCPercent(percent.before)
		PaceCollector(ended, 128<<20)
		if got := debug.SetGCPercent(usualPercent); got != percent.want {
			t.Errorf("with GOGC=%s it runs at %d, want %d", given, got, percent.want)
		}
	}
}
