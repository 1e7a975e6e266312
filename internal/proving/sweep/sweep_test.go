package sweep

import (
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestTheControlHasNoRelayFaultAndOnlyTheRelaysThatWereLeft(t *testing.T) {
	s, err := scenario.Parse("call.yaml", []byte(`duration: 9s
relays: [{id: a, region: eu, capacity: 1}, {id: b, region: us, capacity: 1}]
parties: [{id: x, networks: [{name: n}]}, {id: y, networks: [{name: n}]}]
core: [{between: [x, a]}, {between: [x, b]}]
events: [{at: 1s, do: kill, target: "region:eu"}, {at: 2s, do: pause, target: x}, {at: 3s, do: degrade, target: b}]`))
	if err != nil {
		t.Fatal(err)
	}
	control := withoutRelays(s, map[string]bool{"a": true})
	if err := control.Validate("control"); err != nil || len(control.Relays) != 1 || len(control.Events) != 2 || len(s.Events) != 3 {
		t.Errorf("%v: %+v", err, control)
	}
}

func TestACallThatCannotRunIsReportedAsBroken(t *testing.T) {
	r := Job{Scenario: &scenario.Scenario{Name: "fleet", Fleet: new(scenario.Fleet)}}.Run()
	var row strings.Builder
	Results{r}.PrintRow(&row, "fleet")
	if r.Hopeless || !strings.Contains(row.String(), "BROKEN run(1)") {
		t.Errorf("printed %q", row.String())
	}
}

func TestRunsOfSecondsAreWrittenShort(t *testing.T) {
	if got, want := spans("frozen", []int{3, 7, 8, 9, 11, 12}), "; frozen 3 7-9 11-12"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
