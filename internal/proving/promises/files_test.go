package promises

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func kBps(f check.FileScore) float64 { return float64(f.Bytes) / 1000 / max(f.Seconds, 0.01) }

func TestAFileFillsAnIdleLink(t *testing.T) {
	t.Parallel()
	for _, sends := range []bool{true, false} {
		s := simtest.Load(t, "../../../scenarios/files/idle.yaml")
		s.Parties[0].Send = sends
		verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
		t.Logf("sending sound %v: %.0f kB/s", sends, kBps(verdict.Files[0]))
		atLeast(t, "the file's kB/s", kBps(verdict.Files[0]), 400)
		atMost(t, "the percentage of sound lost", verdict.Streams[0].AudioLossPct, 0.5)
	}
}

func TestAGroupsFilesOutlastAFailover(t *testing.T) {
	t.Parallel()
	verdict := simtest.Start(t, "../../../scenarios/files/group.yaml").Finish()
	if len(verdict.Files) != 5 || len(verdict.FailoverMs) == 0 {
		t.Fatalf("files %+v, failovers %v", verdict.Files, verdict.FailoverMs)
	}
	for _, f := range verdict.Files {
		if cancelled := f.From == "doctor"; f.Done == cancelled {
			t.Errorf("%+v", f)
		}
	}
}

func TestOnlyAHurriedFileTakesFromAThirdPartysPicture(t *testing.T) {
	t.Parallel()
	for hurry, least := range map[bool]struct{ kbps, kBps float64 }{false: {1300, 5}, true: {600, 80}} { // alone, the picture has 1,540
		s := simtest.Load(t, "../../../scenarios/files/shared-downlink.yaml")
		s.Parties[2].Files[0].Hurry = hurry
		verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
		picture := verdict.Streams[slices.IndexFunc(verdict.Streams, func(s check.Score) bool { return s.Stream == "doctor>nurse" })]
		t.Logf("hurried %v: %.0f kB/s, beside %d kbit/s", hurry, kBps(verdict.Files[0]), picture.Kbps)
		atLeast(t, "the picture's kbit/s", float64(picture.Kbps), least.kbps)
		atLeast(t, "the file's kB/s", kBps(verdict.Files[0]), least.kBps)
	}
}

func TestAFileKeepsToALimitAndStillMoves(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for hurry, least := range map[bool]float64{false: 1, true: 25} {
		for _, way := range []string{"up", "down"} {
			s := simtest.Load(t, "../../../scenarios/people/muted.yaml")
			from := slices.Index([]string{"up", "down"}, way)
			s.Parties[0].Media, s.Parties[0].Limits = scenario.Media{}, limited(way, 600)
			s.Parties[from].Files = []scenario.File{{At: 2 * second, To: s.Parties[1-from].ID, Bytes: 1e8, Hurry: hurry}}
			call := simtest.StartWith(t, s, sim.Options{})
			name := fmt.Sprintf("%s, hurried %v: ", way, hurry)
			atLeast(t, name+"the file's kB/s", kBps(call.Verdict().Files[0]), least)
			atMost(t, name+"the share of the limit that was used", busiest(call, s, way)/600, 1.05)
		}
	}
}

func TestTheCameraFreezesNoMoreBesideAFile(t *testing.T) {
	need.Time(t)
	beside := func(name string, bytes int64, hurry bool) (frozen, median float64) {
		var soundLost, kbps, streams, bad float64
		rates := []float64{0}
		for i, r := range judgeEach(t, func(seed uint64) *scenario.Scenario {
			s := invent.Population{}.Call(seed)
			if bytes > 0 {
				s.Parties[0].Files = []scenario.File{{At: 2 * second, To: s.Parties[1].ID, Bytes: bytes, Hurry: hurry}}
			}
			return s
		}) {
			for _, s := range r.Streams[:len(r.Scenario.Parties)-1] {
				frozen, soundLost, kbps, streams = frozen+s.FrozenTimePct, soundLost+s.AudioLossPct, kbps+float64(s.Kbps), streams+1
			}
			if bad += r.AvoidablePct; len(r.Files) > 0 {
				rates = append(rates[:min(i, len(rates))], kBps(r.Files[0]))
			}
		}
		slices.Sort(rates)
		t.Logf("%s: frozen %.2f%%, sound lost %.2f%%, %.0f kbit/s, avoidable %.1f%%; kB/s p10 %.0f, median %.0f, p90 %.0f", name, frozen/streams, soundLost/streams,
			kbps/streams, bad/float64(*trackCalls), check.Percentile(rates, 10), check.Percentile(rates, 50), check.Percentile(rates, 90))
		return frozen / streams, check.Percentile(rates, 50)
	}
	alone, _ := beside("alone", 0, false)
	for hurry, least := range map[bool]float64{false: 3, true: 25} {
		frozen, median := beside(fmt.Sprint("hurried ", hurry), 1e8, hurry)
		// Over hundreds of calls it is under half a point, and 35 kB/s is promised.
		atMost(t, "the points of time frozen that a file adds", frozen-alone, 3)
		atLeast(t, "the median kB/s", median, least)
	}
}

func TestEveryFileArrivesWholeOrBothEndsAreToldWhateverHappens(t *testing.T) {
	need.Time(t)
	for name, call := range map[string]func(uint64) *scenario.Scenario{"faults": invent.Fault, "chaos": invent.Chaos} {
		var done, all float64
		for _, r := range judgeEach(t, func(seed uint64) *scenario.Scenario {
			s := call(seed)
			for i := range s.Parties {
				for n := range 4 {
					to := s.Parties[(i+1+n%(len(s.Parties)-1))%len(s.Parties)].ID
					s.Parties[i].Files = append(s.Parties[i].Files, scenario.File{At: s.Duration / 5 * time.Duration(n), To: to, Bytes: 70_001 << n, Hurry: (i+n)%3 > 0})
				}
			}
			return s
		}) {
			if i := slices.IndexFunc(r.Broken, func(f check.Finding) bool { return f.Name == "run" || f.Name == "file" }); i >= 0 {
				t.Errorf("%s %d: %+v", name, r.Scenario.Seed, r.Broken[i])
			}
			for _, f := range r.Files {
				if all++; f.Done {
					done++
				}
			}
		}
		t.Logf("%s: %g of %g files arrived", name, done, all)
		atLeast(t, name+": the share of files that arrived", done/all, 0.25)
	}
}

func TestAListenerTakesLittleOfALimitUnlessItSendsAFile(t *testing.T) {
	t.Parallel()
	s := simtest.Load(t, "../../../scenarios/files/shared-downlink.yaml")
	s.Parties[0].Limits, s.Parties[2].Files = limited("down", 1000), []scenario.File{{At: 17 * second, To: "nurse", Bytes: 60_000, Hurry: true}}
	call := simtest.StartWith(t, s, sim.Options{})
	verdict := call.Finish()
	picture := verdict.Streams[slices.IndexFunc(verdict.Streams, func(s check.Score) bool { return s.Stream == "doctor>nurse" })]
	atLeast(t, "the picture's kbit/s", float64(picture.Kbps), 600)
	atLeast(t, "the file's bytes", float64(verdict.Files[0].Bytes), 60_000)
	atMost(t, "the kbit/s received", busiest(call, s, "down"), 1050)
}
