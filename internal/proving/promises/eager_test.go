package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestEagerPartiesCutThePicturesDelayOnAGoodLink(t *testing.T) {
	need.Time(t)
	t.Parallel()
	delay := func(eager bool) float64 {
		s := simtest.OneWay(t, 30*second, "{kbps: 4000, delay: 25ms}")
		s.Parties[0].Encoder.KeyFramesOnly = true
		verdict := simtest.StartWith(t, s, sim.Options{Eager: eager}).Finish()
		atMost(t, "the percentage of bad seconds", verdict.AvoidablePct, 0)
		return float64(verdict.WorstScore().DelayP50Ms)
	}
	atMost(t, "the eager median delay, in ms,", delay(true), delay(false)-25)
}
