package overview

import (
	"strings"
	"testing"
)

func TestAnEditThatReachedOnlySomeCoordinatorsIsATrouble(t *testing.T) {
	for last, want := range map[string]bool{"new": false, "old": true} {
		f := combine([]Coordinator{{Addr: "a", State: "leader", trust: "new"}, {Addr: "b", State: "unreachable"}, {Addr: "c", State: "ready", trust: last}})
		if got := strings.Contains(strings.Join(f.Troubles, "\n"), "a and c trust different"); got != want {
			t.Errorf("with %s files on c, the troubles are %q", last, f.Troubles)
		}
	}
}
