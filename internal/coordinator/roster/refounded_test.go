package roster

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// The coordinators restart again before the store has opened, so the second history is never settled.
func TestTwoFoundingsInARowOnSoundDisksLeaveNoGap(t *testing.T) {
	const coordinators = 3
	s := New()
	s.Found(time.Hour)
	s.Apply(s.Founded, Entry{Settled: &Settled{History: s.Founded, First: true}})
	for founding := range 2 {
		held := s.Founded
		s.Found(held + time.Second)
		for id := range coordinators {
			s.Apply(s.Founded, Entry{Handed: &Handed{By: id, History: s.Founded, Held: held}})
		}
		if !s.Missing.Closed(coordinators) {
			t.Fatalf("after founding %d, the backend would be told that events were lost", founding+1)
		}
	}
}

func TestAFoundingByAClockThatWasAheadKeepsNoNewTokenOutOfTheNext(t *testing.T) {
	s := New()
	s.Found(epoch + 3*time.Hour)
	s.Found(epoch)
	if old, fresh := (meet.Certificate{Issued: seconds(epoch)}), (meet.Certificate{Issued: seconds(epoch) + 1}); s.Defers(old, false) == nil || s.Defers(fresh, false) != nil {
		t.Errorf("tokens wait for the store up to %d s after the founding", s.DoubtsBefore()-seconds(epoch))
	}
}
