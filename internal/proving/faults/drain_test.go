package faults_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
	"github.com/harborline/harborline/internal/proving/simtest"
)

const groupOfThree = `
name: sleeper
duration: 60s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}, {id: c, region: us, capacity: 10}]
parties:
  - {id: p0, region: eu, networks: [{name: n, up: {kbps: 600, delay: 20ms}, down: {kbps: 6000, delay: 20ms}}]}
  - {id: p1, region: eu, networks: [{name: n, up: {kbps: 600, delay: 20ms}, down: {kbps: 6000, delay: 20ms}}]}
  - {id: p2, region: eu, networks: [{name: n, up: {kbps: 600, delay: 20ms}, down: {kbps: 6000, delay: 20ms}}]}
core: [{between: [p0, p1], blocked: true}, {between: [p0, p2], blocked: true}, {between: [p1, p2], blocked: true}]
`

func TestADrainMovesAGroupOneOfWhichSleeps(t *testing.T) {
	need.Time(t)
	for _, c := range []struct {
		sleeper, awake scenario.Target
		asleepFor      time.Duration
	}{{"p0", "p1", 2 * time.Second}, {"p2", "p0", 2 * time.Second}, {"p1", "p0", 30 * time.Second}} {
		t.Run(fmt.Sprint(c.sleeper, " for ", c.asleepFor), func(t *testing.T) {
			t.Parallel()
			call := simtest.Start(t, groupOfThree)
			call.Run(4 * time.Second)
			call.Do(scenario.Event{Do: scenario.Pause, Target: c.sleeper})
			call.Run(c.asleepFor)
			call.Do(scenario.Event{Do: scenario.Drain, Target: "relay-of:" + c.awake})
			call.Run(20 * time.Second)
			var drained string
			for _, e := range record.All[record.Event](call.Records()[record.RunFile]) {
				drained = e.Hit[0]
			}
			held := false
			for _, e := range call.Records()[record.RelayFile(drained)] {
				switch e.Line.(type) {
				case record.Admit:
					held = true
				case record.Release:
					held = false
				}
			}
			if held {
				t.Errorf("20 s into its drain, %s still holds the call", drained)
			}
		})
	}
}

func TestASleeperFindsItsGroupAfterADrainHasMovedIt(t *testing.T) {
	need.Time(t)
	for sleeper, awake := range map[string]string{"p0": "p1", "p1": "p2", "p2": "p0"} {
		for _, asleepFor := range []time.Duration{3 * time.Second, 6 * time.Second, 9 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(sleeper, " for ", asleepFor), func(t *testing.T) {
				t.Parallel()
				sleepsThroughADrain(t, sleeper, awake, asleepFor, 0)
			})
		}
	}
}

// A sleep that is taken for a queue spoils only about one draw in ten, so this takes many.
func TestASleeperFindsItsGroupWhateverChanceDoes(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for placebo := uint64(1); placebo <= 150 && !t.Failed(); placebo++ {
		sleepsThroughADrain(t, "p1", "p2", 20*time.Second, placebo)
	}
}

func sleepsThroughADrain(t *testing.T, sleeper, awake string, asleepFor time.Duration, placebo uint64) {
	call := simtest.StartWith(t, simtest.Load(t, groupOfThree), sim.Options{Placebo: placebo})
	call.Run(4 * time.Second)
	call.Do(scenario.Event{Do: scenario.Pause, Target: scenario.Target(sleeper)})
	call.Do(scenario.Event{Do: scenario.Drain, Target: scenario.Target("relay-of:" + awake)})
	call.Run(asleepFor)
	call.Do(scenario.Event{Do: scenario.Resume, Target: scenario.Target(sleeper)})
	call.Run(5 * time.Second)
	woke := 4*time.Second + asleepFor
	for _, ends := range [][2]string{{sleeper, awake}, {awake, sleeper}} {
		if gap := call.Played(ends[0], ends[1]).Between(woke, woke+5*time.Second).LongestGap(); gap > 1500*time.Millisecond {
			t.Errorf("after the sleep, %s saw nothing of %s for %v", ends[1], ends[0], gap)
		}
	}
}

// The first waking is too short for a prompt echo, which would end the belief in a queue.
func TestASecondSleepIsNotTakenForAQueue(t *testing.T) {
	need.Time(t)
	t.Parallel()
	for placebo := range uint64(20) {
		awake := time.Duration(1+placebo) * 10 * time.Millisecond
		call := simtest.StartWith(t, simtest.Load(t, groupOfThree), sim.Options{Placebo: placebo})
		call.Run(4 * time.Second)
		for _, thenAwake := range []time.Duration{awake, 5 * time.Second} {
			call.Do(scenario.Event{Do: scenario.Pause, Target: "p1"})
			call.Run(20 * time.Second)
			call.Do(scenario.Event{Do: scenario.Resume, Target: "p1"})
			call.Run(thenAwake)
		}
		woke := 44*time.Second + awake
		for _, ends := range [][2]string{{"p1", "p2"}, {"p2", "p1"}} {
			if gap := call.Played(ends[0], ends[1]).Between(woke, woke+5*time.Second).LongestGap(); gap > 1500*time.Millisecond {
				t.Errorf("awake for %v between two sleeps: after them, %s saw nothing of %s for %v", awake, ends[1], ends[0], gap)
			}
		}
	}
}

// After 30 s nothing more is sent to the sleeper.
func TestALongSleeperTakesNothingFromTheOthersPictures(t *testing.T) {
	need.Time(t)
	t.Parallel()
	call := simtest.Start(t, strings.ReplaceAll(groupOfThree, "kbps: 600,", "kbps: 6000,"))
	call.Run(8 * time.Second)
	call.Do(scenario.Event{Do: scenario.Pause, Target: "p2"})
	call.Run(38 * time.Second)
	if kbps := call.Played("p0", "p1").Between(40*time.Second, 46*time.Second).Kbps(); kbps < 2000 {
		t.Errorf("%.0f kbit/s play", kbps)
	}
	call.Do(scenario.Event{Do: scenario.Resume, Target: "p2"})
	call.Run(4 * time.Second)
	if gap := call.Played("p0", "p2").Between(46*time.Second, 50*time.Second).LongestGap(); gap > 1500*time.Millisecond {
		t.Errorf("after the sleep, it saw nothing for %v", gap)
	}
}

// A new TCP connection is given less than the last had earned. That is still ample for the frames of a still scene.
func TestADrainDoesNotFreezeAStillSceneOverTCP(t *testing.T) {
	t.Parallel()
	c := simtest.Start(t, `
name: still
duration: 10s
relays: [{id: a, region: eu, capacity: 10}, {id: b, region: eu, capacity: 10}]
parties:
  - {id: tech, region: eu, media: {still: [[0s, 10s]]}, networks: [{name: n, up: {udp: blocked, delay: 5ms}, down: {udp: blocked, delay: 5ms}}]}
  - {id: clinic, region: eu, media: {still: [[0s, 10s]]}, networks: [{name: n, up: {udp: blocked, delay: 5ms}, down: {udp: blocked, delay: 5ms}}]}
`)
	c.Run(6 * time.Second)
	c.Do(scenario.Event{Do: scenario.Drain, Target: "relay-of:tech"})
	c.Run(2 * time.Second)
	if moved := moves(c, "tech", 6*time.Second); len(moved) != 1 {
		t.Errorf("it moved to %q, want one move", moved)
	}
	expectGaps(t, c, 200*time.Millisecond)
}
