package overview

import (
	"testing"

	"github.com/harborline/harborline/internal/protocol/table"
)

func TestARegionThatRefusesEveryBrowserIsATrouble(t *testing.T) {
	load := table.Load{Capacity: 100, Health: 1}
	for taken, want := range map[int]int{18: 0, 19: 1} {
		f := combine([]Coordinator{{State: "ready", table: []table.Entry{
			{ID: "a", Load: load}, {ID: "b", Load: load, Web: &table.Web{Seats: 20, Taken: taken}},
		}}})
		if len(f.Troubles) != want {
			t.Errorf("with %d of 20 seats taken, the troubles are %q", taken, f.Troubles)
		}
	}
}
