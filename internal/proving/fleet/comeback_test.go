package fleet

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// The only relay is full, and as many calls again are waiting. Its own calls are from 10 to 200 ms away.
func TestTheCallsOfAFullRelayThatRestartsGetTheirSeatsBack(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for seed := 1; seed <= 20; seed++ {
		seats := 10 + 30*(seed%2)
		s, err := scenario.Parse("comeback.yaml", fmt.Appendf(nil, `name: comeback
duration: 10s
seed: %d
fleet:
  calls: %d
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions: [{name: eu, relays: 1, capacity: %d, share: 1}]
  access:
    - {share: 1, up: {kbps: 15000, delay: 10ms}, down: {kbps: 15000, delay: 10ms}}
    - {share: 1, up: {kbps: 15000, delay: 100ms}, down: {kbps: 15000, delay: 100ms}}
events: [{at: 3s, do: restart, target: eu-0}]`, seed, 2*seats, seats))
		if err != nil {
			t.Fatal(err)
		}
		run, _, err := Run(t.Context(), s, Options{Scale: 1})
		if err != nil {
			t.Fatal(err)
		}
		hit, late := 0, 0
		for _, c := range record.All[record.Call](run[record.CallsFile]) {
			if c.Hit {
				hit++
				if c.FailoverMs > 1500 {
					late++
				}
			}
		}
		if hit < seats*9/10 || late > 0 {
			t.Errorf("seed %d: of %d calls that the restart hit, %d were late", seed, hit, late)
		}
	}
}
