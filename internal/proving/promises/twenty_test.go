package promises

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

func TestTwentyCallsBehindOneLossyLinkHaveNoLongGap(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for _, queueBytes := range []int{75_000, 375_000, 3_000_000} {
		t.Run(fmt.Sprint(queueBytes), func(t *testing.T) {
			t.Parallel()
			s := simtest.Load(t, "../../../scenarios/shared-link/twenty-calls.yaml")
			site := &s.Parties[0].Networks[0] // the first describes a shared link
			site.Up.QueueBytes, site.Down.QueueBytes = queueBytes, queueBytes
			longest := 0
			for _, stream := range simtest.StartWith(t, s, sim.Options{}).Finish().Streams {
				longest = max(longest, stream.LongestGapMs)
			}
			atMost(t, "the longest gap in ms", float64(longest), 1500)
		})
	}
}
