package promises

import (
	"slices"
	"testing"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// With the floor as their only measure, reports found one such second in thirty.
func TestReportsFindManyOfTheSecondsThatWereOnlyBlurred(t *testing.T) {
	need.Time(t)
	t.Parallel()
	var blurred, found, reported int
	for seed := uint64(1); seed <= 40; seed++ {
		s := invent.Population{}.Call(seed)
		if len(s.Parties) != 2 {
			continue
		}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed, Features: feature.Live})
		verdict := call.Verdict()
		for _, stream := range verdict.Streams {
			for _, party := range s.Parties {
				for _, score := range scores(t, call, verdict, party.ID) {
					if stream.Stream == score.From+">"+party.ID {
						n := len(slices.DeleteFunc(slices.Clone(stream.Seconds.Mush), func(i int) bool { return slices.Contains(stream.Seconds.Frozen, i) }))
						blurred, found, reported = blurred+n, found+min(n, score.MushSeconds), reported+score.MushSeconds
					}
				}
			}
		}
	}
	t.Logf("%d seconds were blurred; reports have %d, and %d of those in the right streams", blurred, reported, found)
	if blurred == 0 || found < blurred/4 || reported > 2*blurred {
		t.Error("want a quarter found, and no more than twice as many reported")
	}
}

func TestAPictureThatIsSmallByChoiceIsNotReportedAsBlurred(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, limits := range map[string]scenario.Limits{"no limit": {}, "a sender's": limited("up", 500), "a receiver's": limited("down", 500)} {
		s := simtest.Load(t, "../../../scenarios/people/muted.yaml")
		s.Parties[0].Media, s.Parties[0].Limits, s.Duration, s.Events = scenario.Media{}, limits, 20*second, nil
		call := simtest.StartWith(t, s, sim.Options{Features: feature.Live})
		verdict := call.Finish()
		for _, party := range s.Parties {
			for _, score := range scores(t, call, verdict, party.ID) {
				if score.MushSeconds > 0 {
					t.Errorf("with %s, %s reports %+v", name, party.ID, score)
				}
			}
		}
	}
}
