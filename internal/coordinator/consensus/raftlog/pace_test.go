package raftlog

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

func TestADiskThatTurnsSlowShowsAsSoonAsItHasBeenSlowForAWhile(t *testing.T) {
	const ms, span = time.Millisecond, 1500 * time.Millisecond
	for _, c := range []struct {
		last         []time.Duration
		inHand, want time.Duration
	}{
		{nil, 0, 0},
		{[]time.Duration{1000 * ms}, 0, 0},
		{[]time.Duration{2500 * ms}, 0, 2500 * ms},
		{[]time.Duration{2500 * ms, ms}, 0, ms},
		{[]time.Duration{400 * ms, 500 * ms, 400 * ms, 450 * ms}, 0, 400 * ms},
		{[]time.Duration{1000 * ms}, 600 * ms, 1000 * ms},
	} {
		var s summary
		for _, took := range append(slices.Repeat([]time.Duration{ms}, 20), c.last...) {
			s.tally.Writes++
			s.took[s.tally.Writes%uint64(len(s.took))] = took
		}
		var l Log
		l.summary.Store(&s)
		synctest.Test(t, func(t *testing.T) {
			if c.inHand > 0 {
				l.writingSince.Store(new(time.Now().Add(-c.inHand)))
			}
			if got := l.QuickestWithin(span); got != c.want {
				t.Errorf("after %v, with one of %v in hand: got %v, want %v", c.last, c.inHand, got, c.want)
			}
		})
	}
}
