package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// habits are the scenarios of calls as people make them. Each has clean, wide links, and a relay that dies at 20 s.
var habits = []string{"muted", "voice-only", "camera-off", "silent", "still", "comes-and-goes"}

func eachHabit(t *testing.T, test func(t *testing.T, s *scenario.Scenario)) {
	t.Parallel()
	for _, name := range habits {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, simtest.Load(t, "../../../scenarios/people/"+name+".yaml"))
		})
	}
}

func TestSendingLessDoesNotLookLikeAJam(t *testing.T) {
	need.TimeOrCI(t)
	eachHabit(t, func(t *testing.T, s *scenario.Scenario) {
		s.Duration, s.Events = 20*second, nil
		call := simtest.StartWith(t, s, sim.Options{})
		verdict := call.Finish()
		atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, 0)
		if s.Parties[1].Media.IsZero() {
			cut := slices.DeleteFunc(call.Played("doctor", "nurse").Between(5*second, s.Duration).Frames, func(f simtest.Frame) bool { return f.Bytes > 2500 })
			atMost(t, "the other end's frames that were cut to a quarter", float64(len(cut)), 0)
		}
		for i, stream := range verdict.Streams {
			if s.Parties[i].Media.PictureAt(19 * second) {
				atLeast(t, stream.Stream+"'s kbit/s", kbpsBetween(stream, 15, 20), 2250)
			}
		}
	})
}

func TestSendingLessTakesNoMoreSeats(t *testing.T) {
	need.TimeOrCI(t)
	eachHabit(t, func(t *testing.T, s *scenario.Scenario) {
		call := simtest.StartWith(t, s, sim.Options{})
		call.Run(19 * second)
		taken := 0
		for _, relay := range s.Relays {
			for range record.All[record.Admit](call.Records()[record.RelayFile(relay.ID)]) {
				taken++
			}
		}
		atMost(t, "the seats ever taken", float64(taken), 1)
	})
}

// The limit is the median that is asked of all failovers, since these links are easy.
func TestSendingLessDoesNotSlowFailover(t *testing.T) {
	need.Time(t)
	eachHabit(t, func(t *testing.T, s *scenario.Scenario) {
		for _, do := range []string{scenario.Kill, scenario.Pause, scenario.Cut} {
			s.Events[0].Do = do
			took := simtest.StartWith(t, s, sim.Options{}).Finish().FailoverMs
			atLeast(t, "the streams that were timed", float64(len(took)), 2)
			atMost(t, "ms to resume after a "+do, float64(slices.Max(append(took, 0))), 350)
		}
	})
}

func TestAPlainEncoderGivesANarrowReceiverALayerOfItsOwn(t *testing.T) {
	t.Parallel()
	s := nearAndFar(t, fibre, fibre)
	narrow := simtest.Load(t, "../../../scenarios/people/still.yaml").Parties[1]
	narrow.Networks[0].Down.Kbps, narrow.Send = 700, false
	s.Parties[0].Encoder, s.Parties[1].Send = scenario.Encoder{Lag: 67 * time.Millisecond, KeyFramesOnly: true}, false
	s.Parties = append(s.Parties, narrow)
	verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
	atLeast(t, "the wide receiver's kbit/s", kbpsBetween(verdict.Streams[0], 10, 20), 2000)
	atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, 12)
}
