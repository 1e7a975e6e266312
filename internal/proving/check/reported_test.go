package check

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

func TestAReportThatFlattersACallIsFound(t *testing.T) {
	s := invent.Fault(1)
	s.Duration, s.Events = 10*time.Second, nil
	s.Parties[0].Networks[0].Up.Kbps = 40
	w, err := sim.New(s, sim.Options{})
	if err != nil {
		t.Fatal(err)
	}
	run := w.Finish()
	if found := verdictOf(t, s, run).Misreported; len(found) > 0 {
		t.Fatalf("as written: %v", found)
	}
	for _, r := range record.All[record.Report](run[s.Parties[1].ID]) {
		if r.Scores != nil {
			(*r.Scores)[0].FrozenSeconds, (*r.Scores)[0].BrokenAudioSeconds = 0, 0
		}
	}
	if got, want := Names(verdictOf(t, s, run).Misreported), []string{"frozen-seconds", "broken-audio-seconds"}; !slices.Equal(got, want) {
		t.Errorf("found %v, want %v", got, want)
	}
}

func TestAReportCountsAStutterAndNotAPause(t *testing.T) {
	for off, frozen := range map[time.Duration]int{700 * time.Millisecond: 2, 1500 * time.Millisecond: 0} {
		const from = 4400 * time.Millisecond
		s := invent.Fault(1)
		s.Duration, s.Events = 10*time.Second, nil
		for i := range s.Parties {
			n := &s.Parties[i].Networks[0]
			n.Up.LossPct, n.Down.LossPct = 0, 0
		}
		s.Parties[0].Media = scenario.Media{CameraOff: scenario.Windows{{from, from + off}}}
		w, err := sim.New(s, sim.Options{})
		if err != nil {
			t.Fatal(err)
		}
		run := w.Finish()
		if found := verdictOf(t, s, run).Misreported; len(found) > 0 {
			t.Fatalf("off for %v, as written: %v", off, found)
		}
		for _, r := range record.All[record.Report](run[s.Parties[1].ID]) {
			if r.Scores != nil {
				if got := (*r.Scores)[0].FrozenSeconds; got != frozen {
					t.Errorf("off for %v: %d frozen seconds, want %d", off, got, frozen)
				}
				(*r.Scores)[0].FrozenSeconds = 2 - frozen
			}
		}
		if len(verdictOf(t, s, run).Misreported) == 0 {
			t.Errorf("off for %v: %d frozen seconds passed too", off, 2-frozen)
		}
	}
}

// Three times, a freeze ends 1 ms into a true second, and that second's first six sounds are lost. By a slow clock
// the freeze ends in the second before, and so does the first of the sounds. A picture goes by the receiver's clock, and sound by the sender's.
func TestAReportsSecondsAreThoseOfThePartiesClocks(t *testing.T) {
	const length = 15
	spoilt := func(second int) bool { return second == 6 || second == 9 || second == 12 }
	slow := &scenario.Clock{DriftPPM: -500}
	for name, tc := range map[string]struct {
		sender, receiver *scenario.Clock
		frozen, broken   int
	}{
		"true clocks":   {nil, nil, 6, 3},
		"slow receiver": {nil, slow, 3, 3},
		"slow sender":   {slow, nil, 6, 0},
	} {
		sender, receiver := &scenario.Party{ID: "tech", Clock: tc.sender}, &scenario.Party{ID: "clinic", Clock: tc.receiver}
		without := func(kind string, lost func(second, tick int) bool) *stream {
			s := &stream{track: &track{kind: kind}, sender: sender, receiver: receiver, end: length}
			for n := range length * 50 {
				made := &capture{Capture: record.Capture{Bytes: 100}, t: float64(n) / 50}
				if s.captures = append(s.captures, made); !lost(n/50, n%50) {
					s.onTime = append(s.onTime, handover{t: made.t + 0.001, capture: made})
				}
			}
			return s
		}
		p := pair{
			video: without(video, func(second, tick int) bool { return spoilt(second+1) && tick >= 35 }),
			audio: without(audio, func(second, tick int) bool { return spoilt(second) && tick < 6 }),
		}
		for _, frozen := range []int{3, 6} {
			for _, broken := range []int{0, 3} {
				said := []record.Score{{From: "tech", Seconds: length - setUp, FrozenSeconds: frozen, BrokenAudioSeconds: broken}}
				c := checker{run: record.Run{
					"tech":   {{Line: record.Join{}}},
					"clinic": {{Line: record.Join{}}, {Line: record.Report{Scores: &said}}},
				}}
				if c.reported(p); len(c.Misreported) != one(frozen != tc.frozen)+one(broken != tc.broken) {
					t.Errorf("%s: of %d frozen and %d broken seconds, found %v", name, frozen, broken, c.Misreported)
				}
			}
		}
	}
}
