package roster

import (
	"bytes"
	"strconv"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// endCalls ends so many each second, and sweeps each minute. Call n is ended in second n/rate.
func (s *State) endCalls(rate, minutes int, kept time.Duration, each func()) {
	for second := range 60 * minutes {
		date := epoch + time.Duration(second)*time.Second
		var e Entry
		for n := range rate {
			e.Remove = append(e.Remove, meet.Removal{Call: strconv.Itoa(second*rate + n), At: seconds(date), Until: seconds(date + kept)})
		}
		if s.Apply(date, e); second%60 == 59 {
			each()
			s.sweeps(1, date)
		}
	}
}

func TestAThousandEndingsASecondNeverFillTheRoster(t *testing.T) {
	need.TimeOrCI(t)
	const rate, minutes, kept = 1000, 26, 6 * time.Minute
	s := New()
	s.endCalls(rate, minutes, kept, func() {
		if whole, _ := s.WholeRemovals(); whole >= 200_000 || s.removals.folded.len() > rate*int(seconds(kept))+runLength {
			t.Fatalf("%d are whole, and %d folded", len(s.removals.all), s.removals.folded.len())
		}
	})
	var snapshot bytes.Buffer
	s.Snapshot()(&snapshot)
	s, err := Restore(&snapshot)
	if err != nil {
		t.Fatal(err)
	}
	now := epoch + minutes*time.Minute
	for n := 0; n < rate*60*minutes; n += 97 {
		call, at := strconv.Itoa(n), epoch+time.Duration(n/rate)*time.Second
		void := s.Void(call, meet.Certificate{Party: "a", Issued: seconds(at)}) == CallEnded
		if at < now-kept {
			if !void && !s.Forgets(now, at) {
				t.Fatalf("call %d's token would be good again if tokens lived longer", n)
			}
			continue
		}
		remembered := void && s.LastEnding(call) == uint32(seconds(at)) && s.Covers(meet.Removal{Call: call, At: seconds(at)})
		if !remembered || s.Forgets(now, at) || s.Void(call, meet.Certificate{Party: "a", Issued: seconds(at) + 1}) != "" {
			t.Fatalf("call %d's ending is forgotten, or voids too much", n)
		}
	}
}

func TestARemovalIsKeptWholeWhileAnEarlierStayMayNeedIt(t *testing.T) {
	s, j := New(), joinOf("c", "a", "phone", 1)
	s.admit(j)
	s.Apply(epoch, Entry{Remove: []meet.Removal{{Call: "c", At: seconds(epoch) - 1, Until: seconds(epoch) + 1}, {Call: "d", Party: "eve", At: seconds(epoch)}}})
	if s.endCalls(500, 4, time.Hour, func() {}); len(s.Removals("c")) != 1 || len(s.Removals("d")) != 1 || len(s.Removals("0")) != 0 {
		t.Errorf("a call under way has %v, one with a party's removal %v, and one that is over %v", s.Removals("c"), s.Removals("d"), s.Removals("0"))
	}
	s.Apply(epoch, Entry{Leave: &Leave{Call: "c", Stay: j.Stay(), Why: HungUp}})
	if s.sweeps(1, epoch+time.Hour); len(s.Removals("c")) != 0 {
		t.Error("it is kept for ever")
	}
}
