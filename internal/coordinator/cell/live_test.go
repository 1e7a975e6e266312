package cell

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestEveryPageIsOfThePresentRoster(t *testing.T) {
	l := &Cell{registrar: registrar.New(registrar.Config{})}
	join := func(call, party string) {
		l.registrar.Roster().Apply(time.Hour, roster.Entry{Join: &roster.Join{Call: call, Badge: meet.Certificate{Party: party}}})
	}
	for i := range 5 * LivePage {
		join(fmt.Sprint("c", i), "bob")
	}
	annas := Filter{Party: "anna", Limit: 2}
	l.Page(annas, "")
	for _, call := range []string{"a", "b", "d", "e", "f"} {
		join(call, "anna")
	}
	l.registrar.Roster().Apply(time.Hour, roster.Entry{Leave: &roster.Leave{Call: "d", Why: roster.HungUp}})
	if page := l.Page(annas, "a"); len(page.Calls) != 2 || page.Next != "e" || page.Total != 5*LivePage+4 {
		t.Errorf("it has %+v", page)
	}
}

// crowded returns a cell in which call cN has the party pN, modulo 1,000.
func crowded(calls int) *Cell {
	l := &Cell{registrar: registrar.New(registrar.Config{})}
	for n := range calls {
		l.registrar.Roster().Apply(time.Hour, roster.Entry{Join: &roster.Join{Call: fmt.Sprint("c", n), Badge: meet.Certificate{Party: fmt.Sprint("p", n%1000)}}})
	}
	return l
}

func TestLiveCallsAreFilteredAPageAtATime(t *testing.T) {
	l := crowded(3000)
	for filter, want := range map[Filter]string{
		{"", "p7", 2}: "c1007 c2007 c7", {"c2", "p7", 1}: "c2007", {"d", "", 5}: "",
		{"c299", "", 4}: "c299 c2990 c2991 c2992 c2993 c2994 c2995 c2996 c2997 c2998 c2999",
	} {
		var got []string
		for after, more := "", true; more; more = after != "" {
			page := l.Page(filter, after)
			for _, c := range page.Calls {
				got = append(got, c.Call)
			}
			if after = page.Next; len(page.Calls) > filter.Limit || page.Total != 3000 {
				t.Errorf("%+v: %d calls of %d", filter, len(page.Calls), page.Total)
			}
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%+v: got %v", filter, got)
		}
	}
}

func BenchmarkLiveCalls(b *testing.B) {
	l := crowded(300_000)
	for name, filter := range map[string]Filter{"page": {"c2", "", 24}, "party": {"", "nobody", 24}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				l.Page(filter, "")
			}
		})
	}
}
