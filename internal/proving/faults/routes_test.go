package faults_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const spoils = 6 * time.Second

var (
	cleanRoute  = scenario.Conditions{Kbps: 100000}
	routeFaults = map[string]scenario.Conditions{
		"throttled": {Kbps: 600}, "lossy": {Kbps: 100000, LossPct: 25}, "slow": {Kbps: 100000, Delay: 450 * time.Millisecond},
	}
	nearRelays = []string{"a", "b", "c"}
)

// routesScenario has three relays near and one far, which is more than a party watches.
func routesScenario(t *testing.T, network, rest string) *scenario.Scenario {
	s := pathsScenario(t, time.Minute, network, rest)
	s.Relays[2].Region = "eu"
	s.Relays = append(s.Relays, scenario.Relay{ID: "d", Region: "us", Capacity: 9})
	for _, p := range s.Parties {
		s.Core = append(s.Core, scenario.Core{Between: [2]string{p.ID, "d"}, Link: scenario.Link{Kbps: cleanRoute.Kbps, Delay: 40 * time.Millisecond, QueueBytes: 1e6, LossBurst: 1}})
	}
	return s
}

// spoil gives the technician's routes to some nodes a fault, until it heals.
func spoil(s *scenario.Scenario, fault scenario.Conditions, heals time.Duration, nodes ...string) {
	trace := &scenario.Trace{Rows: []scenario.Row{{Conditions: cleanRoute}, {At: spoils, Conditions: fault}, {At: heals, Conditions: cleanRoute}, {At: 2 * time.Hour}}}
	for _, node := range nodes {
		between := [2]string{"tech", node}
		link := scenario.Link{Trace: trace, Delay: 10 * time.Millisecond, QueueBytes: 1e6, LossBurst: 1}
		if fault.Kbps < cleanRoute.Kbps {
			link.QueueBytes = 30000
		}
		if i := slices.IndexFunc(s.Core, func(c scenario.Core) bool { return c.Between == between }); i >= 0 {
			link.Delay, s.Core = s.Core[i].Link.Delay, slices.Delete(s.Core, i, i+1)
		}
		s.Core = append(s.Core, scenario.Core{Between: between, Link: link})
	}
}

func allBut(relay string) []string {
	return slices.DeleteFunc([]string{"a", "b", "c", "d"}, func(id string) bool { return id == relay })
}

func startSurveying(t *testing.T, s *scenario.Scenario, o sim.Options) *simtest.Call {
	o.Features, o.Jitter = feature.Legs, sim.UsualJitter
	return simtest.StartWith(t, s, o)
}

// playsBy returns the path by which a party last played something.
func playsBy(c *simtest.Call, party string) (path string) {
	for _, p := range record.All[record.Play](c.Records()[party]) {
		path = p.Path
	}
	return path
}

func expectBy(t *testing.T, c *simtest.Call, relays ...string) {
	t.Helper()
	for _, party := range []string{"tech", "clinic"} {
		if by := playsBy(c, party); !slices.ContainsFunc(relays, func(id string) bool { return by == "relay:"+id }) {
			t.Errorf("%s plays by %s, want one of the relays %v", party, by, relays)
		}
	}
}

func TestACallFindsTheOneRelayWhoseRouteIsClean(t *testing.T) {
	need.Time(t)
	lateNews := relayed + "feedback_delay: [{during: [3s, 60s], min: 1s, max: 2s}]\n"
	for _, kind := range []struct {
		name, rest    string
		group, direct bool
		within        time.Duration
	}{
		{name: "a pair", rest: relayed, within: 5 * time.Second},
		{name: "a group", rest: relayed, group: true, within: 5 * time.Second},
		{name: "a direct pair", direct: true, within: 10 * time.Second},
		{name: "late feedback", rest: lateNews, within: 15 * time.Second},
	} {
		for name, fault := range routeFaults {
			for _, clean := range nearRelays {
				t.Run(fmt.Sprint(kind.name, ", ", name, " but to ", clean), func(t *testing.T) {
					t.Parallel()
					s := routesScenario(t, lte+"}", kind.rest)
					if kind.group {
						third := s.Parties[1]
						third.ID = "expert"
						s.Parties, s.Core = append(s.Parties, third), append(s.Core, scenario.Core{Between: [2]string{"tech", third.ID}, Blocked: true, Link: scenario.Clean()})
					}
					if spoil(s, fault, time.Hour, allBut(clean)...); kind.direct {
						spoil(s, fault, time.Hour, "clinic")
					}
					c := startSurveying(t, s, sim.Options{})
					c.Run(spoils + kind.within)
					expectBy(t, c, clean)
				})
			}
		}
	}
}

func TestACallGoesAbroadWhileItsRegionsRoutesAreBadAndThenComesBack(t *testing.T) {
	need.Time(t)
	const heals = 20 * time.Second
	for name, fault := range routeFaults {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := routesScenario(t, lte+"}", relayed)
			spoil(s, fault, heals, nearRelays...)
			c := startSurveying(t, s, sim.Options{})
			c.Run(spoils + 6*time.Second)
			for at := spoils + 6*time.Second; at < heals && !t.Failed(); at += time.Second {
				expectBy(t, c, "d")
				c.Run(time.Second)
			}
			c.Run(20 * time.Second)
			expectBy(t, c, nearRelays...)
		})
	}
}

// onlyClean starts a relayed pair whose routes to all but one relay have been changed so.
func onlyClean(t *testing.T, network, clean string, change func(*scenario.Link)) *simtest.Call {
	s := routesScenario(t, network, relayed)
	spoil(s, cleanRoute, time.Hour, allBut(clean)...)
	for i, c := range s.Core {
		if c.Link.Trace != nil {
			change(&s.Core[i].Link)
		}
	}
	return startSurveying(t, s, sim.Options{})
}

func TestACallLeavesRoutesWithAPolicerOrABucket(t *testing.T) {
	need.Time(t)
	for name, change := range map[string]func(*scenario.Link){
		"a policer": func(k *scenario.Link) { k.Policer = &scenario.Policer{Kbps: 600, BurstBytes: 10000} },
		"a shaper":  func(k *scenario.Link) { k.Trace, k.Kbps, k.BucketBytes, k.QueueBytes = nil, 600, 1500, 30000 },
	} {
		for _, clean := range nearRelays {
			t.Run(fmt.Sprint(name, " but to ", clean), func(t *testing.T) {
				t.Parallel()
				c := onlyClean(t, lte+"}", clean, change)
				c.Run(8 * time.Second)
				expectBy(t, c, clean)
			})
		}
	}
}

func TestACallOverTLSFindsTheOneRelayWhoseRouteIsClean(t *testing.T) {
	need.Time(t)
	const blocked = "{name: n, up: {kbps: 6000, delay: 25ms, udp: blocked}, down: {kbps: 12000, delay: 25ms, udp: blocked}}"
	for name, fault := range routeFaults {
		for _, clean := range nearRelays {
			t.Run(fmt.Sprint(name, " but to ", clean), func(t *testing.T) {
				t.Parallel()
				s := routesScenario(t, blocked, relayed)
				spoil(s, fault, time.Hour, allBut(clean)...)
				c := startSurveying(t, s, sim.Options{})
				c.Run(spoils + 12*time.Second)
				expectBy(t, c, clean)
			})
		}
	}
}

func TestThePictureIsSharpWithinASecondOfLeavingAThrottledRoute(t *testing.T) {
	need.Time(t)
	for _, clean := range nearRelays {
		t.Run(clean, func(t *testing.T) {
			t.Parallel()
			s := routesScenario(t, lte+"}", relayed)
			spoil(s, routeFaults["throttled"], time.Hour, allBut(clean)...)
			c := startSurveying(t, s, sim.Options{})
			c.Run(spoils)
			for waited := 0; playsBy(c, "clinic") != "relay:"+clean && waited < 50; waited++ {
				c.Run(100 * time.Millisecond)
			}
			played := func() (bytes int) {
				for _, p := range record.All[record.Play](c.Records()["clinic"]) {
					bytes += p.Bytes
				}
				return bytes
			}
			before := played()
			c.Run(time.Second)
			if kbps := (played() - before) / 125; kbps < 1000 {
				t.Errorf("%d kbit/s played in the second after the move, want 1,000", kbps)
			}
		})
	}
}

// What goes to relays that have no seat of the call's is two thirds of a round, and most of what is routine.
func TestExploringMovesNoCallWhoseAccessLinkIsToBlameAndCostsLittle(t *testing.T) {
	need.Time(t)
	for _, link := range []struct {
		name, way string
		most      float64
	}{
		{"good", "kbps: 6000", 0.01}, {"thin", "kbps: 500", 0.05}, {"lossy", "kbps: 3000, loss_pct: 12", 0.05}, {"shaped", "kbps: 700, bucket_bytes: 3000", 0.05},
		{"policed", "kbps: 6000, policer: {kbps: 600, burst_bytes: 10000}", 0.05}, {"thin, over TLS", "kbps: 600, udp: blocked", 0.05},
	} {
		t.Run(link.name, func(t *testing.T) {
			t.Parallel()
			sent := map[string]float64{}
			count := func(_ time.Duration, from, to string, size int) bool {
				if from == "tech" {
					sent[to] += float64(size)
				}
				return false
			}
			c := startSurveying(t, routesScenario(t, fmt.Sprintf("{name: n, up: {%s, delay: 25ms}, down: {%[1]s, delay: 25ms}}", link.way), relayed), sim.Options{Drops: count})
			c.Run(3 * time.Second)
			home := playsBy(c, "tech")[len("relay:"):]
			c.Run(37 * time.Second)
			expectBy(t, c, home)
			elsewhere := 0.0
			for _, id := range allBut(home) {
				elsewhere += sent[id]
			}
			if link.name != "policed" { // whose trains go only to other relays
				elsewhere *= 1.5
			}
			if share := elsewhere / sent[home]; share > link.most {
				t.Errorf("exploring took %.1f%% of the bytes, want at most %.0f%%", 100*share, 100*link.most)
			} else {
				t.Logf("%.2f%%", 100*share)
			}
		})
	}
}
