package promises

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const uplink = "sender/net/up"

// keepsGuards finishes a call, and fails on a missed guard as well as on a broken promise.
func keepsGuards(t *testing.T, call *simtest.Call) *check.Verdict {
	t.Helper()
	verdict := call.Finish()
	for _, missed := range verdict.Missed {
		t.Errorf("guard %s: %s", missed.Name, missed.What)
	}
	return verdict
}

func TestACleanLinkHasNoBadSeconds(t *testing.T) {
	t.Parallel()
	verdict := keepsGuards(t, simtest.StartWith(t, simtest.OneWay(t, 20*second, "{kbps: 3000, delay: 25ms}"), sim.Options{}))
	atMost(t, "the percentage of bad seconds", verdict.BadPct, 0)
}

func TestSevereLossLeavesAudioAndTheFloorOfVideo(t *testing.T) {
	t.Parallel()
	s := stepped(t, 30*second, 75000, step{0, 3000, 0}, step{5 * second, 500, 30})
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	video := call.Played("sender", "receiver")
	atMost(t, "the longest gap in seconds", video.LongestGap().Seconds(), 1)
	for from := 5 * second; from+5*second <= s.Duration; from += second {
		atLeast(t, fmt.Sprint("kbit/s from ", from), video.Between(from, from+5*second).Kbps(), 135)
	}
	atLeast(t, "audio frames a second", call.Heard("sender", "receiver").Between(5*second, s.Duration).PerSecond(), 0.95*50)
}

func TestAudioGoesOnAloneBelowTheFloor(t *testing.T) {
	t.Parallel()
	call := simtest.StartWith(t, stepped(t, 20*second, 10000, step{0, 1000, 0}, step{5 * second, 100, 0}), sim.Options{})
	call.Finish()
	atLeast(t, "audio frames a second", call.Heard("sender", "receiver").Between(8*second, 20*second).PerSecond(), 0.95*50)
}

func TestFullRateIsBackWithinTwoSecondsOfTheRoom(t *testing.T) {
	t.Parallel()
	for name, trouble := range map[string]step{
		"a cliff": {kbps: 400}, "severe loss": {kbps: 500, lossPct: 30}, "room for audio only": {kbps: 100}, "an outage": {},
	} {
		t.Run(name, func(t *testing.T) {
			trouble.at = 4 * second
			call := simtest.StartWith(t, stepped(t, 14*second, 75000, step{0, 3000, 0}, trouble, step{10 * second, 3000, 0}), sim.Options{})
			call.Finish()
			atLeast(t, "kbit/s", call.Played("sender", "receiver").Between(12*second, 14*second).Kbps(), 2250)
		})
	}
}

func TestRandomLossRaisesRepairAndLeavesTheRateUp(t *testing.T) {
	t.Parallel()
	for _, queueBytes := range []int{10000, 75000} {
		call := simtest.StartWith(t, stepped(t, 20*second, queueBytes, step{0, 3000, 0}, step{5 * second, 3000, 12}), sim.Options{})
		atMost(t, "the percentage of bad seconds", keepsGuards(t, call).AvoidablePct, 6)
		atLeast(t, "kbit/s", call.Played("sender", "receiver").Between(7*second, 20*second).Kbps(), 1700)
	}
}

// overflowEnds holds a sender to the limits on what it offers a link of kbps, from a time on.
func overflowEnds(t *testing.T, call *simtest.Call, from, to time.Duration, kbps float64) {
	t.Helper()
	for at := from; at < to; at += second {
		atMost(t, fmt.Sprint("the load at ", at), float64(call.Link(uplink, at, at+second).OfferedBytes)/125/kbps, 1.15)
	}
	all := call.Link(uplink, from, to)
	atMost(t, "the percentage of packets that overflow", 100*float64(all.OverflowDrops)/float64(all.OfferedPackets), 2)
}

func TestAnOverflowEndsWithinASecondOfTheNews(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		queueBytes int
		lossPct    float64
		late       time.Duration
	}{
		"a shallow queue":    {queueBytes: 10000},
		"with random loss":   {queueBytes: 10000, lossPct: 12},
		"with late feedback": {queueBytes: 75000, late: 2 * second},
	} {
		t.Run(name, func(t *testing.T) {
			s := stepped(t, 20*second, c.queueBytes, step{0, 3000, 0}, step{6 * second, 400, c.lossPct})
			s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{3 * second, s.Duration}, Min: c.late / 2, Max: c.late}}
			call := simtest.StartWith(t, s, sim.Options{})
			call.Finish()
			overflowEnds(t, call, 7*second+c.late, s.Duration, 400)
			atLeast(t, "kbit/s", call.Played("sender", "receiver").Between(12*second, s.Duration).Kbps(), 150)
		})
	}
}

// A policer shows no queue and lets trains through at line rate, so its drops look like random loss on a fast link.
func TestAPolicerIsNotTakenForRandomLoss(t *testing.T) {
	t.Parallel()
	s := simtest.OneWay(t, 25*second, "{kbps: 20000, delay: 25ms, policer: {kbps: 1000, burst_bytes: 20000}}")
	call := simtest.StartWith(t, s, sim.Options{})
	call.Finish()
	overflowEnds(t, call, 4*second, s.Duration, 1000)
	seen := call.Played("sender", "receiver").Between(4*second, s.Duration)
	atLeast(t, "kbit/s", seen.Kbps(), 600)
	atMost(t, "the longest gap in seconds", seen.LongestGap().Seconds(), 0.2)
}

func TestAnEncoderThatLagsAndHasOnlyKeyFramesStillGivesACall(t *testing.T) {
	t.Parallel()
	s := stepped(t, 40*second, 75000, step{0, 3000, 0}, step{8 * second, 600, 0}, step{18 * second, 3000, 0}, step{26 * second, 3000, 12})
	s.Parties[0].Encoder = scenario.Encoder{Lag: 300 * ms, KeyFramesOnly: true}
	call := simtest.StartWith(t, s, sim.Options{})
	atMost(t, "the percentage of bad seconds", call.Finish().AvoidablePct, 15)
	atMost(t, "the longest gap in seconds", call.Played("sender", "receiver").LongestGap().Seconds(), 2)
}

func TestLateFeedbackIsNeitherCongestionNorADeadLink(t *testing.T) {
	t.Parallel()
	s := simtest.OneWay(t, 25*second, "{kbps: 3000, delay: 25ms}")
	s.FeedbackDelay = []scenario.FeedbackDelay{{During: scenario.Window{5 * second, 20 * second}, Min: second, Max: 2 * second}}
	atMost(t, "the percentage of bad seconds", simtest.StartWith(t, s, sim.Options{}).Finish().BadPct, 0)
}

func TestProtectionOnTopOfTheBudgetMakesAnOverflowWorse(t *testing.T) {
	t.Parallel()
	s := stepped(t, 16*second, 10000, step{0, 3000, 0}, step{6 * second, 400, 0})
	run := func(o sim.Options) (drops, kbps float64) {
		call := simtest.StartWith(t, s, o)
		call.Finish()
		return float64(call.Link(uplink, 6*second, s.Duration).OverflowDrops), call.Played("sender", "receiver").Between(7*second, s.Duration).Kbps()
	}
	drops, kbps := run(sim.Options{})
	moreDrops, lessKbps := run(sim.Options{Overprotect: 6 * second})
	t.Logf("%.0f drops and %.0f kbit/s; with 40%% more protection, %.0f and %.0f", drops, kbps, moreDrops, lessKbps)
	atMost(t, "the share of its drops", drops/moreDrops, 0.9)
	atLeast(t, "the share of its picture", kbps/lessKbps, 1.2)
}

// gapsAtSevereLoss counts the calls, of 20, whose picture stops for over a second as severe loss sets in.
func gapsAtSevereLoss(t *testing.T, change func(*scenario.Scenario)) (long float64) {
	for n := range 20 {
		s := stepped(t, 9*second, 75000, step{0, 3000, 0}, step{5*second + time.Duration(n)*7*time.Millisecond, 500, 30})
		change(s)
		call := simtest.StartWith(t, s, sim.Options{Seed: uint64(n + 1)})
		if call.Finish(); call.Played("sender", "receiver").LongestGap() > second {
			long++
		}
	}
	return long
}

// bothWays makes the receiver send too, over a link like the sender's. Feedback then waits behind its media.
func bothWays(s *scenario.Scenario) {
	network := &s.Parties[0].Networks[0]
	network.Down, s.Parties[1].Send = network.Up, true
}

func TestSevereLossThatStartsBothWaysNeverStopsThePictureForASecond(t *testing.T) {
	need.Time(t)
	t.Parallel()
	atMost(t, "calls with a long gap", gapsAtSevereLoss(t, bothWays), 0)
}

func TestSevereLossNeverStopsASlowEncoderForASecond(t *testing.T) {
	t.Parallel()
	atMost(t, "calls with a long gap", gapsAtSevereLoss(t, func(s *scenario.Scenario) {
		s.Parties[0].Encoder = scenario.Encoder{KeyFramesOnly: true, Lag: 100 * time.Millisecond}
	}), 0)
}

// The spell is long enough for Finish to hold each stream to the whole promise.
func TestTheFloorHoldsWheneverSevereLossStarts(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for name, change := range map[string]func(*scenario.Scenario){"one way": func(*scenario.Scenario) {}, "both ways": bothWays} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for n := range 20 {
				s := stepped(t, 36*second, 75000, step{0, 3000, 0}, step{5*second + time.Duration(n)*49*ms, 500, 30})
				change(s)
				simtest.StartWith(t, s, sim.Options{Seed: uint64(n + 1)}).Finish()
			}
		})
	}
}

// The bottleneck spaces the packets out before the policer sees them.
func TestRepairDoesNotFeedAPolicerBehindABottleneck(t *testing.T) {
	t.Parallel()
	s := simtest.OneWay(t, 20*second, "{kbps: 1400, delay: 30ms}")
	s.Parties[1].Networks[0].Down.Policer = &scenario.Policer{Kbps: 630, BurstBytes: 50000}
	for seed := range uint64(5) {
		call := simtest.StartWith(t, s, sim.Options{Seed: seed + 1})
		call.Finish()
		offered := call.Link("receiver/net/down", 5*second, s.Duration).OfferedBytes
		atMost(t, "the load", float64(offered)/125/15/630, 1.15)
	}
}

// One connection would be held to about 900 kbit/s by that loss.
func TestAPictureOverTLSStaysSharpUnderLoss(t *testing.T) {
	t.Parallel()
	call := simtest.Start(t, `
name: hotel
duration: 20s
seed: 1
relays: [{id: a, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, networks: [{name: hotel, up: {kbps: 3000, loss_pct: 2, delay: 20ms, udp: blocked}, down: {kbps: 6000, loss_pct: 2, delay: 20ms, udp: blocked}}]}
  - {id: clinic, region: eu, networks: [{name: fibre, up: {kbps: 20000, delay: 5ms}, down: {kbps: 50000, delay: 5ms}}]}
core: [{between: [tech, clinic], blocked: true}]
`)
	call.Finish()
	atLeast(t, "kbit/s from the hotel", call.Played("tech", "clinic").Kbps(), 1500)
	atLeast(t, "kbit/s to the hotel", call.Played("clinic", "tech").Kbps(), 1500)
}
