package consensus

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/consensus/raftlog"
)

// Node 4 is out, node 3 is silent, and node 2 is at the vote guard.
func TestASilentMemberIsWaitedForUnlessEveryQuorumHasAnswered(t *testing.T) {
	for name, spoil := range map[string]func(a *Answer){
		"":                           func(*Answer) {},
		"the silent one led":         func(a *Answer) { a.Led = 3 },
		"another has just restarted": func(a *Answer) { a.Led = Nobody },
		"there is an election":       func(a *Answer) { a.Term++ },
		"another's disk has failed":  func(a *Answer) { a.Fit = false },
		"the fifth is back":          func(a *Answer) { a.Members = raftlog.Members{"0", "1", "2", "3", "4"} },
		"both silent ones are in":    func(a *Answer) { a.Members = raftlog.Members{"0", "1", "3", "4"} },
	} {
		heard := make([]Answer, 3)
		for id := range heard {
			heard[id] = Answer{ID: id, Fit: true, Standing: raftlog.Standing{Term: 7, Members: raftlog.Members{"0", "1", "2", "3"}}}
		}
		if spoil(&heard[1]); outnumbered(heard, 2, 3) != (name == "") || outnumbered(heard[1:], 2, 3) {
			t.Errorf("%q is judged wrongly", name)
		}
	}
}

func TestNoTwoFarFollowersShareATurn(t *testing.T) {
	const trip = 120 * time.Millisecond
	for _, size := range []int{3, 5} {
		for before := 1; before < size-1; before++ {
			if at, earlier := turnAfter(before, size, trip), turnAfter(before-1, size, trip); at-earlier < trip*3/2 || at > longestWait {
				t.Errorf("of %d, one stands after %v and the next after %v", size, earlier, at)
			}
		}
	}
}

func TestTheFirstOfFiveKeepsItsLeadWhereNotAllTurnsFit(t *testing.T) {
	const trip = 200 * time.Millisecond
	if lead := turnAfter(1, 5, trip) - turnAfter(0, 5, trip); lead < trip*3/2 {
		t.Errorf("the second stands only %v after the first", lead)
	}
}

func TestOneWildClockOrFlagExpiresNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, wild := range []time.Duration{-year, year} {
		const retention = 30 * 24 * time.Hour
		var c Calendar
		c.Hear(1, time.Now().Add(wild), retention, 0)
		c.Hear(2, time.Now(), retention, 0)
		now, horizon := c.Times(time.Second)
		if off := time.Since(time.UnixMilli(now)).Abs(); off > time.Minute || now-horizon != retention.Milliseconds() {
			t.Errorf("with a clock %v out: %d, %d", wild, now, horizon)
		}
	}
}

func TestTheVoteGuardRefusesVotesThatMayHaveBeenGivenOrWouldLoseEntries(t *testing.T) {
	at := func(term, index uint64) raftlog.Point { return raftlog.Point{Term: term, Index: index} }
	floor, _ := judge([]Answer{
		{Standing: raftlog.Standing{Term: 7, Last: at(5, 90)}},
		{Standing: raftlog.Standing{Term: 6, Last: at(6, 80)}},
		{},
	})
	var g voteGuard
	g.floor.Store(&floor)
	if g.allows(7, at(6, 80)) || g.allows(8, at(5, 90)) || g.allows(8, at(6, 79)) || !g.allows(8, at(6, 80)) {
		t.Errorf("floor %+v", floor)
	}
}

func TestAFailedDiskIsNeverCalledEmpty(t *testing.T) {
	if _, err := judge([]Answer{{ID: 0, Size: 3, Blank: true, Bootstrap: true}, {ID: 1, Size: 3, Failed: true}, {ID: 2, Size: 3, Failed: true}}); err == nil {
		t.Error("they are taken for a new cluster")
	}
}

// Node 0 led, and node 4 has the longest log but is at the vote guard.
func TestTheFollowerThatCanWinStandsFirstAndNoTwoShareARank(t *testing.T) {
	var answers []Answer
	for id, last := range []uint64{99, 80, 90, 90, 95} {
		s := raftlog.Standing{Last: raftlog.Point{Term: 3, Index: last}, Members: raftlog.Members{"0", "1", "2", "3", "4"}}
		answers = append(answers, Answer{Standing: s, ID: id, Fit: true, Starting: id == 4})
	}
	for want, id := range []int{2, 3, 1} {
		if got := rankOf(answers[id], answers, 0); got != want {
			t.Errorf("node %d has %d before it, and not %d", id, got, want)
		}
	}
}

func TestFoldersAreCalledSpareOnlyIfEachHasShownThatItNeverHeldAnEntry(t *testing.T) {
	for name, spoil := range map[string]func([]Answer) []Answer{
		"":                  func(a []Answer) []Answer { return a },
		"one is silent":     func(a []Answer) []Answer { return a[:2] },
		"one is full":       func(a []Answer) []Answer { a[2].Opening = true; return a },
		"one has failed":    func(a []Answer) []Answer { a[2].Failed = true; return a },
		"one has had a log": func(a []Answer) []Answer { a[2].Last = raftlog.Point{Term: 2, Index: 9}; return a },
	} {
		err := lacksCopy(spoil([]Answer{{ID: 0, Size: 3}, {ID: 1, Size: 3}, {ID: 2, Size: 3}}), 0)
		if err == nil || strings.Contains(err.Error(), "aside") != (name == "") {
			t.Errorf("%q: %v", name, err)
		}
	}
}

// Node 0's state is lost. Node 1 has gone back, and node 2 was killed, so its state is behind its log.
func TestALossNamesTheLongestLogThatAStateLeadsUpTo(t *testing.T) {
	node := func(id int, last, applied uint64) Answer {
		s := raftlog.Standing{Cluster: 1, Last: raftlog.Point{Term: 2, Index: last}, Tally: raftlog.Tally{Mending: id == 1}}
		return Answer{ID: id, Size: 3, Standing: s, Applied: applied, AppliedAt: time.Unix(int64(applied), 0), Hollow: applied == 0}
	}
	_, err := judge([]Answer{node(0, 100, 0), node(1, 90, 90), node(2, 99, 80)})
	if lost, ok := errors.AsType[Loss](err); !ok || lost.Best.ID != 2 {
		t.Errorf("%v: it names %d", err, lost.Best.ID)
	}
}
