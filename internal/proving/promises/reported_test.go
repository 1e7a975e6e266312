package promises

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// scores returns what a party's report says of the others, once the records have borne it out.
func scores(t *testing.T, call *simtest.Call, verdict *check.Verdict, party string) []record.Score {
	t.Helper()
	for _, f := range verdict.Misreported {
		t.Errorf("%s: %s", f.Name, f.What)
	}
	for _, r := range record.All[record.Report](call.Records()[party]) {
		return *r.Scores
	}
	t.Fatalf("%s submitted no report", party)
	return nil
}

func TestSendingLessIsNotReportedAsBad(t *testing.T) {
	need.TimeOrCI(t)
	eachHabit(t, func(t *testing.T, s *scenario.Scenario) {
		s.Events = nil
		call := simtest.StartWith(t, s, sim.Options{})
		verdict := call.Finish()
		for _, party := range s.Parties {
			for _, score := range scores(t, call, verdict, party.ID) {
				if score.Seconds == 0 || score.FrozenSeconds+score.MushSeconds+score.BrokenAudioSeconds > 0 {
					t.Errorf("%s reports %+v of a clean link", party.ID, score)
				}
			}
		}
	})
}

func TestReportsScoreThePopulationAsTheRecordsDo(t *testing.T) {
	need.Time(t)
	for seed := uint64(1); seed <= 30; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s := invent.Population{}.Call(seed)
			call := simtest.StartWith(t, s, sim.Options{Seed: seed})
			scores(t, call, call.Verdict(), s.Parties[0].ID)
		})
	}
}

// Only the frame that follows a silence says how many were never sent, and a silence of under a second is no pause.
func TestAShortSilenceIsNotReportedAsBrokenSoundWhenTheNextFrameIsLost(t *testing.T) {
	need.Time(t)
	t.Parallel()
	need.Fix(t, "VS3")
	s := withLateFeedback(nearAndFar(t, "{name: lte, up: {kbps: 3000, delay: 25ms, loss_pct: 8, loss_burst: 4}, down: {delay: 25ms}}", fibre))
	for at := 4400 * ms; at < s.Duration-2*second; at += 2 * second {
		s.Parties[0].Media.Muted = append(s.Parties[0].Media.Muted, scenario.Window{at, at + 850*ms})
	}
	for seed := uint64(1); seed <= 200 && !t.Failed(); seed++ {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed})
		scores(t, call, call.Verdict(), "clinic")
	}
}
