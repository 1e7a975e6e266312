package promises

import (
	"flag"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
	"github.com/harborline/harborline/internal/proving/sweep"
)

var (
	trackCalls = flag.Uint64("track-calls", 12, "how many calls each test of tracks judges")
	trackSeed  = flag.Uint64("track-seed", 1, "the first of their seeds")
)

var (
	examCamera  = scenario.Track{Name: "exam", Content: event.Motion, During: scenario.Windows{{second + second/60, 60 * second}}}
	slideShow   = scenario.Track{Name: "screen", Content: event.Detail, Slides: scenario.Slides{Bytes: 100_000, Every: 5 * second}}
	stethoscope = scenario.Track{Name: "stethoscope", Content: event.Music}
)

func judgeEach(t *testing.T, call func(seed uint64) *scenario.Scenario) []sweep.Result {
	return slices.Collect(sweep.Run(t.Context(), func(yield func(sweep.Job) bool) {
		for i := uint64(0); i < *trackCalls && yield(sweep.Job{Scenario: call(*trackSeed + i)}); i++ {
		}
	}, runtime.GOMAXPROCS(0)))
}

func TestTheCameraFreezesNoMoreBesideAnotherTrack(t *testing.T) {
	need.Time(t)
	frozen := func(tracks ...scenario.Track) float64 {
		var frozen, soundLost, kbps, besideKbps, bad, seconds, streams float64
		for _, r := range judgeEach(t, func(seed uint64) *scenario.Scenario {
			s := invent.Population{}.Call(seed)
			s.Parties[0].Tracks = tracks
			return s
		}) {
			for _, s := range r.Streams[:len(r.Scenario.Parties)-1] {
				frozen, soundLost, kbps, streams = frozen+s.FrozenTimePct, soundLost+s.AudioLossPct, kbps+float64(s.Kbps), streams+1
			}
			for _, s := range r.Tracks {
				besideKbps, bad, seconds = besideKbps+float64(s.Kbps), bad+float64(s.BadSeconds), seconds+float64(s.Seconds)
			}
		}
		t.Logf("beside %.6v: frozen %.2f%%, sound lost %.2f%%, %.0f kbit/s; the other has %.0f kbit/s and %.1f%% bad seconds",
			tracks, frozen/streams, soundLost/streams, kbps/streams, besideKbps/streams, 100*bad/max(seconds, 1))
		return frozen / streams
	}
	// Over hundreds of calls it is under half a point. With a plan for each camera it was 6, and with slides queued whole 17.
	alone := frozen()
	for _, track := range []scenario.Track{examCamera, slideShow} {
		atMost(t, "the points of time frozen that are added by "+track.Name, frozen(track)-alone, 3)
	}
	if *trackCalls > 50 { // only for its figure, since sound goes before any picture
		frozen(stethoscope)
	}
}

func TestEveryTrackIsAccountedForWhateverHappens(t *testing.T) {
	need.Time(t)
	for name, call := range map[string]func(uint64) *scenario.Scenario{"faults": invent.Fault, "chaos": invent.Chaos} {
		played, misreported := 0, 0
		for _, r := range judgeEach(t, func(seed uint64) *scenario.Scenario { return invent.AddTracks(call(seed)) }) {
			ofTrack := func(f check.Finding) bool { return f.Name == "run" || strings.Contains(f.What, ":track") }
			if i := slices.IndexFunc(r.Broken, ofTrack); i >= 0 {
				t.Errorf("%s %d: %+v", name, r.Scenario.Seed, r.Broken[i])
			}
			if i := slices.IndexFunc(r.Misreported, ofTrack); i >= 0 {
				misreported++
				t.Logf("%s %d: %+v", name, r.Scenario.Seed, r.Misreported[i])
			}
			for _, s := range r.Tracks {
				played += s.Seconds - s.BadSeconds
			}
		}
		atMost(t, name+": the share of calls in which a track's score is off by over a second", float64(misreported)/float64(*trackCalls), 0.2)
		atLeast(t, name+": the good seconds of tracks in each call", float64(played)/float64(*trackCalls), 2)
	}
}

func TestEveryTrackResumesWhenItsRelayDies(t *testing.T) {
	t.Parallel()
	verdict := simtest.Start(t, "../../../scenarios/tracks/visit.yaml").Finish()
	if len(verdict.Tracks) != 3 || len(verdict.FailoverMs) == 0 || len(verdict.Misreported) > 0 {
		t.Fatalf("tracks %v, failovers %v, misreported %v", verdict.Tracks, verdict.FailoverMs, verdict.Misreported)
	}
	for _, s := range verdict.Tracks {
		atLeast(t, s.Track+"'s seconds", float64(s.Seconds), 15)
		atMost(t, s.Track+"'s bad seconds", float64(s.BadSeconds), 3)
		if s.Track != "screen" { // which also waits for each slide
			atMost(t, s.Track+"'s longest gap", float64(s.LongestGapMs), 1500)
		}
	}
}

// beside returns the scores of a camera and one more track, on a steady link.
func beside(t *testing.T, kbps int, track scenario.Track, wants ...scenario.Want) (check.Score, check.TrackScore) {
	t.Helper()
	s := simtest.OneWay(t, 20*second, fmt.Sprintf("{kbps: %d, delay: 25ms}", kbps))
	s.Parties[0].Tracks, s.Parties[1].Wants = []scenario.Track{track}, wants
	verdict := simtest.StartWith(t, s, sim.Options{}).Finish()
	if len(verdict.Misreported) > 0 {
		t.Error(verdict.Misreported)
	}
	t.Logf("on %d kbit/s the camera has %d, beside %+v", kbps, verdict.Streams[0].Kbps, verdict.Tracks[0])
	atMost(t, "the percentage of the time that the camera froze", verdict.Streams[0].FrozenTimePct, 3)
	return verdict.Streams[0], verdict.Tracks[0]
}

func TestPicturesShareALinkByPriority(t *testing.T) {
	t.Parallel()
	for priority, want := range map[int]float64{-1: 0.5, 0: 1, 1: 2} {
		camera, exam := beside(t, 2000, scenario.Track{Name: "exam", Content: event.Motion, Priority: priority})
		ratio := float64(exam.Kbps) / float64(camera.Kbps) / want
		atMost(t, fmt.Sprint("how many times off its share a picture is with priority ", priority), max(ratio, 1/ratio), 1.25)
		atLeast(t, "the kbit/s of both", float64(camera.Kbps+exam.Kbps), 1100)
	}
}

func TestTheCameraGetsWhatAnotherPictureDoesNotNeed(t *testing.T) {
	t.Parallel()
	camera, exam := beside(t, 2000, examCamera, scenario.Want{From: "sender", Track: "exam", Kbps: 200})
	atMost(t, "the kbit/s of a picture of which 200 are wanted", float64(exam.Kbps), 220)
	atLeast(t, "the camera's beside it", float64(camera.Kbps), 1000)

	camera, screen := beside(t, 2000, slideShow)
	atMost(t, "the screen's bad seconds", float64(screen.BadSeconds), 0)
	atLeast(t, "the camera's kbit/s beside slides", float64(camera.Kbps), 1000)

	camera, _ = beside(t, 2000, examCamera, scenario.Want{From: "sender", Track: "exam", During: scenario.Windows{}})
	atLeast(t, "the camera's kbit/s beside a picture that nobody wants", float64(camera.Kbps), 1200)
}

func TestASecondCameraPausesOnAThinLinkAndIsScoredAsFrozen(t *testing.T) {
	t.Parallel()
	camera, exam := beside(t, 320, examCamera)
	atLeast(t, "the first camera's kbit/s", float64(camera.Kbps), 135)
	atLeast(t, "the second's bad seconds", float64(exam.BadSeconds), 15)
}

// A group's pictures are held back for a while after a failover, which must not starve all but the first.
func TestAGroupsOtherPicturesResumeWithItsCameras(t *testing.T) {
	need.Time(t)
	var late, all [2]float64 // of the other pictures, and of cameras and microphones
	for _, r := range judgeEach(t, func(seed uint64) *scenario.Scenario {
		s := simtest.Load(t, "../../../scenarios/tracks/visit.yaml")
		s.Seed, s.Duration, s.Events[0].At = seed, 12*second, 7*second
		nurse, expert := &s.Parties[0], s.Parties[1]
		still := scenario.Track{Name: "screen", Content: event.Detail, Slides: scenario.Slides{Bytes: 2000, Every: 60 * second}}
		nurse.Tracks, s.Parties[1].Wants, expert.Wants, expert.ID = []scenario.Track{examCamera, still}, nil, nil, "expert"
		nurse.Networks[0].Up.Kbps, nurse.Networks[0].Up.LossPct = 1500, 3
		s.Parties, s.Core = append(s.Parties, expert), append(s.Core, scenario.Core{Between: [2]string{"nurse", "expert"}, Blocked: true})
		return s
	}) {
		gaps := [2][]int{1: r.FailoverMs}
		for _, s := range r.Tracks {
			gaps[0] = append(gaps[0], s.LongestGapMs)
		}
		for i, of := range gaps {
			all[i] += float64(len(of))
			late[i] += float64(len(slices.DeleteFunc(of, func(ms int) bool { return ms <= 1500 })))
		}
	}
	t.Logf("%v of %v stopped for over 1.5 s", late, all)
	atMost(t, "the share of the other pictures that stopped for over 1.5 s", late[0]/all[0], 0.25)
}
