package coordinator

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// awaitNoGap returns once the roster has settled, and requires that it found nothing lost.
func (s *site) awaitNoGap() {
	s.t.Helper()
	s.within(time.Minute, "the call is still partial", func() bool {
		c := s.account(0)
		if len(c.Gaps) > 0 {
			s.t.Fatalf("no disk was lost, and there are gaps: %+v", c.Gaps)
		}
		return !c.Partial
	})
}

// restartTwo leaves the third stopped, so that they found a roster and the store stays shut.
// A join shows that they have. It is to a new call, which has no roll to wait for.
func (s *site) restartTwo(call string) {
	s.stopAll()
	s.start(0)
	s.start(1)
	s.within(time.Minute, "the two give no place", func() bool {
		time.Sleep(100 * time.Millisecond)
		token, err := s.keys.JoinToken(call, "tech", time.Now(), time.Hour)
		must(s.t, err)
		w, _ := s.Hello(s.t.Context(), s.addr, token, meet.Hello{Stay: 1})
		return w.Place != nil
	})
}

func TestTwoCoordinatorsThatRestartTwiceBeforeTheThirdLeaveNoGap(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 3, time.Hour)
	s.startAll()
	s.visit()
	s.awaitNoGap()
	s.restartTwo("c2")
	s.restartTwo("c3")
	s.startAll()
	s.awaitNoGap()
}

func TestAGapThatWasStoredButNeverToldOfIsToldOfByTheNextHistory(t *testing.T) {
	need.TimeOrCI(t)
	s, r := hookedSite(t, 3)
	r.open.Store(true)
	s.visit()
	s.awaitNoGap()
	now := time.Duration(time.Now().UnixNano())
	stored := cell.Checkpoint{Roster: now + time.Second, Gap: roster.Gap{From: now - time.Minute, Until: now}}
	peer := client.ForNode(s.keys, nil)
	s.within(time.Minute, "the gap cannot be stored", func() bool {
		return peer.AskPeer(t.Context(), s.addr, "open-stays", stored.Line(), new(bool)) == nil
	})
	s.restartTwo("c2")
	s.startAll()
	s.within(time.Minute, "the gap is not told of", func() bool { return r.lost.Load() != nil })
}

// Nothing was lost, but no disk is left that could show it.
func TestAGapSaysOnlyThatEventsMayHaveBeenLost(t *testing.T) {
	s, r := hookedSite(t, 1)
	r.open.Store(true)
	s.visit()
	s.loseRoster()
	s.doubts(0)
	s.within(time.Minute, "the gap is not told of", func() bool { return r.lost.Load() != nil })
	for _, said := range []string{r.lost.Load().Message, s.account(0).Gaps[0].Message} {
		if !strings.Contains(said, "may have been lost") || !r.lost.Load().Unsure {
			t.Errorf("it says %q, and the webhook is %+v", said, r.lost.Load())
		}
	}
}

// The first history was founded anew before it could commit that it was the first.
func TestTheGapOfARosterThatBeganFromNothingClosesOnlyByItsOwnCheckpoint(t *testing.T) {
	const first, store = time.Hour, 7
	s := roster.New()
	for _, held := range []time.Duration{0, first} {
		s.Found(first + held)
		for id := range 3 {
			s.Apply(s.Founded, roster.Entry{Handed: &roster.Handed{By: id, Of: 3, History: s.Founded, Held: held}})
		}
	}
	for last, want := range map[cell.Checkpoint]bool{
		{Roster: first, Store: store}:     true,
		{Roster: first, Store: store + 1}: false, // a restore
		{Roster: first - 1, Store: store}: false, // every disk of an earlier roster was lost
	} {
		if closed := s.Missing.Closed(3) && last.BearsOut(s.Missing, store); closed != want {
			t.Errorf("after %+v, closed is %v", last, closed)
		}
	}
}

// 0 lacks a removal, 1 is away, and the other disks are empty. The store stays shut, and both tokens are made before the roster is founded anew.
func TestATokenThatIsMadeAfterADiskWasReplacedNeedNotWaitForTheStore(t *testing.T) {
	need.TimeOrCI(t)
	s := newSite(t, 5, time.Hour)
	s.startAll()
	s.stop(0)
	removed := s.token("tech", 0)
	s.putOutAt(1, "tech", time.Now())
	s.stopAll()
	for _, c := range s.configs[2:] {
		must(t, os.RemoveAll(c.Store.Dir))
	}
	for _, id := range []int{2, 3, 0, 4} {
		s.start(id)
		s.awaitAnswer(id)
	}
	time.Sleep(consensus.FoundAfter / 2)
	s.admits(2, s.token("clinic", 0))
	s.admitsNobody(2, removed)
}
