package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// withNurse adds a fourth party to a group, on the given networks.
func withNurse(group, networks string) string {
	return group + "  - {id: nurse, region: eu, networks: [" + networks + "]}\n"
}

func TestAGroupKeepsToAPolicerThatSparesItsThinnestLayer(t *testing.T) {
	need.Time(t)
	for seed := range uint64(3) {
		s := simtest.Load(t, withNurse(groupOf("{name: dsl, up: {kbps: 6000, delay: 20ms, policer: {kbps: 1300, burst_bytes: 15000}}, down: {delay: 20ms}}"),
			"{name: lte, up: {kbps: 2000, delay: 20ms}, down: {kbps: 1100, delay: 20ms}}"))
		s.Duration = 25 * time.Second
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Finish()
		if seen := call.Played("patient", "doctor").Between(4*time.Second, s.Duration); seen.LongestGap() > time.Second || seen.PerSecond() < 24 {
			t.Errorf("seed %d: %.0f frames a second, with a gap of %v", seed+1, seen.PerSecond(), seen.LongestGap())
		}
	}
}

func TestAGroupDrainsTheQueueThatItsSetUpBuilt(t *testing.T) {
	need.Time(t)
	for seed := range uint64(3) {
		s := simtest.Load(t, withNurse(groupOf("{name: dsl, up: {kbps: 450, cross_kbps: 90, delay: 35ms, queue_bytes: 140000}, down: {kbps: 1600, delay: 35ms}}"),
			"{name: lte, up: {kbps: 3000, delay: 40ms}, down: {delay: 40ms}}"))
		s.Parties[2].Clock = &scenario.Clock{Offset: time.Minute}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Finish()
		if gap := call.Played("patient", "nurse").Between(4*time.Second, s.Duration).LongestGap(); gap > 700*time.Millisecond {
			t.Errorf("seed %d: the picture froze for %v", seed+1, gap)
		}
	}
}

func TestASenderKeepsItsNetworkWhenTheQueueIsAReceivers(t *testing.T) {
	rare.Bug(t, "T3f", 24, func(t *testing.T, draw uint64) rare.Reading {
		return rare.AtMost("the number of moves in three calls", needlessMoves(t, 3*draw-2, 3), 3)
	})
}

// So many draws miss that limit that their count could hardly show a rise.
func TestASenderSeldomLeavesItsNetworkWhenTheQueueIsAReceivers(t *testing.T) {
	need.Time(t)
	t.Parallel()
	atMost(t, "the mean number of moves in a call", needlessMoves(t, 1, 48)/48, 2.5) // it is about 1.4, with an error of 0.35
}

// needlessMoves counts those of a nurse with two good networks, in so many calls.
func needlessMoves(t *testing.T, seed, calls uint64) (moves float64) {
	s := simtest.Load(t, withNurse(groupOf("{name: dsl, up: {kbps: 600, delay: 15ms}, down: {kbps: 1000, cross_kbps: 170, delay: 15ms, queue_bytes: 150000}}"),
		"{name: lte, up: {kbps: 2700, delay: 40ms}, down: {delay: 40ms}}, {name: wifi, up: {kbps: 2500, delay: 15ms}, down: {delay: 15ms}}"))
	for i := range calls {
		t.Run("call", func(t *testing.T) { // which frees its records as it ends
			call := simtest.StartWith(t, s, sim.Options{Seed: seed + i})
			call.Finish()
			for at, path := range record.All[record.Path](call.Records()["nurse"]) {
				if t := sim.SinceStart(at); path.State == "active" && t > 2*time.Second && t < s.Duration {
					moves++
				}
			}
		})
	}
	return moves
}

func TestAGroupIsSharpSoonAfterADownlinkRecovers(t *testing.T) {
	s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 4000, delay: 25ms}, down: {delay: 25ms}}"))
	high, low := scenario.Conditions{Kbps: 8000}, scenario.Conditions{Kbps: 700}
	s.Parties[2].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
		{Conditions: high}, {At: 4 * time.Second, Conditions: low}, {At: 10 * time.Second, Conditions: high}, {At: time.Minute, Conditions: high},
	}}
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	if got := call.Played("doctor", "patient").Between(12*time.Second, 13*time.Second).Kbps(); got < 1000 {
		t.Errorf("two seconds after, the patient saw %.0f kbit/s", got)
	}
}

func TestAReceiverWithNoRoomForVideoDoesNotBlurAnEncoderOfOneLayer(t *testing.T) {
	s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: {kbps: 380, delay: 20ms}}"))
	s.Parties[0].Encoder.KeyFramesOnly = true
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	if got := settledKbps(call, "doctor", "surgeon"); got < 1000 {
		t.Errorf("the surgeon saw %.0f kbit/s of the doctor", got)
	}
	if got := call.Heard("doctor", "patient").Between(5*time.Second, s.Duration).PerSecond(); got < 47 {
		t.Errorf("the patient heard %.0f audio frames a second", got)
	}
}
