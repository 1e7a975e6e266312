package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// These are the calls of TestACallOverASatelliteFailsOverWithLateFeedback and TestASenderThatHearsNothingStillFailsOver,
// with nothing changed but chance. Any change to the sender draws anew in the same way.

func TestACallOverASatelliteFailsOverWhateverChanceDoes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for placebo := range uint64(10) {
		for seed := range uint64(6) {
			s := withLateFeedback(unvouched(t, "{name: geo, up: {kbps: 1500, loss_pct: 1, delay: 280ms}, down: {kbps: 6000, loss_pct: 1, delay: 265ms}}"))
			s.Relays = append(s.Relays, scenario.Relay{ID: "next", Region: "eu", Capacity: 10})
			s.Events = []scenario.Event{{At: 14 * second, Do: scenario.Kill, Target: "relay-of:tech"}}
			if err := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Placebo: placebo}).Verdict().Err(); err != nil {
				t.Errorf("seed %d, placebo %d: %v", seed+1, placebo, err)
			}
		}
	}
}

func TestASenderThatHearsNothingFailsOverWhateverChanceDoes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for placebo := range uint64(20) {
		for _, keyFramesOnly := range []bool{false, true} {
			s := nearAndFar(t, "{name: lte, up: {kbps: 4000, delay: 25ms}, down: {delay: 25ms}}", fibre)
			s.Parties[0].Networks[0].Down.Trace = dips(8000, 0, 8*second, 16*second, s.Duration)
			s.Parties[0].Encoder.KeyFramesOnly = keyFramesOnly
			call := simtest.StartWith(t, s, sim.Options{Placebo: placebo})
			call.Run(9 * second)
			call.Kill("near")
			if err := call.Verdict().Err(); err != nil {
				t.Errorf("key frames only %v, placebo %d: %v", keyFramesOnly, placebo, err)
			}
		}
	}
}
