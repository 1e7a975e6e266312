package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// This is the test that 1414e73 deleted, unchanged.
func TestTheClearDirectionOfAJammedLinkPlays(t *testing.T) {
	need.Fix(t, "T5")
	const (
		jam   = "{kbps: 10000, delay: 20ms, queue_bytes: 562500, cross_kbps: 10500}"
		clear = "{kbps: 5000, delay: 20ms}"
	)
	for _, c := range []struct{ up, down, from, to string }{{clear, jam, "tech", "clinic"}, {jam, clear, "clinic", "tech"}} {
		call := simtest.Start(t, fmt.Sprintf(`name: one-way-jam
duration: 26s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, clock: {offset: 3s, drift_ppm: 80}, join: 10s, networks: [{name: lte, up: %s, down: %s}]}
  - {id: clinic, region: eu, networks: [{name: dsl, up: {kbps: 5000, delay: 10ms}, down: {kbps: 5000, delay: 10ms}}]}
`, c.up, c.down))
		call.Finish()
		if got := call.Played(c.from, c.to).Between(16*time.Second, 26*time.Second).PerSecond(); got < 25 {
			t.Errorf("%s sees %.0f frames a second, want 25", c.to, got)
		}
	}
}
