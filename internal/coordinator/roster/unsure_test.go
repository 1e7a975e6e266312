package roster

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

const refounded = epoch + time.Minute

// withOneParty returns a settled roster.
func withOneParty() (*State, *Join) {
	s, j := New(), joinOf("c", "a", "phone", 1)
	s.Found(epoch - time.Hour)
	s.Apply(s.Founded, Entry{Settled: &Settled{History: s.Founded, First: true}})
	j.Idle = true
	s.admit(j)
	return s, j
}

func (s *State) lastLeave(t *testing.T) Event {
	t.Helper()
	e := s.Events(s.LastEvent()-1, 1)[0]
	if e.Left == "" || e.Call == "" {
		t.Fatalf("the last event is %+v", e)
	}
	return e
}

func TestALeaveIsUnsureIfALostHistoryMayHaveHadAnother(t *testing.T) {
	closed := Entry{Settled: &Settled{History: refounded}}
	filled := Entry{Handed: &Handed{History: refounded, More: true}}
	for gap, c := range map[string]struct {
		since  []Entry
		unsure bool
	}{
		"is unsettled": {nil, true},
		"remained":     {[]Entry{{Settled: &Settled{History: refounded, Lost: &Gap{epoch, refounded}}}}, true},
		"was filled":   {[]Entry{filled, closed}, true},
		"was empty":    {[]Entry{closed}, false},
	} {
		_, j := withOneParty()
		for _, end := range []Entry{
			{Leave: &Leave{Call: "c", Stay: j.Stay(), Why: HungUp}},
			{Filed: reportID("c", "a", j.Badge.Issued, 1)},
			{Remove: []meet.Removal{{Call: "c", At: seconds(refounded)}}},
		} {
			s, _ := withOneParty()
			s.Found(refounded)
			for _, e := range append(c.since, end) {
				s.Apply(refounded+time.Second, e)
			}
			if e := s.lastLeave(t); e.Unsure != c.unsure {
				t.Errorf("the gap %s, and the leave is %+v", gap, e)
			}
		}
	}
}

func TestTheLeaveOfAStayThatBeganAfterAGapIsSure(t *testing.T) {
	s, _ := withOneParty()
	s.Found(refounded)
	j := joinOf("d", "b", "phone", 2)
	j.Idle, j.Badge.Issued = true, seconds(refounded)+1
	s.Apply(refounded+time.Second, Entry{Join: j})
	s.Apply(refounded+time.Second, Entry{Leave: &Leave{Call: "d", Stay: j.Stay(), Why: HungUp}})
	if e := s.lastLeave(t); e.Unsure {
		t.Errorf("it is %+v", e)
	}
}

// The founder may have led while it was cut off, and the others have removed the party.
func TestALeaveThatMayNeverHaveBeenCommittedIsUnsure(t *testing.T) {
	const left = epoch + time.Second
	for _, committed := range []time.Duration{epoch, left} {
		s, j := withOneParty()
		s.Apply(left, Entry{Leave: &Leave{Call: "c", Stay: j.Stay(), Why: HungUp}})
		s.FoundAfter(refounded, Gap{committed, refounded}, 0)
		if e := s.lastLeave(t); e.Unsure != (committed < left) || s.Events(0, 1)[0].Unsure {
			t.Errorf("committed until %v, the events are %+v", committed, s.Events(0, 2))
		}
	}
}

// It may have been removed, and its report have waited until the roster had forgotten its call.
func TestALeaveThatIsKnownOnlyFromAReportIsUnsure(t *testing.T) {
	s, _ := withOneParty()
	s.Apply(epoch, Entry{Leave: &Leave{Call: "d", Stay: Stay{Number: 2}, Why: Filed, Lost: &Lost{Party: "b"}}})
	if e := s.lastLeave(t); !e.Unsure {
		t.Errorf("it is %+v", e)
	}
}
