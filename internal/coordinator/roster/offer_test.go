package roster

import (
	"bytes"
	"testing"

	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestOnlyAStayThatShowedItsPlaceOwesAReportWhicheverLeaderSawIt(t *testing.T) {
	for name, end := range map[string]func(*State, *Member) Entry{
		"a namesake": func(s *State, m *Member) Entry { return NewJudge(epoch, s, 1).timeOut("c", m, Replaced) },
		"a removal": func(*State, *Member) Entry {
			return Entry{Remove: []meet.Removal{{Call: "c", Party: "a", At: seconds(epoch)}}}
		},
		"a withdrawal": func(_ *State, m *Member) Entry {
			return Entry{Leave: &Leave{Call: "c", Stay: m.Stay(), Why: HungUp, Claim: Withdrawn}}
		},
		"a redial": func(_ *State, m *Member) Entry {
			j := joinOf("c", "a", "phone", 2)
			j.Replaces, j.Unclaimed = m.Version, true
			return Entry{Join: j}
		},
	} {
		for _, shown := range []bool{false, true} {
			s, j := New(), joinOf("c", "a", "phone", 1)
			j.Offer = true
			m, first := s.admit(j), NewJudge(epoch, s, 1)
			first.Hear(epoch, Testimony{Epoch: epoch, Through: epoch, Words: []Word{{Call: "c", Stay: m.Stay(), Own: true, Shown: shown}}})
			for _, e := range first.Decide(epoch, epoch) {
				s.Apply(epoch, e)
			}
			var disk bytes.Buffer
			s.Snapshot()(&disk)
			s, err := Restore(&disk)
			if err != nil {
				t.Fatal(err)
			}
			s.Apply(epoch, end(s, m))
			events, _ := s.Uncopied("c")
			if leave := events[1]; leave.Left == "" || (leave.Claim == Claimed) != shown {
				t.Errorf("after %s, with its place shown %v: %+v", name, shown, leave)
			}
		}
	}
}
