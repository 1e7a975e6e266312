package fleet

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/relay"
)

// An allowed is how ten calls fared on one relay from 20 to 60 s: the share of its packets that its cloud dropped, of its allowance that was used, of the time that it asked
// the calls to slow down, and of the time that it lost over a tenth at full health. Bad seconds are in percent, of the whole calls.
type allowed struct{ dropped, used, slowed, blind, bad float64 }

func behindAllowance(t *testing.T, seed uint64, kbps, ownLossPct float64) (a allowed) {
	s, err := scenario.Parse("cloud.yaml", fmt.Appendf(nil, `name: cloud
duration: 60s
seed: %d
fleet:
  calls: 10
  call_length: {median: 10h, p99: 11h}
  party_mix: {2: 1}
  regions: [{name: eu, relays: 1, capacity: 40, share: 1}]
  access: [{share: 1, up: {kbps: 20000, delay: 20ms}, down: {kbps: 50000, delay: 20ms, loss_pct: %v}}]`, seed, ownLossPct))
	if err != nil {
		t.Fatal(err)
	}
	o := Options{Whole: 10, Scale: 1, AllowanceKbps: kbps}
	w := newWorld(s, o, crowd.Schedule(s, crowd.Draw{Ramp: o.ramp(), Settle: settle, Whole: o.Whole}))
	const from, seconds = 20, 40
	w.runTo(t.Context(), start+from*second)
	n := w.relays[0]
	n.send = func(to relay.Peer, packet []byte) {
		policed := n.policed
		if n.emit(to, packet); n.policed == policed {
			a.used += float64(8*(len(packet)+wire.IPOverhead)) / (1000 * kbps * seconds)
		}
	}
	for i := range time.Duration(seconds) {
		n.sent, n.policed = 0, 0
		w.runTo(t.Context(), start+(from+i+1)*second)
		share := float64(n.policed) / float64(n.sent)
		if a.dropped += share / seconds; n.relay.Load().Health <= 0.5 {
			a.slowed += 1.0 / seconds
		} else if share > 0.1 {
			a.blind += 1.0 / seconds
		}
	}
	w.runTo(t.Context(), start+s.Duration+2*second)
	for _, c := range record.All[record.Call](w.finish()[record.CallsFile]) {
		a.bad += c.BadPct / 10
	}
	t.Logf("seed %d, %v kbit/s, own loss %v%%: %+.3v", seed, kbps, ownLossPct, a)
	return a
}

func TestCallsSlowDownForACloudThatDropsHalfOfWhatTheirRelaySends(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const seeds = 3
	var dropped, blind float64
	for seed := range uint64(seeds) {
		a := behindAllowance(t, seed+1, 12_000, 0)
		if a.used < 0.6 {
			t.Errorf("the calls used %.0f%% of the allowance", 100*a.used)
		}
		dropped, blind = dropped+a.dropped/seeds, blind+a.blind/seeds
	}
	if dropped > 0.35 || blind > 0.6 {
		t.Errorf("%.0f%% was dropped, and for %.0f%% of the time the relay lost over a tenth at full health", 100*dropped, 100*blind)
	}
}
