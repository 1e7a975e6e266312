package reports

import (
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

// An election takes about 1.6 s, but may take over 3 on a machine that is short of CPU.
func TestFarCoordinatorsReplaceALeaderWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "T1b")
	replaceFarLeaders(t, 60*time.Millisecond)
}

// After the timeout, it takes five or six round trips to win, and to store a report.
func TestCoordinatorsHalfAWorldApartReplaceALeaderWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "T1b")
	replaceFarLeaders(t, 150*time.Millisecond)
}

func replaceFarLeaders(t *testing.T, oneWay time.Duration) {
	r := newRig(t, 3)
	r.spreadOut(oneWay)
	for i, addr := range r.configs[0].Peers { // a loopback address counts as near, however slow
		r.configs[0].Peers[i] = strings.Replace(addr, "127.0.0.1", "localhost", 1)
	}
	r.start(0, 1, 2)
	for range 8 {
		r.haveAll(0, 1, 2)
		leader := r.leader()
		r.stop(leader)
		stopped := time.Now()
		r.submit((leader+1)%3, 1)
		if took := time.Since(stopped); took > 3*time.Second {
			t.Fatalf("nothing was acknowledged for %v", took)
		}
		r.start(leader)
	}
}

// The three that are left must all vote alike, and may have last heard their leader over a turn apart.
func TestFiveFarCoordinatorsReplaceALeaderThatGoesWithAnotherWithinThreeSeconds(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.FixOrLuck(t, "T1b")
	r := newRig(t, 5)
	r.spreadOut(60 * time.Millisecond)
	for i, addr := range r.configs[0].Peers {
		r.configs[0].Peers[i] = strings.Replace(addr, "127.0.0.1", "localhost", 1)
	}
	r.start(0, 1, 2, 3, 4)
	for range 8 {
		r.haveAll(0, 1, 2, 3, 4)
		leader := r.leader()
		r.stop(leader, (leader+1)%5)
		stopped := time.Now()
		r.submit((leader+2)%5, 1)
		if took := time.Since(stopped); took > 3*time.Second {
			t.Fatalf("nothing was acknowledged for %v", took)
		}
		r.start(leader, (leader+1)%5)
	}
}
