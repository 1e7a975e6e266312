package sweep

import (
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/sim"
)

// madeUp is 40 calls with 0 to 39% bad seconds, of which every fourth is a group.
func madeUp(change func(i int, c *Call)) (calls Calls) {
	for i := range 40 {
		c := Call{Name: fmt.Sprintf("%04d_4g_p%d", i, []int{3, 2, 2, 2}[i%4]), AvoidablePct: float64(i), Kbps: 1000, HarmonicFPS: 20}
		change(i, &c)
		calls = append(calls, c)
	}
	return calls
}

func asDrawn(int, *Call) {}

func wantRow(t *testing.T, table, row string) {
	t.Helper()
	if !strings.Contains(strings.Join(strings.Fields(table), " "), row) {
		t.Errorf("no row starts with %q in\n%s", row, table)
	}
}

func TestCallsAreScoredByClass(t *testing.T) {
	var table strings.Builder
	madeUp(asDrawn).PrintClasses(&table)
	wantRow(t, table.String(), "all 40 19.50 38.5")
	wantRow(t, table.String(), "three or four 10 18.00 36.0")
}

func TestCallsAreComparedWithThemselves(t *testing.T) {
	file := filepath.Join(t.TempDir(), "before.jsonl")
	if err := madeUp(asDrawn).Save(file); err != nil {
		t.Fatal(err)
	}
	before, err := LoadCalls(file)
	if err != nil {
		t.Fatal(err)
	}
	slices.Reverse(before)
	var table strings.Builder
	madeUp(func(i int, c *Call) { c.AvoidablePct += float64(2 * (i % 2)) }).PrintAgainst(&table, before)
	wantRow(t, table.String(), "all 40 +1.00 ±0.31")
	wantRow(t, table.String(), "three or four 10 +0.00 ±0.00")
}

func TestAPlaceboChangesOnlyChanceAndAShamAppliesNoFault(t *testing.T) {
	s := invent.Fault(1)
	s.Duration = 12 * time.Second
	s.Parties[0].Networks[0].Up.LossPct = 5
	s.Relays, s.Core = s.Relays[:1], s.Core[len(s.Parties):] // so that a real fault ends the call
	run := func(o sim.Options) Call { return Job{Scenario: s, Options: o}.Run().Call() }
	real, sham := run(sim.Options{}), run(sim.Options{Sham: true})
	if real.AudioLossPct < 15 || sham.AudioLossPct > 5 {
		t.Errorf("%g%% of audio was lost with the fault, and %g%% with its sham", real.AudioLossPct, sham.AudioLossPct)
	}
	if !reflect.DeepEqual(real, run(sim.Options{})) || reflect.DeepEqual(real, run(sim.Options{Placebo: 1})) {
		t.Error("a run must repeat itself, and its placebo must differ")
	}
}
