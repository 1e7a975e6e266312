//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"
)

const (
	timesFile = ".ci/times"
	timesHead = "# Seconds that each job took: of CPU in virtual time, and of the clock otherwise. They set the order of the queues. `.ci/run --keep-times` writes them.\n"
	// dear is the CPU time from which a simulated test is worth a job of its own.
	dear = 20 * time.Second
)

// times has what jobs took, by name. A wrong one costs time, and never a test.
type times map[string]time.Duration

func readTimes(file string) (times, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	past := times{}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		name, number, _ := strings.Cut(strings.TrimSpace(line), "\t")
		seconds, err := strconv.Atoi(number)
		if err != nil {
			return nil, fmt.Errorf("%s: %q is not a name, a tab and seconds", file, line)
		}
		past[name] = time.Duration(seconds) * time.Second
	}
	return past, nil
}

func (past times) write(file string) error {
	text := []byte(timesHead)
	for _, name := range slices.Sorted(maps.Keys(past)) {
		text = fmt.Appendf(text, "%s\t%.0f\n", name, max(1, past[name].Seconds()))
	}
	return os.WriteFile(file, text, 0o644)
}

// testsOf returns a suite's tests that have times of their own.
func (past times) testsOf(s *suite) (tests []string) {
	for name := range past {
		if test, ok := strings.CutPrefix(name, s.String()+" "); ok {
			tests = append(tests, test)
		}
	}
	return tests
}

// learn takes in the jobs that passed. Simulated tests that are not dear are left to their package's job.
func (past times) learn(outcomes []outcome) {
	for _, o := range outcomes {
		switch {
		case o.err != nil:
		case !o.lane.virtual:
			past[o.name] = o.took
		case o.suite != nil && o.cpu < dear:
			delete(past, o.name)
		default:
			past[o.name] = o.cpu
		}
	}
}
