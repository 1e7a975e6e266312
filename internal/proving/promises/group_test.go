package promises

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/rare"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

// groupOf is a call between a doctor and a surgeon on wide links, and a patient on the given network.
func groupOf(network string) string {
	const wide = "{name: wire, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}"
	return `duration: 15s
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: doctor, region: eu, networks: [` + wide + `]}
  - {id: surgeon, region: eu, networks: [` + wide + `]}
  - {id: patient, region: eu, networks: [` + network + `]}
`
}

func settledKbps(call *simtest.Call, from, to string) float64 {
	return call.Played(from, to).Between(5*time.Second, 15*time.Second).Kbps()
}

func TestASenderUploadsOnceForAllItsReceivers(t *testing.T) {
	call := simtest.Start(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: {kbps: 20000, delay: 20ms}}"))
	call.Finish()
	for _, to := range []string{"doctor", "surgeon"} {
		if got := settledKbps(call, "patient", to); got < 1400 {
			t.Errorf("%s saw %.0f kbit/s of a 2,000 kbit/s uplink", to, got)
		}
	}
}

func TestSendersShareAThinDownlinkFairly(t *testing.T) {
	call := simtest.Start(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: {kbps: 1600, delay: 20ms}}"))
	call.Finish()
	a, b := settledKbps(call, "doctor", "patient"), settledKbps(call, "surgeon", "patient")
	if min(a, b) < 0.6*max(a, b) || a+b < 1000 {
		t.Errorf("1,600 kbit/s was shared as %.0f and %.0f", a, b)
	}
}

func TestOneBadPartyDoesNotLowerTheOthers(t *testing.T) {
	for trouble, down := range map[string]string{
		"thin":    "{kbps: 700, delay: 20ms}",
		"lossy":   "{kbps: 3000, loss_pct: 20, delay: 20ms}",
		"policed": "{delay: 20ms, policer: {kbps: 1500, burst_bytes: 30000}}",
	} {
		call := simtest.Start(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: "+down+"}"))
		call.Finish()
		if got := settledKbps(call, "doctor", "surgeon"); got < 2250 {
			t.Errorf("beside a %s downlink, the others saw %.0f kbit/s of each other", trouble, got)
		}
	}
}

func TestAGroupIsHeardThroughAFailoverWithLateFeedback(t *testing.T) {
	need.Time(t)
	// On the new relay nothing is acknowledged for seconds, which one path's forecast takes for a queue.
	for seed := range uint64(6) {
		s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 6900, delay: 36ms}, down: {kbps: 3400, loss_pct: 5, delay: 36ms}}"))
		s.Relays = append(s.Relays, scenario.Relay{ID: "b", Region: "eu", Capacity: 10})
		s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{3 * time.Second, s.Duration}, Min: time.Second, Max: 2 * time.Second}}
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Run(10 * time.Second)
		call.Kill("relay-of:doctor")
		call.Finish()
		for _, pair := range [][2]string{{"doctor", "patient"}, {"patient", "doctor"}, {"surgeon", "doctor"}} {
			if gap := call.Heard(pair[0], pair[1]).Between(9*time.Second, 15*time.Second).LongestGap(); gap > 500*time.Millisecond {
				t.Errorf("seed %d: %s did not hear %s for %v", seed+1, pair[1], pair[0], gap)
			}
		}
	}
}

func TestAGroupStaysSharpOverARadioThatHoldsPackets(t *testing.T) {
	s := simtest.Load(t, groupOf("{name: lte, up: {kbps: 4000, delay: 25ms}, down: {delay: 25ms}}"))
	// It passes 3,000 kbit/s on average, but nothing for 100 ms in every 600.
	s.Parties[2].Networks[0].Down.Trace = &scenario.Trace{Rows: []scenario.Row{
		{Conditions: scenario.Conditions{Kbps: 3600}}, {At: 500 * time.Millisecond}, {At: 600 * time.Millisecond},
	}}
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	if got := settledKbps(call, "doctor", "patient"); got < 800 {
		t.Errorf("of its half of 3,000 kbit/s, the patient saw %.0f", got)
	}
}

func TestAGroupDoesNotOverrunATokenBucket(t *testing.T) {
	need.Time(t)
	for down, nurse := range map[string]string{
		"1600": "up: {kbps: 3000, loss_pct: 7, delay: 30ms}, down: {delay: 30ms}",
		"1500": "up: {kbps: 2500, loss_pct: 8, delay: 35ms}, down: {delay: 35ms}",
	} {
		s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: {kbps: "+down+", delay: 20ms}}")+
			"  - {id: nurse, region: eu, networks: [{name: lte, "+nurse+"}]}\n")
		s.Duration = 30 * time.Second
		if v := simtest.StartWith(t, s, sim.Options{BucketBytes: 3000}).Finish(); v.AvoidablePct > 15 {
			t.Errorf("behind %s kbit/s, %s had %.0f%% bad seconds", down, v.Worst, v.AvoidablePct)
		}
	}
}

func TestAGroupYieldsToTrafficThatDoesNot(t *testing.T) {
	s := simtest.Load(t, groupOf("{name: dsl, up: {kbps: 2000, delay: 20ms}, down: {kbps: 6000, cross_kbps: 4400, delay: 20ms}}"))
	s.Duration = 30 * time.Second
	if v := simtest.StartWith(t, s, sim.Options{}).Finish(); v.AvoidablePct > 30 {
		t.Errorf("%s had %.0f%% bad seconds", v.Worst, v.AvoidablePct)
	}
}

func groupWithAThinUplinkOverTLS(t *testing.T) *scenario.Scenario {
	s := simtest.Load(t, groupOf("{name: hotel, up: {kbps: 470, delay: 40ms, udp: blocked}, down: {kbps: 6000, delay: 40ms, udp: blocked}}")+
		"  - {id: nurse, region: eu, networks: [{name: lte, up: {kbps: 3000, delay: 30ms}, down: {delay: 30ms}}]}\n")
	s.Relays = append(s.Relays, scenario.Relay{ID: "b", Region: "eu", Capacity: 10}, scenario.Relay{ID: "c", Region: "us", Capacity: 10})
	far := scenario.Clean()
	far.Delay = 50 * time.Millisecond
	for i, p := range s.Parties {
		s.Core = append(s.Core, scenario.Core{Between: [2]string{p.ID, "c"}, Link: far})
		for _, other := range s.Parties[:i] {
			s.Core = append(s.Core, scenario.Core{Between: [2]string{p.ID, other.ID}, Blocked: true, Link: far})
		}
	}
	return s
}

// groupsLoseTheirRegion returns the mean failover of each call's slowest stream, and how many calls resumed late. Nothing else may be broken.
func groupsLoseTheirRegion(t *testing.T, firstSeed, calls uint64) (meanMs, late float64) {
	s := groupWithAThinUplinkOverTLS(t)
	for seed := firstSeed; seed < firstSeed+calls; seed++ {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed})
		call.Run(9 * time.Second)
		call.Kill("region:eu")
		verdict := call.Verdict()
		if meanMs += float64(slices.Max(verdict.FailoverMs)) / float64(calls); len(verdict.Broken) > 0 {
			late++
		}
		for _, f := range verdict.Broken {
			if f.Stall == nil {
				t.Errorf("seed %d: %s: %s", seed, f.Name, f.What)
			}
		}
	}
	return meanMs, late
}

func TestAGroupOutlivesItsRegionWithAThinUplinkOverTLS(t *testing.T) {
	rare.Bug(t, "", 24, func(t *testing.T, seed uint64) rare.Reading {
		_, late := groupsLoseTheirRegion(t, seed, 1)
		return rare.AtMost("the number of calls that resumed late", late, 0)
	})
}

func TestAnyFourGroupsOutliveTheirRegionWithSlack(t *testing.T) {
	rare.Bug(t, "T3", 8, func(t *testing.T, seed uint64) rare.Reading {
		mean, _ := groupsLoseTheirRegion(t, 4*seed-3, 4)
		return rare.AtMost("the slowest stream's mean failover, in ms,", mean, 1000)
	})
}

// The slowest stream takes about 950 ms, and the mean of 24 strays from that by 45. About one call in a hundred is late.
func TestManyGroupsOutliveTheirRegionWithAThinUplinkOverTLS(t *testing.T) {
	need.Time(t)
	t.Parallel()
	mean, late := groupsLoseTheirRegion(t, 1, 24)
	atMost(t, "the number of calls that resumed late, of 24,", late, 2)
	atMost(t, "the slowest stream's mean failover, in ms,", mean, 1100)
}
