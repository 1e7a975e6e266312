package overview

import (
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/protocol/table"
)

func entry(id string, seq uint32, calls int, health float64) table.Entry {
	return table.Entry{ID: id, Region: "eu", Seq: seq, Load: table.Load{Capacity: 10, Reserve: 1, Calls: calls, Health: health}}
}

func TestARelayIsSilentOnlyIfNoCoordinatorHearsIt(t *testing.T) {
	f := combine([]Coordinator{
		{Addr: "cut-off", State: "not ready", table: []table.Entry{entry("a", 1, 9, 0), entry("b", 5, 7, 0)}},
		{Addr: "fine", State: "leader", table: []table.Entry{entry("a", 90, 4, 1), entry("b", 5, 7, 0)}},
	})
	if want := []string{"coordinator cut-off is not ready", `relay "b" is silent`}; !slices.Equal(f.Troubles, want) {
		t.Errorf("troubles are %q, want %q", f.Troubles, want)
	}
	if eu := f.Regions[0]; eu.Seated != 4 || eu.Free != 5 || eu.Capacity != 10 {
		t.Errorf("the region counts more than relay a: %+v", eu)
	}
}

func TestANameCannotSteerTheTerminal(t *testing.T) {
	f := combine([]Coordinator{{table: []table.Entry{entry("\x1b[2J", 1, 0, 0)}}})
	var out strings.Builder
	f.Print(&out)
	if text := out.String() + strings.Join(f.Troubles, ""); strings.Contains(text, "\x1b") {
		t.Errorf("printed %q", text)
	}
}

func TestACoordinatorThatNoRelayReportsToIsATrouble(t *testing.T) {
	f := combine([]Coordinator{{Addr: "new", State: "ready"}, {Addr: "old", State: "leader", table: []table.Entry{entry("a", 90, 4, 1)}}})
	if len(f.Troubles) != 1 || !strings.HasPrefix(f.Troubles[0], "coordinator new hears no relay") {
		t.Errorf("troubles are %q", f.Troubles)
	}
}
