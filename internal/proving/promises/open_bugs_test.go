package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func wholeCall(t *testing.T, s *scenario.Scenario, seed uint64) *simtest.Call {
	call := simtest.StartWith(t, s, sim.Options{Seed: seed})
	call.Run(s.Duration)
	return call
}

// A leg that has once looked thin under severe loss is given little more than it carries, and so goes on looking thin.
func TestALossyUplinkOverTCPComesBackFromADip(t *testing.T) {
	s := relayed(t, 30*second, "{kbps: 3000, delay: 15ms, loss_pct: 12, udp: blocked}", "{kbps: 8000, delay: 15ms, udp: blocked}")
	s.Parties[0].Networks[0].Up.Trace = rows(scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}},
		scenario.Row{At: 8 * second, Conditions: scenario.Conditions{Kbps: 300}},
		scenario.Row{At: 9 * second, Conditions: scenario.Conditions{Kbps: 3000}},
		scenario.Row{At: 60 * second, Conditions: scenario.Conditions{Kbps: 3000}})
	rare.Bug(t, "T4b", 24, func(t *testing.T, seed uint64) rare.Reading {
		call := wholeCall(t, s, seed)
		seen := call.Played("tech", "clinic")
		if seen.Between(4*second, 8*second).Kbps() > 600 {
			return rare.AtLeast("kbit/s from 3 to 13 s after the dip", seen.Between(12*second, 22*second).Kbps(), 450)
		}
		return rare.Reading{} // it was thin before the dip
	})
}

// visitWith is a call whose relay dies at 10 s.
func visitWith(t *testing.T, tracks ...scenario.Track) *scenario.Scenario {
	s := simtest.Load(t, "../../../scenarios/tracks/visit.yaml")
	s.Duration, s.Events[0].At = 20*second, 10*second
	s.Parties[0].Tracks, s.Parties[1].Wants = tracks, nil
	return s
}

func TestACappedCallOverTCPFailsOverInTime(t *testing.T) {
	s := visitWith(t)
	nurse := &s.Parties[0]
	nurse.Limits = scenario.Limits{SendKbps: 300, ReceiveKbps: 300}
	nurse.Networks[0].Up.UDP, nurse.Networks[0].Down.UDP = "blocked", "blocked"
	rare.Bug(t, "T3w", 24, func(t *testing.T, seed uint64) rare.Reading {
		call := wholeCall(t, s, seed)
		return rare.AtMost("the slowest failover in ms", float64(slices.Max(call.Verdict().FailoverMs)), 1500)
	})
}

func TestLossOnItsOwnLinkSendsNoCallToAFartherRelay(t *testing.T) {
	s := withLateFeedback(simtest.Load(t, "../../../scenarios/calls/relay-fails.yaml"))
	s.Duration, s.Events = 20*second, nil
	s.Parties[0].Networks[0].Up.Trace = rows(scenario.Row{Conditions: scenario.Conditions{Kbps: 3500}},
		scenario.Row{At: 10 * second, Conditions: scenario.Conditions{Kbps: 3500, LossPct: 15}},
		scenario.Row{At: 60 * second, Conditions: scenario.Conditions{Kbps: 3500}})
	rare.Bug(t, "T3x", 24, func(t *testing.T, seed uint64) rare.Reading {
		call := wholeCall(t, s, seed)
		far := slices.DeleteFunc(call.Heard("nurse", "doctor").Frames, func(f simtest.Frame) bool { return f.Path != "relay:ohio" })
		return rare.AtMost("frames of sound that crossed the ocean", float64(len(far)), 50)
	})
}

func TestAListenerDoesNotSlowTheRecoveryFromAFailover(t *testing.T) {
	pair, s := visitWith(t), visitWith(t)
	listener := s.Parties[1]
	listener.ID, listener.Send = "recorder", false
	s.Parties, s.Core = append(s.Parties, listener), append(s.Core, scenario.Core{Between: [2]string{"nurse", "recorder"}, Blocked: true})
	regained := func(call *simtest.Call) float64 {
		seen := call.Played("nurse", "doctor")
		return seen.Between(10*second, 13*second).Kbps() / seen.Between(7*second, 10*second).Kbps()
	}
	rare.Bug(t, "T3y", 24, func(t *testing.T, seed uint64) rare.Reading {
		call := wholeCall(t, s, seed)
		return rare.AtLeast("the share of its bitrate that the picture has for 3 s", regained(call), 0.8*regained(wholeCall(t, pair, seed)))
	})
}

var slides = scenario.Track{Name: "screen", Content: event.Detail, Slides: scenario.Slides{Bytes: 20_000, Every: 2 * second}}

func screenResumes(s *scenario.Scenario) rare.Draw {
	return func(t *testing.T, seed uint64) rare.Reading {
		return rare.AtMost("the screen's longest gap in ms", float64(wholeCall(t, s, seed).Verdict().Tracks[0].LongestGapMs), 1500)
	}
}

func TestASlideThatMeetsAFailoverIsShownInTime(t *testing.T) {
	s := visitWith(t, slides, examCamera)
	s.Parties[0].Networks[0].Up.Kbps, s.Events[0].At = 600, 10*second-50*time.Millisecond
	rare.Bug(t, "T3z", 24, screenResumes(s))
}

func TestAScreenAmongSixTracksUnderACapResumesInTime(t *testing.T) {
	s := visitWith(t, slides, examCamera, scenario.Track{Name: "room", Content: event.Motion}, scenario.Track{Name: "stethoscope", Content: event.Music})
	s.Parties[0].Limits.SendKbps = 500
	rare.Bug(t, "T3z", 24, screenResumes(s))
}
