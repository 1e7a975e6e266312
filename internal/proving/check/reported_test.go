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
