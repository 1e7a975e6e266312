package invent

import (
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// Cliff is a direct call whose link falls from 3,000 to 500 kbit/s with 30% loss, at a random moment and for about 30 s.
// That is the floor's promise. Three calls in four are two-way, and both directions then fall at once.
func Cliff(seed uint64) *scenario.Scenario {
	s, d := begin("cliff", seed, 36*time.Second)
	severe := scenario.Conditions{Kbps: 500, LossPct: 30}
	link := scenario.Clean()
	link.Delay, link.Trace = 25*ms, &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: 3000}}, {At: d.between(5*time.Second, 6*time.Second), Conditions: severe}, {At: time.Hour, Conditions: severe},
	}}
	s.Parties = []scenario.Party{party("tech", link, link), party("clinic", scenario.Clean(), scenario.Clean())}
	if seed%4 == 0 {
		s.Parties[0].Networks[0].Down, s.Parties[1].Send = steady(100000, 25*ms), false
	}
	s.Core = []scenario.Core{{Between: [2]string{"tech", "clinic"}, Link: scenario.Clean()}}
	return s
}
