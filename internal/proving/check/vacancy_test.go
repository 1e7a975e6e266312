package check

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/record"
)

// Two calls, and one seat left, which c2 has until the given time. c1's relay dies at 5 s, and c1 plays again at 9 s.
func TestAShortageOfSeatsExcusesACallOnlyWhileItLasts(t *testing.T) {
	s := parse(t, `duration: 10s
fleet: {calls: 2, call_length: {median: 1m, p99: 2m}, party_mix: {2: 1}, access: [{share: 1}], regions: [{name: eu, relays: 2, capacity: 1, share: 1}]}
events: [{at: 5s, do: kill, target: eu-0}]`)
	for freed, excused := range map[float64]bool{8: true, 7: false} {
		run := record.Run{}
		add(run, record.RunFile, 0, record.Start{})
		add(run, record.RunFile, 5, record.Event{Do: "kill", Hit: []string{"eu-0"}})
		add(run, "relay-eu-0", 0, record.Admit{Call: "c1"})
		add(run, "relay-eu-1", 0, record.Admit{Call: "c2"})
		add(run, "relay-eu-1", freed, record.Release{Call: "c2"})
		add(run, "relay-eu-1", 8.9, record.Admit{Call: "c1"})
		add(run, record.CallsFile, 10, record.Call{Call: "c1", Seated: true, Hit: true, Refusals: 1, FailoverMs: 4000, ResumedMs: 9000})
		add(run, record.StoreFile, 10, record.Listing{})
		if broken := verdictOf(t, s, run).Broken; (len(broken) == 0) != excused {
			t.Errorf("with the seat free from %v s, it found %v", freed, broken)
		}
	}
}

func TestAFleetsSpoiledRecordsAreCaught(t *testing.T) {
	s := parse(t, `duration: 10s
fleet: {calls: 1, call_length: {median: 1m, p99: 2m}, party_mix: {2: 1}, access: [{share: 1}], regions: [{name: eu, relays: 1, capacity: 1, share: 1}]}`)
	for promise, calls := range map[string][]record.Call{
		"":         {{Call: "c1", Seated: true}},
		"capacity": {{Call: "c1", Seated: true, Dropped: true}},
		"run":      nil,
	} {
		run := record.Run{}
		add(run, record.RunFile, 0, record.Start{})
		add(run, "relay-eu-0", 0, record.Admit{Call: "c1"})
		for _, call := range calls {
			add(run, record.CallsFile, 10, call)
		}
		add(run, record.StoreFile, 10, record.Listing{})
		found := ""
		for _, f := range verdictOf(t, s, run).Broken {
			found += f.Name
		}
		if found != promise {
			t.Errorf("%+v broke %q, want %q", calls, found, promise)
		}
	}
}
