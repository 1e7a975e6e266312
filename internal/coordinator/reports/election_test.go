package reports

import (
	"iter"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/proving/need"
)

// A busy machine may hold up any one trial. Left to the library, all four are in time in about one of 600.
func TestEveryFollowerNoticesASilentLeaderAsSoonAsTheTimeoutIsOver(t *testing.T) {
	need.Time(t)
	t.Parallel()
	r := newRig(t, 5)
	r.start(0, 1, 2, 3, 4)
	for range 10 {
		r.refused.Store("")
		r.haveAll(0, 1, 2, 3, 4)
		leader, late := r.leader(), 0
		r.refused.Store("raft")
		time.Sleep(consensus.ElectionTimeout * 13 / 10)
		for i := range r.stores {
			if i != leader && r.node(i).leader() != consensus.Nobody {
				late++
			}
		}
		if late == 0 {
			return
		}
	}
	t.Error("some are late every time, and give no vote until they have noticed")
}

// An election takes about 1.6 s.
func TestFarCoordinatorsReplaceALeaderWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	expectMostWithin(t, 3*time.Second, replaceFarLeaders(t, 3, 60*time.Millisecond))
}

// The three that are left must all vote alike, and may have last heard their leader over a turn apart.
func TestFiveFarCoordinatorsReplaceALeaderThatGoesWithAnotherWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	expectMostWithin(t, 3*time.Second, replaceFarLeaders(t, 5, 60*time.Millisecond))
}

// An election takes about 2.7 s.
func TestCoordinatorsHalfAWorldApartReplaceALeaderInAboutThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	expectMostWithin(t, 3500*time.Millisecond, replaceFarLeaders(t, 3, 150*time.Millisecond))
}

// After the timeout, it takes five or six round trips to win, and to store a report. At 450 ms those never fit.
func TestTheFarthestCoordinatorsReplaceALeaderWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "T1b")
	for took := range replaceFarLeaders(t, 3, 225*time.Millisecond) {
		if took > 3*time.Second {
			t.Fatalf("nothing was acknowledged for %v", took)
		}
	}
}

// expectMostWithin spares the few elections in which the vote is split or the machine is busy. The longest of those that was ever seen took 7.3 s.
func expectMostWithin(t *testing.T, limit time.Duration, elections iter.Seq[time.Duration]) {
	const longest = 10 * time.Second
	took := slices.Sorted(elections)
	t.Logf("nothing was acknowledged for %v", took)
	if took[len(took)/2] > limit || slices.Max(took) > longest {
		t.Errorf("want most within %v, and all within %v", limit, longest)
	}
}

// replaceFarLeaders stops the leader eight times, with as many others as can be spared. It yields how long a report then waited.
func replaceFarLeaders(t *testing.T, size int, oneWay time.Duration) iter.Seq[time.Duration] {
	r, all := newRig(t, size), []int{0, 1, 2, 3, 4}[:size]
	r.spreadOut(oneWay)
	for i, addr := range r.configs[0].Peers { // a loopback address counts as near, however slow
		r.configs[0].Peers[i] = strings.Replace(addr, "127.0.0.1", "localhost", 1)
	}
	r.start(all...)
	return func(yield func(time.Duration) bool) {
		for range 8 {
			r.haveAll(all...)
			leader := r.leader()
			gone := []int{leader, (leader + 1) % size}[:size/2]
			r.stop(gone...)
			stopped := time.Now()
			r.submit((leader+len(gone))%size, 1)
			if !yield(time.Since(stopped)) {
				return
			}
			r.start(gone...)
		}
	}
}
