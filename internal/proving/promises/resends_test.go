package promises

import (
	"flag"
	"fmt"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

var (
	resendSeed  = flag.Uint64("resends.seed", 20001, "the first seed to search for calls without UDP")
	resendCalls = flag.Int("resends.calls", 4, "how many of those to play")
)

func TestALimitIsKeptWhereTheSystemCountsOnlyResends(t *testing.T) { limitOverUncountedTCP(t, true) }

func TestALimitIsKeptWhereResendsAreUnseenAsInAPage(t *testing.T) { limitOverUncountedTCP(t, false) }

func limitOverUncountedTCP(t *testing.T, resendsSeen bool) {
	need.Time(t)
	for seed, calls := *resendSeed, 0; calls < *resendCalls; seed++ {
		s := invent.Population{}.Call(seed)
		if !strings.Contains(s.Name, "noudp") {
			continue
		}
		calls++
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			const kbps = 1500
			s.Parties[0].Limits = limited("up", kbps)
			call := simtest.StartWith(t, s, sim.Options{UncountedTCP: true})
			if resendsSeen {
				call.CountOnlyResends()
			}
			call.Verdict()
			used := busiest(call, s, "up") / kbps
			t.Logf("call %d used %.3f", seed, used)
			atMost(t, "the share of the limit that was used", used, 1.05)
		})
	}
}

// With more loss than these, TCP carries too little to pass any limit.
func TestALimitIsKeptThroughSevereLossThatAPageCannotSee(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	const kbps = 200
	for _, loss := range []float64{30, 40, 50} {
		s := simtest.Load(t, "../../../scenarios/people/muted.yaml")
		s.Parties[0].Media, s.Parties[0].Limits = scenario.Media{}, limited("up", kbps)
		n := &s.Parties[0].Networks[0]
		n.Up.UDP, n.Down.UDP, n.Up.LossPct = "blocked", "blocked", loss
		call := simtest.StartWith(t, s, sim.Options{UncountedTCP: true})
		call.Verdict()
		atMost(t, fmt.Sprintf("with %g%% loss, the share of the limit that was used", loss), busiest(call, s, "up")/kbps, 1.05)
	}
}
