package sim

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const blackout = `
name: blackout
duration: 14s
relays: [{id: a, region: eu, capacity: 20}, {id: b, region: eu, capacity: 20}, {id: c, region: us, capacity: 20}]
parties:
  - {id: p0, region: eu, networks: [{name: n, up: {kbps: 700, delay: 35ms, loss_pct: 2}, down: {kbps: 2100, delay: 35ms, loss_pct: 2}}]}
  - {id: p1, region: eu, networks: [{name: n, up: {kbps: 2500, delay: 20ms, loss_pct: 1}, down: {kbps: 7500, delay: 20ms, loss_pct: 1}}]}
core: [{between: [p0, p1], blocked: true}]
events:
  - {at: 8s, do: kill, target: "region:eu"}
  - {at: 8s, do: kill, target: "region:us"}
  - {at: 9s, do: restart, target: "region:eu"}
  - {at: 9s, do: restart, target: "region:us"}
`

// Each admits only failover for a second as it comes back.
func TestACallResumesWhenEveryRelayRestarts(t *testing.T) {
	need.Time(t)
	for seed := uint64(1); seed <= 4; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			s, err := scenario.Parse("inline.yaml", []byte(blackout))
			if err != nil {
				t.Fatal(err)
			}
			s.Seed = seed
			w, err := New(s, Options{})
			if err != nil {
				t.Fatal(err)
			}
			verdict, err := check.RunBy(check.Strict, s, w.Finish())
			if err != nil {
				t.Fatal(err)
			}
			if err := verdict.Err(); err != nil || len(verdict.FailoverMs) == 0 {
				t.Error(err, verdict.FailoverMs)
			}
		})
	}
}
