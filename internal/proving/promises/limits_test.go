package promises

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// busiest returns the most kbit/s that a call's first party sent or received in any 10 s, as its links counted them.
func busiest(call *simtest.Call, s *scenario.Scenario, way string) (most float64) {
	p := &s.Parties[0]
	for from := 2 * second; from+10*second < s.Duration; from += second {
		var bytes int64
		for _, n := range p.Networks {
			bytes += call.Link(p.ID+"/"+n.Name+"/"+way, from, from+10*second).OfferedBytes
		}
		most = max(most, float64(bytes)/1250)
	}
	return most
}

func limited(way string, kbps int) scenario.Limits {
	if way == "up" {
		return scenario.Limits{SendKbps: kbps}
	}
	return scenario.Limits{ReceiveKbps: kbps}
}

func TestALimitIsKeptThroughAFailoverAndTheCallGoesOn(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, way := range []string{"up", "down"} {
		for _, kbps := range []int{100, 300, 1000} {
			s := simtest.Load(t, "../../../scenarios/people/muted.yaml")
			s.Parties[0].Media, s.Parties[0].Limits = scenario.Media{}, limited(way, kbps)
			call := simtest.StartWith(t, s, sim.Options{})
			stream := call.Verdict().Streams[slices.Index([]string{"up", "down"}, way)]
			name, used := fmt.Sprintf("with %d kbit/s %s, ", kbps, way), busiest(call, s, way)/float64(kbps)
			t.Logf("%s%.3f of it is used: %d kbit/s, frozen %g%%, sound lost %g%%", name, used, stream.Kbps, stream.FrozenTimePct, stream.AudioLossPct)
			atMost(t, name+"the share that was used", used, 1.05)
			atMost(t, name+"the percentage of sound lost", stream.AudioLossPct, 6)
			if kbps >= 300 {
				atLeast(t, name+"the picture's kbit/s", float64(stream.Kbps), 0.8*float64(kbps)-120)
				atMost(t, name+"the percentage of the time frozen", stream.FrozenTimePct, 6)
			}
		}
	}
}

func TestALimitIsKeptOnAnyLink(t *testing.T) {
	need.Time(t)
	for _, way := range []string{"up", "down"} {
		var (
			mu           sync.Mutex
			used, frozen []float64
		)
		t.Run(way, func(t *testing.T) {
			for i := range *trackCalls {
				t.Run(fmt.Sprint(*trackSeed+i), func(t *testing.T) {
					t.Parallel()
					s := invent.Population{}.Call(*trackSeed + i)
					kbps := 500 * (len(s.Parties) - 1)
					s.Parties[0].Limits = limited(way, kbps)
					call := simtest.StartWith(t, s, sim.Options{})
					stream := call.Verdict().Streams[slices.Index([]string{"up", "down"}, way)*(len(s.Parties)-1)]
					mu.Lock()
					defer mu.Unlock()
					used, frozen = append(used, busiest(call, s, way)/float64(kbps)), append(frozen, stream.FrozenTimePct)
					atMost(t, "the share of the limit that was used", used[len(used)-1], 1.05)
				})
			}
		})
		slices.Sort(used)
		sum := 0.0
		for _, pct := range frozen {
			sum += pct
		}
		t.Logf("%s: the busiest 10 s use a median %.3f of the limit, and at most %.3f; frozen %.2f%%", way, check.Percentile(used, 50), check.Percentile(used, 100), sum/float64(len(frozen)))
	}
}

func TestALimitIsKeptWhereUDPIsBlocked(t *testing.T) {
	need.Time(t)
	for seed, calls := uint64(20001), 0; calls < 6 && !t.Failed(); seed++ {
		for _, way := range []string{"up", "down"} {
			s := invent.Population{}.Call(seed)
			if !strings.Contains(s.Name, "noudp") {
				continue
			}
			calls++
			kbps := 500 * (len(s.Parties) - 1)
			s.Parties[0].Limits = limited(way, kbps)
			call := simtest.StartWith(t, s, sim.Options{})
			call.Verdict()
			atMost(t, fmt.Sprintf("in call %d, the share of the limit that was used %s", seed, way), busiest(call, s, way)/float64(kbps), 1.05)
		}
	}
}

// The first call opens its lanes at both ends at once. In the second, an outage's queue empties into a handover to TCP.
func TestTheLeastLimitIsKeptWhereUDPIsBlocked(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{40220, 40124} {
		s := invent.Population{}.Call(seed)
		s.Parties[0].Limits = limited("down", 100)
		call := simtest.StartWith(t, s, sim.Options{})
		call.Verdict()
		atMost(t, fmt.Sprintf("in call %d, the kbit/s received", seed), busiest(call, s, "down"), 105)
	}
}
