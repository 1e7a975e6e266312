package check

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/record"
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
