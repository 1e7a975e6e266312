package promises

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// Each of these is one cause of the late failovers in random calls. See journal/bugs/late-failovers.md.

// A sender that hears nothing copies its media to the standbys, where each receiver must get only its own layer.
func TestADeafSendersCopiesDoNotFloodAThinReceiver(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, "{name: lte, up: {kbps: 20000, delay: 25ms}, down: {delay: 25ms}}", fibre)
	s.Duration = 14 * second
	s.Parties[0].Networks[0].Down.Trace = dips(8000, 0, 7*second, s.Duration-second, s.Duration)
	thin := nearAndFar(t, "{name: dsl, up: {kbps: 1000, delay: 15ms}, down: {kbps: 900, delay: 15ms}}", fibre).Parties[0]
	thin.ID, s.Parties[1].Send = "patient", false
	s.Parties = append(s.Parties, thin)
	s.Core = append(s.Core, scenario.Core{Between: [2]string{"tech", "patient"}, Blocked: true})
	s.Events = []scenario.Event{{At: 8 * second, Do: scenario.Kill, Target: "near"}}
	for seed := range uint64(3) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		atMost(t, "the patient's longest gap, in seconds,", call.Played("tech", "patient").Between(7*second, 13*second).LongestGap().Seconds(), 1.2)
	}
}

// A real relay drops what has waited for it for long. The simulated one did not.
func TestARelayThatWakesDoesNotFloodTheCallsThatLeftIt(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := nearAndFar(t, "{name: dsl, up: {kbps: 1000, delay: 15ms}, down: {kbps: 1500, delay: 15ms}}", "{name: geo, up: {kbps: 8000, delay: 120ms}, down: {delay: 120ms}}")
	s.Duration = 11 * second
	s.Events = []scenario.Event{{At: 7 * second, Do: scenario.Pause, Target: "near"}, {At: 8200 * time.Millisecond, Do: scenario.Resume, Target: "near"}}
	call := simtest.StartWith(t, s, sim.Options{})
	call.Run(s.Duration)
	atMost(t, "the longest gap once it woke, in seconds,", call.Played("clinic", "tech").Between(8*second, 10*second).LongestGap().Seconds(), 0.2)
}

// In each of these the picture came back in time and then froze again, in nearly every draw: behind a queue
// that the move had built, or for a change of layer that an encoder of key frames only was slow to obey.
func TestAPictureThatHasResumedDoesNotFreezeAgain(t *testing.T) {
	need.Time(t)
	t.Parallel()
	atMost(t, "the number of calls that broke a promise, of 120,", frozenAgain(t, 0, 30), 40)
}

// Over a quarter still do, so a few draws can have more than a third.
func TestAPictureThatHasResumedDoesNotFreezeAgainInAFewDraws(t *testing.T) {
	rare.Bug(t, "T3", 10, func(t *testing.T, seed uint64) rare.Reading {
		return rare.AtMost("the number of calls that broke a promise, of 12,", frozenAgain(t, 3*(seed-1), 3), 4)
	})
}

// frozenAgain plays four calls under so many placebos each, and counts those that break a promise.
func frozenAgain(t *testing.T, first, draws uint64) float64 {
	var late atomic.Int32
	var calls sync.WaitGroup
	for _, seed := range []uint64{569, 681, 1427, 2077} {
		calls.Go(func() {
			for placebo := first; placebo < first+draws; placebo++ {
				t.Run(fmt.Sprint("seed ", seed, ", placebo ", placebo), func(t *testing.T) {
					if simtest.StartWith(t, invent.Chaos(seed), sim.Options{Seed: seed, Placebo: placebo}).Verdict().Err() != nil {
						late.Add(1)
					}
				})
			}
		})
	}
	calls.Wait()
	return float64(late.Load())
}

// The clinic sends only sound across a failover, and its feedback is late. Its uplink was then taken
// for twice what it is, and the picture that came back filled the queue.
func TestSoundAloneDoesNotInflateTheRateAfterAFailover(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const seed = 26201025
	for placebo := range uint64(24) {
		call := simtest.StartWith(t, invent.Fault(seed), sim.Options{Seed: seed, Placebo: placebo})
		call.Run(14 * second)
		if gap := call.Heard("clinic", "tech").Between(11*second, 14*second).LongestGap(); gap > 300*time.Millisecond {
			t.Fatalf("with placebo %d the sound stopped for %v", placebo, gap)
		}
	}
}

// Each sender's share of a downlink over TLS fell under the floor, and so none sent the picture that would have raised it.
func TestAGroupsPicturesKeepReachingAPartyOnTCP(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const wide = "region: eu, networks: [{name: n, up: {kbps: 2500, delay: 25ms, loss_pct: 1}, down: {kbps: 7500, delay: 25ms, loss_pct: 1}}]"
	for _, fault := range []string{scenario.Drain, scenario.Kill} {
		s := simtest.Load(t, `duration: 20s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: guest, region: eu, networks: [{name: n, up: {kbps: 1200, delay: 40ms, loss_pct: 2, udp: blocked}, down: {kbps: 2100, delay: 40ms, loss_pct: 5, udp: blocked}}]}
  - {id: p1, `+wide+`}
  - {id: p2, `+wide+`}
  - {id: p3, `+wide+`}
core: [{between: [p1, p2], blocked: true}, {between: [p1, p3], blocked: true}, {between: [p2, p3], blocked: true}]
events: [{at: 8s, do: `+fault+`, target: "relay-of:guest"}]
`)
		for seed := range uint64(8) {
			call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
			call.Run(s.Duration)
			for _, from := range s.Parties[1:] {
				atMost(t, "the longest gap, in seconds,", call.Played(from.ID, "guest").Between(8*second, s.Duration).LongestGap().Seconds(), 1.5)
			}
		}
	}
}

// The link has shown room for three pictures, and now has room for less.
func TestAGroupsSoundOutlastsTheFallOfADownlinkOverTCP(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := simtest.Load(t, `duration: 25s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: guest, region: eu, networks: [{name: n, up: {kbps: 1200, delay: 40ms, udp: blocked}, down: {delay: 40ms, udp: blocked}}]}
  - {id: p1, region: eu, networks: [`+fibre+`]}
  - {id: p2, region: eu, networks: [`+fibre+`]}
  - {id: p3, region: eu, networks: [`+fibre+`]}
`)
	s.Parties[0].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: 5000}}, {At: 8 * second, Conditions: scenario.Conditions{Kbps: 700, LossPct: 3}}, {At: time.Hour},
	}}
	const seeds, seconds = 6, 12
	heard := 0
	for seed := range uint64(seeds) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(s.Duration)
		for _, from := range s.Parties[1:] {
			heard += len(call.Heard(from.ID, "guest").Between(12*second, (12+seconds)*second).Frames)
		}
	}
	atLeast(t, "frames of sound a second", float64(heard)/(3*seeds*seconds), 47.5)
}
