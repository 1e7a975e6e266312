package load

import (
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/throng"
)

func TestAReportThatWasNeverStoredCountsAsLate(t *testing.T) {
	var out strings.Builder
	j := &judge{w: &out, scenario: new(scenario.Scenario)}
	j.phases(Stays{Outcomes: []throng.Outcome{{Filed: 1000, Acked: 1200}, {Filed: 1000}, {Filed: 1000}, {Filed: 1000}, {}}})
	if printed := out.String(); !strings.Contains(printed, "3 that never were) | 4 |") || !strings.Contains(printed, "| 75.00% |") {
		t.Errorf("of four reports one was stored, and it printed\n%s", printed)
	}
}
