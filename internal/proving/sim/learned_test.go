package sim

import (
	"reflect"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/endpoint/send"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// oneWay is a call of 10 s in which only the clinic sends.
func oneWay(t *testing.T, link string, encoder scenario.Encoder) *scenario.Scenario {
	s := thin(t, link)
	s.Duration, s.Parties[0].Encoder, s.Parties[1].Send = 10*time.Second, encoder, false
	return s
}

// scoreWith returns how the clinic's picture fares.
func scoreWith(t *testing.T, s *scenario.Scenario, jitter time.Duration, net *hindsight.Net) check.Score {
	run, err := Run(s, Options{Seed: 1, Jitter: jitter, Controller: send.Controller{Net: net}})
	if err != nil {
		t.Fatal(err)
	}
	v, err := check.Run(s, run)
	if err != nil || v.Err() != nil {
		t.Fatal(err, v)
	}
	return v.Streams[0]
}

var (
	// idleNet corrects nothing, but brings all else that comes with a net.
	idleNet      = new(hindsight.Net)
	plainEncoder = scenario.Encoder{Lag: 67 * time.Millisecond, KeyFramesOnly: true}
)

// correcting returns a net that corrects every frame of one kind of encoder by so much.
func correcting(e hindsight.Encoder, by float32) *hindsight.Net {
	n := new(hindsight.Net)
	n.B3[e] = by
	return n
}

func TestANetHasASayOnlyWhereItWasTaught(t *testing.T) {
	for name, c := range map[string]struct {
		link    string
		encoder scenario.Encoder
		output  hindsight.Encoder
		says    bool
	}{
		"a clean link":               {"kbps: 2000", scenario.Encoder{}, hindsight.Steerable, true},
		"TCP":                        {"kbps: 2000, udp: blocked", scenario.Encoder{}, hindsight.Steerable, false},
		"a plain encoder":            {"kbps: 2000", plainEncoder, hindsight.Plain, true},
		"the other encoders' output": {"kbps: 2000", scenario.Encoder{KeyFramesOnly: true}, hindsight.Steerable, false},
	} {
		s := oneWay(t, c.link, c.encoder)
		without, with := scoreWith(t, s, 0, idleNet), scoreWith(t, s, 0, correcting(c.output, -0.5))
		if c.says && with.Kbps > without.Kbps*3/4 || !c.says && !reflect.DeepEqual(with, without) {
			t.Errorf("%s: %d kbit/s with a net that asks for far less, and %d without", name, with.Kbps, without.Kbps)
		}
	}
}

func TestTheBuiltInNetKeepsACleanLinksPicture(t *testing.T) {
	for _, encoder := range []scenario.Encoder{{}, plainEncoder} {
		if s := scoreWith(t, oneWay(t, "kbps: 5000", encoder), 0, hindsight.Taught()); s.BadPct > 0 || s.Kbps < 2000 {
			t.Errorf("%+v: %v%% bad seconds, at %d kbit/s", encoder, s.BadPct, s.Kbps)
		}
	}
}

// The plan refuses a frame that is far too large. Only a key frame then brings the encoder down, and the net would ask for more to make up for that.
func TestANetCannotOrderWhatAPlainEncodersLinkWillNotTake(t *testing.T) {
	s := oneWay(t, "kbps: 1000", plainEncoder)
	if idle, bold := scoreWith(t, s, 0, idleNet), scoreWith(t, s, 0, correcting(hindsight.Plain, 1.5)); bold.Kbps < idle.Kbps*9/10 {
		t.Errorf("%d kbit/s with a net that asks for far more, and %d without", bold.Kbps, idle.Kbps)
	}
}

// takingTurns is a link whose rate changes between two for so long each.
func takingTurns(kbps [2]float64, lasts [2]time.Duration) *scenario.Trace {
	return &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: kbps[0]}}, {At: lasts[0], Conditions: scenario.Conditions{Kbps: kbps[1]}}, {At: lasts[0] + lasts[1]},
	}}
}

func TestShortDipsCostAPlainEncoderNoKeyFrames(t *testing.T) {
	s := oneWay(t, "kbps: 2500", plainEncoder)
	s.Duration, s.Parties[0].Networks[0].Up.Trace = 20*time.Second, takingTurns([2]float64{2500, 1000}, [2]time.Duration{900 * time.Millisecond, 100 * time.Millisecond})
	if got := scoreWith(t, s, UsualJitter, idleNet); got.HarmonicFPS < 29 {
		t.Errorf("%.1f frames a second, at %d kbit/s", got.HarmonicFPS, got.Kbps)
	}
}

// News of many packets then comes at once. They did not therefore reach the far downlink at once.
func TestATrickleOnTheWayBackIsNotTakenForAQueueOnTheWayOut(t *testing.T) {
	s := oneWay(t, "kbps: 20000", scenario.Encoder{})
	far := &s.Parties[1].Networks[0]
	s.Duration, far.Down.Kbps, far.Up.Trace = 20*time.Second, 1500, takingTurns([2]float64{2000, 1.5}, [2]time.Duration{3 * time.Second, 2 * time.Second})
	if got := scoreWith(t, s, 0, idleNet); got.HarmonicFPS < 29.4 {
		t.Errorf("%.1f frames a second, at %d kbit/s", got.HarmonicFPS, got.Kbps)
	}
}

// Such an encoder cannot make a frame small in time, and each sharp one takes the fallen link 0.2 s.
func TestAPlainEncoderSkipsAtTheFirstSignOfAFall(t *testing.T) {
	need.Time(t)
	const calls = 8
	lost := 0.0
	for seed := range uint64(calls) {
		s := thin(t, "kbps: 3000")
		s.Duration, s.Parties[0].Encoder, s.Parties[1].Encoder = 9*time.Second, plainEncoder, plainEncoder
		cell := &s.Parties[0].Networks[0]
		cell.Up.Trace = takingTurns([2]float64{3000, 400}, [2]time.Duration{6 * time.Second, time.Minute})
		cell.Down.Trace = cell.Up.Trace
		run, err := Run(s, Options{Seed: seed + 1, Controller: send.Controller{Net: idleNet}})
		if err != nil {
			t.Fatal(err)
		}
		v, err := check.Run(s, run)
		if err != nil {
			t.Fatal(err)
		}
		lost += (v.Streams[0].AudioLossPct + v.Streams[1].AudioLossPct) / (2 * calls)
	}
	if lost > 9 {
		t.Errorf("%.1f%% of the sound was lost", lost)
	}
}
