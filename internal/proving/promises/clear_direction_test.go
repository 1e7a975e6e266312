package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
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

// A frame takes about 350 ms. But the clinic's 110 ms there and back may all lie one way, so it cannot be shown to take under 400.
func TestASatelliteAndAnotherSlowLinkPlay(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for name, wrong := range map[string]bool{"with right clocks": false, "with wrong clocks": true} {
		t.Run(name, func(t *testing.T) {
			s := nearAndFar(t, "{name: geo, up: {kbps: 1500, delay: 285ms}, down: {kbps: 6000, delay: 285ms}}", "{name: cell, up: {kbps: 3000, delay: 55ms}, down: {kbps: 6000, delay: 55ms}}")
			if wrong {
				need.Fix(t, "T5")
				s.Parties[0].Clock, s.Parties[1].Clock = &scenario.Clock{Offset: 3 * second}, &scenario.Clock{Offset: -2 * second}
			}
			call := simtest.StartWith(t, s, sim.Options{})
			call.Finish()
			atLeast(t, "frames a second", call.Played("tech", "clinic").Between(10*second, s.Duration).PerSecond(), 25)
		})
	}
}
