package promises

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// A leg that has once looked thin under severe loss is given little more than it carries, which must not keep it so.
func TestALossyUplinkOverTCPComesBackFromADip(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s := relayed(t, 30*second, "{kbps: 3000, delay: 15ms, loss_pct: 12, udp: blocked}", "{kbps: 8000, delay: 15ms, udp: blocked}")
	s.Parties[0].Networks[0].Up.Trace = rows(scenario.Row{Conditions: scenario.Conditions{Kbps: 3000}},
		scenario.Row{At: 8 * second, Conditions: scenario.Conditions{Kbps: 300}},
		scenario.Row{At: 9 * second, Conditions: scenario.Conditions{Kbps: 3000}},
		scenario.Row{At: 60 * second, Conditions: scenario.Conditions{Kbps: 3000}})
	for seed := uint64(1); seed <= 24; seed++ {
		seen := wholeCall(t, s, seed).Played("tech", "clinic")
		if seen.Between(4*second, 8*second).Kbps() > 600 {
			atLeast(t, "kbit/s from 3 to 13 s after the dip", seen.Between(12*second, 22*second).Kbps(), 450)
		}
	}
}
