package server

import (
	"log/slog"
	"testing"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
)

func TestARelayDeclaresWhatItsMachineCarriesUnlessItsOperatorKnowsBetter(t *testing.T) {
	// onACore is how many typical calls three quarters of a core carry in the process.
	onACore := 0.75 / portablePrices.Typical(relay.ByProcess).Cores
	if onACore > 150 {
		t.Errorf("it would declare %.0f calls a core, which is more than a core has been seen to hold", onACore)
	}
	declared := relay.Config{Capacity: 4000, Reserve: 200}
	withBrowsers, withCores := declared, declared
	withBrowsers.Web, withCores.Budget.Cores = table.Web{Seats: 10000}, 1.5
	for name, c := range map[string]struct {
		Config
		machine
		want float64
	}{
		"a fallback":            {Config{Relay: declared}, machine{2, 1, false}, 2 * onACore},
		"a fallback, on plenty": {Config{Relay: declared}, machine{64, 1, false}, 4000},
		"a quarter of a core":   {Config{Relay: declared}, machine{0.25, 1, false}, onACore / 4},
		"a slow machine":        {Config{Relay: declared}, machine{2, 4, false}, onACore / 2},
		"the operator's word":   {Config{Relay: declared, Path: Portable}, machine{2, 1, false}, 4000},
		"that, in the kernel":   {Config{Relay: withBrowsers}, machine{2, 1, true}, 4000},
		"the operator's cores":  {Config{Relay: withCores, Path: Portable}, machine{64, 1, false}, 2 * onACore},
		"no word":               {Config{Relay: declared, Undeclared: true}, machine{2, 1, true}, 1.5 / kernelPrices.Typical(relay.ByKernel).Cores},
		"no word, and browsers": {Config{Relay: withBrowsers, Undeclared: true}, machine{2, 1, true}, 1.5 / kernelPrices.Typical(relay.ByEnvelope).Cores},
	} {
		c.Log, c.Relay.Keys = slog.New(slog.DiscardHandler), []ticket.RelayKey{{}}
		c.fit(c.machine)
		if load := relay.New(0, c.Relay).Load(); load.Capacity != int(c.want) || load.Reserve != load.Capacity/20 {
			t.Errorf("%s declares %d with a reserve of %d, want %d and a twentieth", name, load.Capacity, load.Reserve, int(c.want))
		}
	}
}
