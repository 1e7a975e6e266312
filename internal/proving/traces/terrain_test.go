package traces

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// These facts are of recordings that the terrains' numbers were not set by. journal/terrains.md has the other three families, which do not match or have too few.
func TestTerrainsBehaveAsRecordingsThatTheyWereNotSetBy(t *testing.T) {
	for name, want := range map[string]Facts{
		"old-cell":     {Kbps: 643, Swing: [3]float64{0.42, 0.28, 0.33}, Falls: 8.16, DarkPct: 15.8},
		"commute":      {Kbps: 1129, Swing: [3]float64{0.03, 0.19, 0.21}, Falls: 1.11, DarkPct: 2.87},
		"crowded-cell": {Kbps: 2318, Swing: [3]float64{0.32, 0.23, 0.23}, Falls: 3.58, DarkPct: 1.03},
		"city":         {Kbps: 2013, Swing: [3]float64{0.06, 0.08, 0.12}, Falls: 0.17, DarkPct: 0.18},
		"highway":      {Kbps: 1860, Swing: [3]float64{0.05, 0.29, 0.36}, Falls: 3.88, DarkPct: 7.88},
		"busy-wifi":    {Kbps: 1894, Swing: [3]float64{0.15, 0.25, 0.24}, Falls: 2.95, DarkPct: 3.75},
	} {
		var all []*scenario.Trace
		for seed := range uint64(100) {
			all = append(all, Terrains[name].Generate(seed, 2*time.Minute))
		}
		// Two halves of one family's recordings differ by about as much.
		near := func(got, want, factor, besides float64) bool {
			return math.Abs(math.Log((got+besides)/(want+besides))) < math.Log(factor)
		}
		got := Describe(all)
		alike := near(got.Kbps, want.Kbps, 1.5, 0) && near(got.Falls, want.Falls, 1.6, 0.5) && near(got.DarkPct, want.DarkPct, 2.2, 2)
		for i := range got.Swing {
			alike = alike && near(got.Swing[i], want.Swing[i], 1.5, 0.05)
		}
		if !alike {
			t.Errorf("%s has %.2f, and the recordings %.2f", name, got, want)
		}
	}
}

func TestATerrainsTracesAreValidAndSeeded(t *testing.T) {
	for name, terrain := range Terrains {
		text := terrain.Generate(1, time.Minute).CSV()
		if _, err := scenario.ParseTrace(name, text); err != nil {
			t.Error(err)
		}
		if !bytes.Equal(text, terrain.Generate(1, time.Minute).CSV()) || bytes.Equal(text, terrain.Generate(2, time.Minute).CSV()) {
			t.Errorf("%s does not follow its seed", name)
		}
	}
}

func TestFactsCountAnOutageThatComesWithNoWarning(t *testing.T) {
	at := func(seconds time.Duration, kbps float64) scenario.Row {
		return scenario.Row{At: seconds * time.Second, Conditions: scenario.Conditions{Kbps: kbps}}
	}
	f := Describe([]*scenario.Trace{{Rows: []scenario.Row{at(0, 2000), at(30, 0), at(36, 2000), at(60, 2000)}}})
	if math.Round(f.Kbps) != 2000 || math.Round(f.Falls) != 1 || math.Round(f.DarkPct) != 10 || f.Foretold != 0 {
		t.Errorf("got %.2f", f)
	}
}
