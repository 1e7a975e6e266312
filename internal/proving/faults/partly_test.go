package faults_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const groupOfFour = `
name: partly
duration: 60s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: p0, region: eu, networks: [{name: n, up: {kbps: 6000, delay: 20ms}, down: {kbps: 12000, delay: 20ms}}]}
  - {id: p1, region: eu, networks: [{name: n, up: {kbps: 6000, delay: 20ms}, down: {kbps: 12000, delay: 20ms}}]}
  - {id: p2, region: eu, networks: [{name: n, up: {kbps: 6000, delay: 20ms}, down: {kbps: 12000, delay: 20ms}}]}
  - {id: p3, region: eu, networks: [{name: n, up: {kbps: 6000, delay: 20ms}, down: {kbps: 12000, delay: 20ms}}]}
core: [{between: [p0, p1], blocked: true}, {between: [p0, p2], blocked: true}, {between: [p0, p3], blocked: true},
  {between: [p1, p2], blocked: true}, {between: [p1, p3], blocked: true}, {between: [p2, p3], blocked: true}]
`

func TestAGroupLeavesARelayThatOneOfItCannotHear(t *testing.T) {
	need.Time(t)
	const cut = 6 * time.Second
	parties := []string{"p0", "p1", "p2", "p3"}
	for _, victim := range parties {
		for _, relay := range []string{"a", "b"} {
			for _, bothWays := range []bool{false, true} {
				t.Run(fmt.Sprint(victim, " from ", relay, ", both ways ", bothWays), func(t *testing.T) {
					t.Parallel()
					drops := func(now time.Duration, from, to string, _ int) bool {
						return now > cut && (from == relay && to == victim || bothWays && from == victim && to == relay)
					}
					call := simtest.StartWith(t, simtest.Load(t, groupOfFour), sim.Options{Drops: drops})
					call.Run(cut + 4*time.Second)
					for _, from := range parties {
						if from == victim {
							continue
						}
						if gap := call.Played(from, victim).Between(cut-time.Second, cut+4*time.Second).LongestGap(); gap > 1500*time.Millisecond {
							t.Errorf("%s saw nothing of %s for %v", victim, from, gap)
						}
					}
				})
			}
		}
	}
}
