package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

func TestEveryPageIsOfThePresentRoster(t *testing.T) {
	l := &cell{registrar: registrar.New(registrar.Config{})}
	join := func(call, party string) {
		l.registrar.Roster().Apply(time.Hour, roster.Entry{Join: &roster.Join{Call: call, Badge: meet.Certificate{Party: party}}})
	}
	for i := range 5 * livePage {
		join(fmt.Sprint("c", i), "bob")
	}
	annas := liveFilter{party: "anna", limit: 2}
	annas.page(l, "")
	for _, call := range []string{"a", "b", "d", "e", "f"} {
		join(call, "anna")
	}
	l.registrar.Roster().Apply(time.Hour, roster.Entry{Leave: &roster.Leave{Call: "d", Why: roster.HungUp}})
	if page := annas.page(l, "a"); len(page.Calls) != 2 || page.Next != "e" || page.Total != 5*livePage+4 {
		t.Errorf("it has %+v", page)
	}
}
