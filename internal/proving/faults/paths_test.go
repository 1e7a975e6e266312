package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/faults"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const (
	freeze   = 200 * time.Millisecond
	promised = 1500 * time.Millisecond
	lte      = "{name: lte, up: {kbps: 4000, delay: 25ms}, down: {kbps: 12000, delay: 25ms}"
	relayed  = "core: [{between: [tech, clinic], blocked: true}]\n"
)

// call starts a call from a technician with the given networks to a clinic on fibre.
func call(t *testing.T, length time.Duration, networks, rest string) *simtest.Call {
	t.Parallel()
	return simtest.StartWith(t, pathsScenario(t, length, networks, rest), sim.Options{})
}

func pathsScenario(t *testing.T, length time.Duration, networks, rest string) *scenario.Scenario {
	return simtest.Load(t, fmt.Sprintf(`name: paths
duration: %v
seed: 1
relays: [{id: a, region: eu, capacity: 9}, {id: b, region: eu, capacity: 9}, {id: c, region: us, capacity: 9}]
parties:
  - {id: tech, region: eu, networks: [%s]}
  - {id: clinic, region: eu, networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]}
%s`, length, networks, rest))
}

// moves lists the paths that a party's media has taken since a time.
func moves(c *simtest.Call, party string, since time.Duration) (to []string) {
	for micros, p := range record.All[record.Path](c.Records()[party]) {
		if p.State == "active" && micros > (sim.Epoch+since).Microseconds() {
			to = append(to, p.Path+" on "+p.Network)
		}
	}
	return to
}

func seats(c *simtest.Call) (held int) {
	for _, id := range []string{"a", "b", "c"} {
		for _, e := range c.Records()[record.RelayFile(id)] {
			switch e.Line.(type) {
			case record.Admit:
				held++
			case record.Release:
				held--
			}
		}
	}
	return held
}

func expectGaps(t *testing.T, c *simtest.Call, limit time.Duration) {
	t.Helper()
	for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		if gap := c.Played(way[0], way[1]).LongestGap(); gap > limit {
			t.Errorf("%s's picture froze for %v, want at most %v", way[0], gap, limit)
		}
	}
}

func TestNoFaultStopsThePictureForLong(t *testing.T) {
	t.Parallel()
	count := 12
	if need.Long() {
		count = 200
	}
	var gaps []int
	for seed := range uint64(count) {
		o, err := faults.Run(faults.Draw(seed+1), sim.Options{}, check.Strict)
		if err != nil || len(o.Broken) > 0 {
			t.Errorf("seed %d %q: %v %v", o.Seed, o.Traits, err, o.Broken)
		}
		gaps = append(gaps, o.GapMs)
	}
	if slices.Sort(gaps); gaps[count/2] > 500 {
		t.Errorf("the median gap is %d ms, want at most 500", gaps[count/2])
	}
}

func TestARelayThatWakesDoesNoHarmAndFreesItsSeat(t *testing.T) {
	c := call(t, 16*time.Second, lte+"}", relayed)
	c.Run(4 * time.Second)
	c.Do(scenario.Event{Do: scenario.Pause, Target: "relay-of:tech"})
	c.Run(2 * time.Second)
	c.Do(scenario.Event{Do: scenario.Resume, Target: "relay-of:tech"})
	c.Run(9 * time.Second)
	if held, moved := seats(c), moves(c, "tech", 2*time.Second); held != 1 || len(moved) != 1 {
		t.Errorf("%d seats are held after moves to %q, want one of each", held, moved)
	}
	expectGaps(t, c, freeze)
	c.Finish()
}

func TestDrainMovesACallWithNoFreeze(t *testing.T) {
	c := call(t, 10*time.Second, lte+"}", relayed)
	c.Run(4 * time.Second)
	c.Do(scenario.Event{Do: scenario.Drain, Target: "relay-of:tech"})
	c.Run(5 * time.Second)
	if held, moved := seats(c), moves(c, "tech", 2*time.Second); held != 1 || len(moved) != 1 {
		t.Errorf("%d seats are held after moves to %q, want one of each", held, moved)
	}
	expectGaps(t, c, freeze/2)
	c.Finish()
}

func TestDipsOnTheAccessLinkCauseNoMove(t *testing.T) {
	const link = "{trace: testdata/dips.csv, queue_bytes: 100000}"
	for name, networks := range map[string]string{
		"uplink":    "{name: lte, up: " + link + ", down: {delay: 25ms}}",
		"downlink":  "{name: lte, up: {delay: 25ms}, down: " + link + "}",
		"both ways": "{name: lte, up: " + link + ", down: " + link + "}",
	} {
		t.Run(name, func(t *testing.T) {
			c := call(t, 20*time.Second, networks, relayed)
			c.Finish()
			if moved := append(moves(c, "tech", 2*time.Second), moves(c, "clinic", 2*time.Second)...); len(moved) > 0 {
				t.Errorf("moved to %q", moved)
			}
		})
	}
}

func TestNearEqualNetworksDoNotFlapAndCostLittleToWatch(t *testing.T) {
	c := call(t, 30*time.Second, `{name: lte, up: {kbps: 1900, loss_pct: 1, delay: 25ms}, down: {delay: 25ms}},
      {name: wifi, up: {kbps: 2000, loss_pct: 1, delay: 20ms}, down: {delay: 20ms}}`, relayed)
	c.Finish()
	if moved := moves(c, "tech", 3*time.Second); len(moved) > 0 {
		t.Errorf("moved to %q", moved)
	}
	const from, to = 10 * time.Second, 30 * time.Second
	a, b := c.Link("tech/lte/up", from, to).OfferedBytes, c.Link("tech/wifi/up", from, to).OfferedBytes
	if share := float64(min(a, b)) / float64(a+b); share > 0.02 {
		t.Errorf("the idle network took %.1f%% of the bytes, want under 2%%", 100*share)
	}
}

func TestAMeteredNetworkIsUsedOnlyWhenItHelps(t *testing.T) {
	c := call(t, 24*time.Second, lte+`, metered: true},
      {name: wifi, up: {trace: testdata/fails.csv}, down: {trace: testdata/fails.csv}}`, relayed)
	c.Finish()
	for _, part := range []struct {
		from, to    time.Duration
		least, most float64
	}{{3 * time.Second, 8 * time.Second, 0, 0.02}, {9 * time.Second, 13 * time.Second, 0.8, 1}, {19 * time.Second, 24 * time.Second, 0, 0.02}} {
		metered := float64(c.Link("tech/lte/up", part.from, part.to).OfferedBytes)
		if share := metered / (metered + float64(c.Link("tech/wifi/up", part.from, part.to).OfferedBytes)); share < part.least || share > part.most {
			t.Errorf("from %v to %v, %.1f%% of the bytes were metered", part.from, part.to, 100*share)
		}
	}
	expectGaps(t, c, freeze)
}

func TestANetworkThatCarriesNothingIsNotUsed(t *testing.T) {
	c := call(t, 10*time.Second, "{name: portal, up: {loss_pct: 100}, down: {}}, "+lte+"}", relayed)
	c.Finish()
	if moved := moves(c, "tech", 0); len(moved) != 1 {
		t.Errorf("used %q", moved)
	}
	expectGaps(t, c, freeze/2)
}

func TestLateReportsOfTheOldNetworkDoNotSetTheRateOnTheNew(t *testing.T) {
	c := call(t, 14*time.Second, lte+`, available: [[0s, 8s]]},
      {name: wifi, up: {kbps: 900, delay: 8ms}, down: {kbps: 1800, delay: 8ms}, available: [[7500ms, 14s]]}`,
		relayed+"feedback_delay: [{during: [3s, 14s], min: 1s, max: 2s}]")
	c.Finish()
	for second := 8 * time.Second; second < 13*time.Second; second += time.Second {
		if kbps := c.Link("tech/wifi/up", second, second+time.Second).OfferedBytes / 125; kbps > 1000 {
			t.Errorf("at %v, 900 kbit/s of Wi-Fi was offered %d", second, kbps)
		}
	}
}

func TestSymmetricNATsFallBackToARelay(t *testing.T) {
	for nat, want := range map[string]int{"cone": 0, "symmetric": 1} {
		t.Run(nat, func(t *testing.T) {
			c := call(t, 8*time.Second, lte+", nat: "+nat+"}", "")
			if c.Run(7 * time.Second); seats(c) != want {
				t.Errorf("%d seats are held after using %q, want %d", seats(c), moves(c, "tech", 0), want)
			}
			expectGaps(t, c, freeze/2)
			c.Finish()
		})
	}
}

func TestACallWithNoRelayMovesToANewNetwork(t *testing.T) {
	t.Parallel()
	c := simtest.Start(t, `name: no-relay
duration: 8s
parties:
  - {id: tech, region: eu, networks: [{name: lte, up: {kbps: 1000, delay: 25ms}, down: {delay: 25ms}, available: [[0s, 5s]]},
      {name: wifi, up: {kbps: 1000, delay: 8ms}, down: {delay: 8ms}, available: [[3s, 8s]]}]}
  - {id: clinic, region: eu, networks: [{name: fibre, up: {kbps: 1000, delay: 5ms}, down: {delay: 5ms}}]}
`)
	c.Finish()
	expectGaps(t, c, freeze)
}

func TestACallResumesAfterHavingNoNetworkAtAll(t *testing.T) {
	c := call(t, 30*time.Second, lte+", available: [[0s, 4s], [24s, 30s]]}", relayed)
	c.Finish()
	expectGaps(t, c, 20*time.Second+promised/2)
}

func TestADirectPathIsLeftWhileItIsSourAndTakenBackAfter(t *testing.T) {
	c := call(t, 24*time.Second, lte+"}", "core: [{between: [tech, clinic], link: {trace: testdata/sours.csv}}]")
	c.Run(23 * time.Second)
	for _, party := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
		if kbps := c.Played(party[0], party[1]).Between(7*time.Second, 12*time.Second).Kbps(); kbps < 2000 {
			t.Errorf("%s played at %.0f kbit/s while a relay had room for full rate", party[0], kbps)
		}
	}
	if seats(c) != 0 {
		t.Errorf("a seat is still held, after moves to %q", moves(c, "tech", 0))
	}
	c.Finish()
}

func TestACappedCallLeavesAMeteredNetworkThatNoLongerHelps(t *testing.T) {
	t.Parallel()
	s := pathsScenario(t, 24*time.Second, lte+`, metered: true},
      {name: wifi, up: {trace: testdata/fails.csv}, down: {trace: testdata/fails.csv}}`, relayed)
	s.Parties[0].Limits = scenario.Limits{SendKbps: 300, ReceiveKbps: 300}
	c := simtest.StartWith(t, s, sim.Options{})
	c.Finish()
	for _, way := range []string{"up", "down"} {
		metered, free := c.Link("tech/lte/"+way, 19*time.Second, s.Duration).OfferedBytes, c.Link("tech/wifi/"+way, 19*time.Second, s.Duration).OfferedBytes
		if metered > free/5 {
			t.Errorf("%s: %d bytes were metered, and %d free", way, metered, free)
		}
	}
}

func TestSoundAloneKeepsOffAMeteredNetworkThoughTheFreeOneJitters(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := pathsScenario(t, 30*time.Second, lte+`, metered: true},
      {name: wifi, up: {kbps: 20000, delay: 5ms}, down: {kbps: 20000, delay: 5ms}}`, relayed)
		for i := range s.Parties {
			s.Parties[i].Media.CameraOff = scenario.Windows{{0, s.Duration}}
		}
		c := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: 2 * time.Millisecond})
		c.Run(s.Duration)
		for _, way := range []string{"up", "down"} {
			metered, free := c.Link("tech/lte/"+way, 10*time.Second, s.Duration).OfferedBytes, c.Link("tech/wifi/"+way, 10*time.Second, s.Duration).OfferedBytes
			if metered > free/5 {
				t.Errorf("seed %d, %s: %d bytes were metered, and %d free", seed+1, way, metered, free)
			}
		}
	}
}

func TestSoundAloneLeavesAFreeNetworkThatIsTooSlowForIt(t *testing.T) {
	t.Parallel()
	for _, delay := range []string{"360ms", "500ms"} {
		s := pathsScenario(t, 20*time.Second, lte+`, metered: true},
      {name: wifi, up: {kbps: 20000, delay: `+delay+`}, down: {kbps: 20000, delay: `+delay+`}}`, relayed)
		for i := range s.Parties {
			s.Parties[i].Media.CameraOff = scenario.Windows{{0, s.Duration}}
		}
		c := simtest.StartWith(t, s, sim.Options{})
		c.Run(s.Duration)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			if heard := len(c.Heard(way[0], way[1]).Between(9*time.Second, 19*time.Second).Frames); heard < 490 {
				t.Errorf("at %s, %d of %s's 500 frames of sound played", delay, heard, way[0])
			}
		}
	}
}

// A free network has a direct path and a relayed one, and the one that is idle goes on looking well.
func TestSoundAloneStaysOffAFreeNetworkThatHasTurnedSlow(t *testing.T) {
	t.Parallel()
	const calls, slows, ends = 16, 9 * time.Second, 16 * time.Second
	quick := scenario.Conditions{Kbps: 20000}
	slow := scenario.Conditions{Kbps: 20000, Delay: 440 * time.Millisecond}
	wifi := &scenario.Trace{Rows: []scenario.Row{{Conditions: quick}, {At: slows, Conditions: slow}, {At: time.Hour}}}
	s := pathsScenario(t, ends, `{name: lte, up: {delay: 40ms}, down: {delay: 40ms}, metered: true},
      {name: wifi, up: {delay: 10ms}, down: {delay: 10ms}}`, "")
	s.Parties[0].Networks[1].Up.Trace, s.Parties[0].Networks[1].Down.Trace = wifi, wifi
	for i := range s.Parties {
		s.Parties[i].Media.VoiceOnly = scenario.Windows{{0, ends}}
	}
	lost := 0.0
	for seed := range uint64(calls) {
		c := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: time.Millisecond})
		c.Run(ends)
		for _, way := range [][2]string{{"tech", "clinic"}, {"clinic", "tech"}} {
			lost += (100 - 2*c.Heard(way[0], way[1]).Between(slows, ends).PerSecond()) / (2 * calls)
		}
	}
	if lost > 16 { // it is about 9, and 25 if sound is sent back there
		t.Errorf("%.1f%% of the sound was lost", lost)
	}
}

// No network of ours avoids that queue, and the metered one is the nearer.
func TestSoundAloneKeepsOffAMeteredNetworkThoughThePeersDownlinkDips(t *testing.T) {
	t.Parallel()
	keepsOffMeteredThroughThePeersDips(t, relayed, 0.12) // it is about 0.07, and 0.18 if that queue counts against the free network
}

func TestSoundAloneKeepsOffAMeteredNetworkThoughADirectPeersDownlinkDips(t *testing.T) {
	t.Parallel()
	need.Fix(t, "WF1")
	keepsOffMeteredThroughThePeersDips(t, "", 0.21) // it is about 0.27, and 0.17 if no wait counts against the free network
}

func keepsOffMeteredThroughThePeersDips(t *testing.T, core string, most float64) {
	s := pathsScenario(t, 30*time.Second, `{name: lte, up: {delay: 15ms}, down: {delay: 15ms}, metered: true},
      {name: wifi, up: {delay: 60ms}, down: {delay: 60ms}}`, core)
	wide := scenario.Conditions{Kbps: 20000}
	rows := []scenario.Row{{Conditions: wide}}
	for at := 6 * time.Second; at < s.Duration; at += 6 * time.Second {
		rows = append(rows, scenario.Row{At: at, Conditions: scenario.Conditions{Kbps: 40}}, scenario.Row{At: at + 900*time.Millisecond, Conditions: wide})
	}
	s.Parties[1].Networks[0].Down.Trace = &scenario.Trace{Rows: append(rows, scenario.Row{At: time.Hour})}
	for i := range s.Parties {
		s.Parties[i].Media.VoiceOnly = scenario.Windows{{0, s.Duration}}
	}
	metered, free := 0.0, 0.0
	for seed := range uint64(6) {
		c := simtest.StartWith(t, s, sim.Options{Seed: seed + 1, Jitter: 2 * time.Millisecond})
		c.Run(s.Duration)
		metered += float64(c.Link("tech/lte/up", 6*time.Second, s.Duration).OfferedBytes)
		free += float64(c.Link("tech/wifi/up", 6*time.Second, s.Duration).OfferedBytes)
	}
	if share := metered / (metered + free); share > most {
		t.Errorf("%.0f%% of what was sent was metered", 100*share)
	}
}
