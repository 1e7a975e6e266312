package promises_test

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/simtest"
)

// A link sinks under others' traffic, so the tallies spend over 20 s in its queue. Older packets keep coming out, and show that they are on their way.
func TestLedgersSettleBehindAQueueThatIsDeeperThanAnyOutage(t *testing.T) {
	const jammed, free = "{trace: testdata/sinks.csv, cross_kbps: 1000, queue_bytes: 5000000}", "{kbps: 1000, delay: 25ms}"
	for _, link := range [][2]string{{jammed, free}, {free, jammed}} {
		simtest.Start(t, fmt.Sprintf(`
name: deep-queue
duration: 10s
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: clinic, region: eu, networks: [{name: g3, up: %s, down: %s}]}
  - {id: tech, region: eu, networks: [{name: dsl, up: {kbps: 1000, delay: 10ms}, down: {kbps: 3000, delay: 10ms}}]}
`, link[0], link[1])).Finish()
	}
}
