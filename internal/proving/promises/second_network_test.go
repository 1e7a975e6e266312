package promises

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// besideWiFi returns the mean kbit/s that leave by a thinner and farther second network.
func besideWiFi(t *testing.T, restless, metered bool) (kbps float64) {
	s := nearAndFar(t, "{name: wifi, up: {kbps: 6000, delay: 5ms}, down: {kbps: 6000, delay: 5ms}}, {name: cell, up: {kbps: 1200, delay: 60ms}, down: {kbps: 1200, delay: 60ms}}",
		"{name: fibre, up: {kbps: 30000, delay: 5ms}, down: {kbps: 30000, delay: 5ms}}")
	s.Parties[0].Networks[1].Metered = metered
	if restless {
		trace := new(scenario.Trace)
		for i := range 200 {
			trace.Rows = append(trace.Rows, scenario.Row{At: time.Duration(i) * 150 * ms, Conditions: scenario.Conditions{Kbps: float64(2500 + i*i*700%4300)}})
		}
		s.Parties[0].Networks[0].Up.Trace = trace
	}
	const seeds = 3
	for seed := range uint64(seeds) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Finish()
		kbps += float64(call.Link("tech/cell/up", 10*second, 20*second).DeliveredBytes) / 125 / 10 / seeds
	}
	return kbps
}

func TestASecondNetworkGetsCopiesOnlyIfItIsFreeAndTheFirstIsRestless(t *testing.T) {
	need.Time(t)
	t.Parallel()
	atLeast(t, "kbit/s beside a restless network", besideWiFi(t, true, false), 500)
	atMost(t, "kbit/s beside a steady network", besideWiFi(t, false, false), 150)
	atMost(t, "kbit/s on a metered network", besideWiFi(t, true, true), 150)
}
