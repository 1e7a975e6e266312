package throng

import (
	"testing"

	"github.com/harborline/harborline/backend"
)

func TestTheJudgeFindsEachWrongWebhook(t *testing.T) {
	talking := Outcome{Stay: 1, Dialled: 900, Placed: 1000}
	done := Outcome{Stay: 1, Dialled: 900, Placed: 1000, Ended: 9000, Filed: 9500, Acked: 9600}
	at := func(kind string, ms int64) Heard { return Heard{Type: kind, Stay: 1, Dated: ms, Came: ms} }
	joined, left, stored := at(backend.PartyJoined, 990), at(backend.PartyLeft, 9510), at(backend.ReportStored, 9550)
	for name, c := range map[string]struct {
		outcome Outcome
		heard   []Heard
		want    Verdict
	}{
		"all is well":     {done, []Heard{stored, left, joined}, Verdict{}},
		"still talking":   {talking, []Heard{joined, left}, Verdict{FalseLeaves: 1}},
		"left too soon":   {done, []Heard{joined, at(backend.PartyLeft, 5000), stored}, Verdict{FalseLeaves: 1}},
		"nothing told":    {done, nil, Verdict{Missing: 2, ReportsLost: 1}},
		"stored twice":    {done, []Heard{joined, left, stored, stored}, Verdict{ReportsDoubled: 1}},
		"late":            {talking, []Heard{{Type: backend.PartyJoined, Stay: 1, Dated: 990, Came: 6000}}, Verdict{Late: 1}},
		"somebody else's": {talking, []Heard{joined, {Type: backend.PartyJoined, Stay: 2}}, Verdict{Strays: 1}},
	} {
		got := Judge([]Outcome{c.outcome}, c.heard)
		if got.Delay = (Spread{}); got != c.want {
			t.Errorf("%s: got %v, want %v", name, got, c.want)
		}
	}
}
