//go:build linux

package main

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// planned returns the long mode's jobs for one package that has these tests.
func planned(dir string, rules []rule, past times, tests ...string) ([]*job, error) {
	jobs := slices.DeleteFunc(goJobs([]*pkg{{dir: dir, tested: true}}, rules, past), func(j *job) bool { return j.suite.mode.name != "long" })
	jobs[0].suite.listed = tests
	return deal(jobs)
}

func TestEachTestIsInOneJobOfTheRightLane(t *testing.T) {
	rules := []rule{
		{lane: simulations, packages: patterns{"sim/..."}},
		{lane: alone, mode: "long", packages: patterns{"db"}, tests: []string{"TestB"}},
		{lane: alone, packages: patterns{"db"}, tests: []string{"TestC"}, again: true},
		{lane: security, mode: "race", packages: patterns{"db"}},
		{lane: store, packages: patterns{"db"}},
	}
	past := times{"long sim/new TestB": time.Minute, "long sim/new TestGone": time.Minute, "long known": time.Second, "long known TestB": time.Minute}
	for dir, want := range map[string]string{
		"sim/new":   "simulations[TestA TestC] simulations[TestB] ",
		"db":        "store[TestA TestC] alone[TestB] alone[TestC] ",
		"known":     "shared[TestA TestB TestC] ",
		"db/new":    "alone[TestA TestB TestC] ",
		"simulacra": "alone[TestA TestB TestC] ",
	} {
		jobs, err := planned(dir, rules, past, "TestA", "TestB", "TestC")
		got := ""
		for _, j := range jobs {
			got += fmt.Sprintf("%s%v ", j.lane.name, j.tests)
		}
		if got != want {
			t.Errorf("%s: %s(%v), want %s", dir, got, err, want)
		}
	}
	if _, err := planned("db", rules, past, "TestA", "TestRenamed"); err == nil {
		t.Error("a test that a rule names was renamed, and nothing was said")
	}
}

func TestOnlySimulatedPackagesAreSplitAndNoTestIsLost(t *testing.T) {
	var tests []string
	for n := range 2*mostInAPart + 1 {
		tests = append(tests, fmt.Sprintf("Test%02d", n))
	}
	for l, want := range map[*lane]int{simulations: 3, store: 1} {
		jobs, _ := planned("p", []rule{{lane: l, packages: patterns{"p"}}}, nil, tests...)
		parts, logs := inParts(jobs), map[string]bool{}
		var dealt []string
		for _, j := range parts {
			dealt, logs[j.log()] = append(dealt, j.tests...), true
		}
		if slices.Sort(dealt); len(logs) != want || !slices.Equal(dealt, tests) {
			t.Errorf("%s: %d logs, want %d, and these tests: %v", l.name, len(logs), want, dealt)
		}
	}
}

func TestARuleMayNotTakeAParallelTestFromItsPeers(t *testing.T) {
	for _, again := range []bool{false, true} {
		jobs, _ := planned("db", []rule{{lane: alone, packages: patterns{"db"}, tests: []string{"TestB"}, again: again}}, nil, "TestA", "TestB")
		said := newTranscript(io.Discard, nil)
		fmt.Fprint(said, marker+"=== PAUSE TestB\n")
		if err := jobs[1].leftItsPeers(said.parallel); (err == nil) != again {
			t.Errorf("again is %v: %v", again, err)
		}
	}
}

func TestTheRulesNameWhatExists(t *testing.T) {
	for _, r := range rules {
		for _, dir := range r.packages {
			source := goSource(filepath.Join("../../..", strings.TrimSuffix(dir, "...")))
			if source == "" {
				t.Errorf("there is no package %s", dir)
			}
			for _, test := range r.tests {
				if !strings.Contains(source, "func "+test+"(") {
					t.Errorf("%s has no %s", dir, test)
				}
			}
		}
	}
}

func TestATestThatNoJobRanFailsTheRun(t *testing.T) {
	s := &suite{mode: modes[0], pkg: &pkg{dir: "p"}, listed: []string{"TestA", "TestB"}}
	r := &report{out: io.Discard, outcomes: []outcome{
		{job: s.job(shared, ""), results: map[string]string{"TestA": "PASS"}},
		{job: (&suite{mode: modes[1], pkg: s.pkg}).job(shared, ""), results: map[string]string{"TestB": "PASS"}},
	}}
	r.account([]*suite{s})
	if r.sumUp(1) {
		t.Fatal("it passed")
	}
	wantAll(t, r.failures[0], "long p", "no result: TestB")
}

func TestKeptTimesHaveTheDearSimulationsAndTheTimedJobs(t *testing.T) {
	s := &suite{mode: modes[0], pkg: &pkg{dir: "p"}}
	past := times{"long p TestNowCheap": time.Minute, "failed": time.Minute}
	past.learn([]outcome{
		{job: s.job(simulations, "TestNowCheap"), took: time.Minute, cpu: time.Second},
		{job: s.job(simulations, "TestDear"), took: time.Second, cpu: time.Minute},
		{job: &job{name: "timed", lane: store}, took: 3 * time.Second, cpu: time.Minute},
		{job: &job{name: "failed", lane: store}, err: io.EOF},
	})
	file := filepath.Join(t.TempDir(), "times")
	if err := past.write(file); err != nil {
		t.Fatal(err)
	}
	got, err := readTimes(file)
	if want := (times{"long p TestDear": time.Minute, "timed": 3 * time.Second, "failed": time.Minute}); !maps.Equal(got, want) {
		t.Errorf("%v (%v), want %v", got, err, want)
	}
}
