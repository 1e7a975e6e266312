package load

import (
	"errors"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const twoRelays = `
name: two-relays
duration: 5s
fleet:
  calls: 30
  call_length: {median: 3m, p99: 30m}
  party_mix: {2: 0.6, 3: 0.2, 4: 0.2}
  regions: [{name: eu, relays: 2, capacity: 100, share: 1}]
  access: [{share: 1, up: {}, down: {}}]
`

func TestPartsTogetherPlayEveryCallOnceOnARealCluster(t *testing.T) {
	need.TimeOrCI(t)
	t.Run("over a ramp", func(t *testing.T) { playInParts(t, Settle) })
	t.Run("in one instant", func(t *testing.T) {
		need.Time(t) // under the race detector, so many handshakes would time the CPU
		playInParts(t, 0)
	})
}

func playInParts(t *testing.T, ramp time.Duration) {
	s, err := scenario.Parse("two-relays.yaml", []byte(twoRelays))
	if err != nil {
		t.Fatal(err)
	}
	out := t.TempDir()
	cluster, err := local.Start(t.Context(), local.Config{Binary: localtest.Binary(t), Dir: t.TempDir(), Records: out,
		Relays: []local.Relay{{ID: "eu-0", Region: "eu", Capacity: 100}, {ID: "eu-1", Region: "eu", Capacity: 100}}})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Stop()
	c := Config{Scenario: s, Keys: cluster.Keys, Ramp: ramp, Start: time.Now().Add(ramp + Settle), Parts: 2, Whole: 1}
	c.Coordinators, _ = client.ParseURL(cluster.URL())

	var own record.Memory
	results := make(chan error)
	for c.Part = range c.Parts {
		go func(c Config) {
			_, err := Run(t.Context(), c, own.Log(record.CallsFile))
			results <- err
		}(c)
	}
	if err := errors.Join(<-results, <-results, Conclude(t.Context(), c, own.Log(record.RunFile), own.Log(record.StoreFile))); err != nil {
		t.Fatal(err)
	}
	run, err := record.Read(out)
	if err != nil {
		t.Fatal(err)
	}
	for name, entries := range own.Run() {
		run[name] = entries
	}
	verdict, err := check.Run(s, run)
	if err != nil || verdict.Err() != nil {
		t.Fatal(err, verdict.Err())
	}
	seen := map[string]bool{}
	for _, call := range record.All[record.Call](run[record.CallsFile]) {
		if seen[call.Call] || !call.Seated || len(call.Acked) != call.Parties {
			t.Errorf("played twice, never seated or not acknowledged: %+v", call)
		}
		seen[call.Call] = true
	}
	if len(seen) < s.Fleet.Calls || verdict.Fleet.Media["packets"] != 1 {
		t.Errorf("want at least %d calls, one of them whole: %+v", s.Fleet.Calls, verdict.Fleet)
	}
}
