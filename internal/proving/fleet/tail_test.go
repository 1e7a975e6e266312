package fleet

import (
	"testing"

	"github.com/harborline/harborline/internal/proving/invent"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// In each, one party's link stalls for 2 s, and the other's begins to just before that ends. No failover is late.
func TestTimeInWhichALinkIsStalledOnPurposeIsNotScoredAsAFailover(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{780420, 781070} {
		play(t, invent.Fleet(seed), Options{})
	}
}

func TestCallsLeaveARelayThatDeliversEverythingTooLate(t *testing.T) {
	need.Time(t)
	play(t, load(t, "slow-relay"), Options{Whole: 30})
}

// More calls would like to leave the spoiled relay than the sound one has seats for. They still play, and a call whose relay died would not.
func TestCallsThatFleeALossyRelayLeaveTheReserveForFailovers(t *testing.T) {
	need.Time(t)
	t.Parallel()
	s, err := scenario.Parse("flight.yaml", []byte(`name: flight
duration: 10s
seed: 1
fleet:
  calls: 130
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions:
    - {name: lisbon, relays: 1, capacity: 100, share: 1}
    - {name: madrid, relays: 1, capacity: 100, share: 1}
  rtt_ms:
    lisbon: {lisbon: 10, madrid: 25}
    madrid: {madrid: 10}
  access: [{share: 1, up: {kbps: 15000, delay: 10ms}, down: {kbps: 15000, delay: 10ms}}]
events:
  - {at: 1s, do: degrade, target: "region:lisbon", loss_pct: 5, delay: 150ms}`))
	if err != nil {
		t.Fatal(err)
	}
	if _, score := play(t, s, Options{}); score.FullestPct > 95 || score.FullestPct < 90 {
		t.Errorf("the sound relay was %v%% full, want all but its reserve of 5%%", score.FullestPct)
	}
}

// Its relays have under twenty seats. Calls that flee a slow region fill the nearest just as another relay dies.
func TestCallsThatFleeTakeNoSeatFromAFailoverAtSmallRelays(t *testing.T) {
	need.Time(t)
	play(t, invent.Fleet(780125), Options{})
}

// One call has been refused for 4 s when a paused region comes back with seats to spare.
func TestACallThatWasLongRefusedFindsASeatThatComesBack(t *testing.T) {
	need.Time(t)
	play(t, invent.Fleet(990144), Options{})
}
