package promises

import (
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// sentKbps is what a call's first party sent once that had settled, as its links counted it.
func sentKbps(call *simtest.Call, s *scenario.Scenario) (kbps float64) {
	const settled = 3 * second
	for _, n := range s.Parties[0].Networks {
		kbps += float64(call.Link(s.Parties[0].ID+"/"+n.Name+"/up", settled, s.Duration).OfferedBytes) / 125 / (s.Duration - settled).Seconds()
	}
	return kbps
}

func TestVoiceAndSilenceCostLittle(t *testing.T) {
	t.Parallel()
	for muted, most := range map[bool]float64{false: 75, true: 15} {
		s := simtest.Load(t, "../../../scenarios/people/voice-only.yaml")
		for i := range s.Parties {
			if s.Events = nil; muted {
				s.Parties[i].Media.Muted = scenario.Always()
			}
		}
		call := simtest.StartWith(t, s, sim.Options{})
		stream := call.Finish().Streams[0]
		t.Logf("muted %v: %.1f kbit/s, heard after %d ms", muted, sentKbps(call, s), stream.SpeakerDelayMs)
		atMost(t, fmt.Sprintf("the kbit/s, muted %v", muted), sentKbps(call, s), most)
		atMost(t, "the percentage of sound lost", stream.AudioLossPct, 0)
	}
}

func TestVoiceCostsLittleOnFieldLinksThroughAFailover(t *testing.T) {
	need.Time(t)
	var (
		mu                              sync.Mutex
		kbps, failovers                 []float64
		lost, dry, delay, streams, late float64
	)
	t.Run("call", func(t *testing.T) {
		for i := range *trackCalls {
			t.Run(fmt.Sprint(*trackSeed+i), func(t *testing.T) {
				t.Parallel()
				s := invent.Population{RelayFaults: true}.Call(*trackSeed + i)
				for i := range s.Parties {
					s.Parties[i].Media.VoiceOnly = scenario.Always()
				}
				call := simtest.StartWith(t, s, sim.Options{})
				verdict := call.Verdict()
				mu.Lock()
				defer mu.Unlock()
				kbps = append(kbps, sentKbps(call, s))
				for _, s := range verdict.Streams {
					lost, dry, delay, streams = lost+s.AudioLossPct, dry+s.SpeakerDryPct, delay+float64(s.SpeakerDelayMs), streams+1
				}
				for _, ms := range verdict.FailoverMs {
					failovers = append(failovers, float64(ms))
				}
				if slices.Contains(check.Names(verdict.Broken), "failover") {
					late++
				}
			})
		}
	})
	slices.Sort(kbps)
	slices.Sort(failovers)
	t.Logf("median %.0f kbit/s; sound lost %.2f%%, speaker dry %.2f%% at %.0f ms; failover median %.0f ms, p90 %.0f, late in %g calls",
		check.Percentile(kbps, 50), lost/streams, dry/streams, delay/streams, check.Percentile(failovers, 50), check.Percentile(failovers, 90), late)
	atMost(t, "the median kbit/s", check.Percentile(kbps, 50), 135)
}
