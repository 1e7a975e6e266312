// Package simtest runs simulated calls in tests. A test that fails prints its
// seed and leaves its scenario and records in t.ArtifactDir(); see go test -artifacts.
package simtest

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/sim"
)

// A Call is a simulated call that a test steps through.
type Call struct {
	// Rule is what its failovers are judged by.
	Rule check.Rule

	t        testing.TB
	scenario *scenario.Scenario
	world    *sim.World
}

// Load reads a scenario from a file or, if it has more than one line, from the text itself.
func Load(t testing.TB, fileOrText string) *scenario.Scenario {
	t.Helper()
	load := scenario.Load
	if strings.Contains(fileOrText, "\n") {
		load = func(text string) (*scenario.Scenario, error) { return scenario.Parse("inline.yaml", []byte(text)) }
	}
	s, err := load(fileOrText)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// OneWay returns a call from "sender" to "receiver" whose only bottleneck is the
// link that up spells, such as "{kbps: 800, delay: 25ms}". Feedback takes 25 ms.
func OneWay(t testing.TB, duration time.Duration, up string) *scenario.Scenario {
	t.Helper()
	return Load(t, fmt.Sprintf(`name: one-way
duration: %v
parties:
  - {id: sender, region: eu, networks: [{name: net, up: %s, down: {delay: 25ms}}]}
  - {id: receiver, region: eu, send: false, networks: [{name: net, up: {}, down: {}}]}
core: [{between: [sender, receiver], link: {}}]
`, duration, up))
}

// Start begins the call in a scenario's file or text.
func Start(t testing.TB, fileOrText string) *Call {
	t.Helper()
	return StartWith(t, Load(t, fileOrText), sim.Options{})
}

// StartWith begins a call.
func StartWith(t testing.TB, s *scenario.Scenario, o sim.Options) *Call {
	t.Helper()
	own := *s
	own.Seed, own.Events = cmp.Or(o.Seed, s.Seed), slices.Clone(s.Events)
	world, err := sim.New(&own, o)
	if err != nil {
		t.Fatal(err)
	}
	c := &Call{t: t, scenario: &own, world: world}
	artifacts := t.ArtifactDir()
	t.Cleanup(func() { c.keepIfFailed(artifacts) })
	return c
}

func (c *Call) keepIfFailed(artifacts string) {
	if !c.t.Failed() {
		return
	}
	dir, err := os.MkdirTemp(artifacts, "call")
	if err == nil {
		err = cmp.Or(c.Records().Save(dir), c.scenario.Save(filepath.Join(dir, "scenario.yaml")))
	}
	if err != nil {
		c.t.Log(err)
	}
	c.t.Logf("%s with seed %d: records are in %s", c.scenario.Name, c.scenario.Seed, dir)
}

// Run lets d more pass.
func (c *Call) Run(d time.Duration) { c.world.Run(c.world.Now() + d) }

// Do applies an event now, and adds it to the scenario that the call is checked against.
func (c *Call) Do(e scenario.Event) {
	e.At = c.world.Now()
	c.scenario.Events = append(c.scenario.Events, e)
	slices.SortStableFunc(c.scenario.Events, func(a, b scenario.Event) int { return cmp.Compare(a.At, b.At) })
	c.world.Apply(e)
}

// BlockUDP makes a link carry only TCP from now on. The scenario does not record that, so the call cannot be judged by it.
func (c *Call) BlockUDP(link string) { c.world.BlockUDP(link) }

// Kill kills a target now.
func (c *Call) Kill(target scenario.Target) { c.Do(scenario.Event{Do: scenario.Kill, Target: target}) }

// Finish runs the call to its end, fails the test if any promise was broken, and returns the verdict.
func (c *Call) Finish() *check.Verdict {
	c.t.Helper()
	verdict := c.Verdict()
	if err := verdict.Err(); err != nil {
		c.t.Error(err)
	}
	return verdict
}

// Verdict is Finish for a test that expects something to be broken.
func (c *Call) Verdict() *check.Verdict {
	c.t.Helper()
	verdict, err := check.RunBy(c.Rule, c.scenario, c.world.Finish())
	if err != nil {
		c.t.Fatal(err)
	}
	return verdict
}

// Records returns what has been recorded so far.
func (c *Call) Records() record.Run { return c.world.Records() }

// Link adds up the whole seconds between two times on an access link, such as "sender/net/up".
func (c *Call) Link(name string, from, to time.Duration) (sum record.Link) {
	for micros, line := range record.All[record.Link](c.Records()[record.LinksFile]) {
		if end := sim.SinceStart(micros); line.Link == name && from < end && end <= to {
			sum.OfferedBytes += line.OfferedBytes
			sum.OfferedPackets += line.OfferedPackets
			sum.DeliveredBytes += line.DeliveredBytes
			sum.OverflowDrops += line.OverflowDrops
			sum.RandomDrops += line.RandomDrops
			sum.CrossBytes += line.CrossBytes
		}
	}
	return sum
}
