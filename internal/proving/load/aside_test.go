package load

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// judged has twenty generators play one call each, which a cut at 50 s hits. The first few are behind at lagAt, and their calls are late.
func judged(t *testing.T, lagging int, lagAt time.Duration) (j *judge, printed string) {
	s, err := scenario.Parse("cut.yaml", []byte(strings.Replace(twoRelays, "5s", "100s", 1)+`events: [{at: 50s, do: cut, target: eu-0}]`))
	if err != nil {
		t.Fatal(err)
	}
	var records record.Memory
	var out strings.Builder
	j = &judge{w: &out, scenario: s}
	for i := range 20 {
		by, hit := fmt.Sprint("all-", i), record.Hit{AtMs: 50_000, FailoverMs: 800}
		if i < lagging {
			hit.FailoverMs = 3000
			records.Log(PulseFile+by).Write(lagAt, record.Pulse{Role: record.Generator, BehindMs: 400})
		}
		j.calls = append(j.calls, call{record.Call{Call: by, Seated: true, Hit: true, Hits: []record.Hit{hit}}, by})
	}
	records.Log(PulseFile+"eu-1").Write(lagAt, record.Pulse{Role: record.Relay, BehindMs: 900})
	j.run = records.Run()
	j.findBehind()
	j.phases(Stays{})
	j.event(s.Events[0])
	j.rig(20)
	return j, out.String()
}

func TestOnlyTheWaitsOfAGeneratorThatWasThenBehindAreSetAside(t *testing.T) {
	for name, c := range map[string]struct {
		lagging    int
		at         time.Duration
		late, void bool
		row        string
	}{
		"a slow relay alone":           {0, 51 * time.Second, false, false, "| 0.00% | 0; 0 |"},
		"a tenth, during the failover": {2, 51 * time.Second, false, false, "| 0.00% | 2; 2 |"},
		"more, during the failover":    {3, 51 * time.Second, false, true, "| 0.00% | 3; 3 |"},
		"once the calls were late":     {3, 54 * time.Second, true, false, "| 15.00% | 0; 0 |"},
		"long before they were hit":    {3, 40 * time.Second, true, false, "| 15.00% | 0; 0 |"},
	} {
		j, printed := judged(t, c.lagging, c.at)
		if slices.Contains(j.missed, "cut, thin") != c.late || slices.Contains(j.missed, "not void") != c.void || !strings.Contains(printed, c.row) {
			t.Errorf("%s: want late %v, void %v and %q in\n%s", name, c.late, c.void, c.row, printed)
		}
	}
}

// A moment is far under a tenth of the run, and no fault has hit these calls.
func TestARunIsVoidIfTooFewGeneratorsSawTheMomentThatCallsWereLate(t *testing.T) {
	for name, late := range map[string]record.Call{
		"a gap":    {DialMs: -1, LongestGapMs: 8000, GapEndedMs: 58_000},
		"a set-up": {DialMs: 50_000, SetupMs: new(8000)},
	} {
		for lagging, void := range map[int]bool{2: false, 3: true, 20: true} {
			j, _ := judged(t, lagging, 51*time.Second)
			for i := range j.calls {
				if j.calls[i].Hit, j.calls[i].Hits = false, nil; i < lagging {
					j.calls[i].Call, j.calls[i].Seated = late, true
				}
			}
			j.missed = nil
			if j.rig(20); slices.Contains(j.missed, "not void") != void {
				t.Errorf("with %s late at %d generators of 20, all behind, it missed %q", name, lagging, j.missed)
			}
		}
	}
}
