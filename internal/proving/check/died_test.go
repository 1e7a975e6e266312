package check

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/record"
)

func TestAnEndThatDiedExcusesNothingThatCameBefore(t *testing.T) {
	s := parse(t, strings.Replace(relayed, "do: kill, target: a", "do: kill, target: tech", 1))
	for how, c := range map[string]struct {
		promise string
		spoil   func(record.Run)
	}{
		"both played and lost": {"accounted", func(r record.Run) { add(r, "clinic", 5, record.Lost{From: "tech", Kind: audio, Frame: 7}) }},
		"no verdict": {"accounted", func(r record.Run) {
			remove(r, "clinic", func(p record.Play) bool { return p.Kind == audio && p.Frame == 50 })
		}},
		"never captured": {"real", func(r record.Run) {
			edit(r, "clinic", -1, func(p *record.Play, _ *int64) {
				if p.Kind == audio && p.Frame == 50 {
					p.Layer = 2
				}
			})
		}},
		"a hole in the captures": {"accounted", func(r record.Run) {
			remove(r, "tech", func(p record.Capture) bool { return p.Kind == audio && p.Frame == 50 })
		}},
	} {
		run := ideal.run(s)
		remove[record.Ledger](run, "tech", nil)
		remove[record.Ledger](run, "clinic", nil)
		if slices.Contains(Names(verdictOf(t, s, run).Broken), c.promise) {
			t.Fatalf("%s is broken before the record is spoiled", c.promise)
		}
		c.spoil(run)
		if got := Names(verdictOf(t, s, run).Broken); !slices.Contains(got, c.promise) {
			t.Errorf("%s: broke %v, want %s", how, got, c.promise)
		}
	}
}
