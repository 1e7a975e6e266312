//go:build linux

package main

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// A job is one process, with a log of its own.
type job struct {
	name string
	lane *lane
	// expected is from the file of times, or zero.
	expected time.Duration
	// turns, if it is set, keeps it from running beside a job of its lane that has the same.
	turns string

	dir       string
	args, env []string

	// A job of Go tests has a suite, and tests that must each have a result.
	suite *suite
	tests []string
	// single is the one test that it is for. Without one, it is for all that no other job of the suite takes.
	single string
	// partOf names the job that it was split from.
	partOf string
	// framed is for a job whose output is that of go test -v=test2json.
	framed bool
	// inputs are the packages and folders whose changes can affect it. With none, any change can.
	inputs []string
}

// A suite is a package's tests in one mode.
type suite struct {
	mode *mode
	pkg  *pkg
	// apart has the tests that the package's own job leaves out, and named those that a rule names.
	apart, named []string
	// listed is what its program says that it has.
	listed []string
}

func (s *suite) String() string { return s.mode.name + " " + s.pkg.dir }

// goJobs plans the Go tests, before any is built. A timed package stays in one process, where its tests load each other as they do under go test.
// The dear tests of a simulated one get a process each, so that they do not wait for each other.
func goJobs(packages []*pkg, rules []rule, past times) (jobs []*job) {
	for _, m := range modes {
		for _, p := range packages {
			if !m.covers(p) {
				continue
			}
			s := &suite{mode: m, pkg: p}
			_, timed := past[s.String()]
			rest, apart := place(rules, m.name, p.dir, timed)
			s.named = slices.Sorted(maps.Keys(apart))
			if rest.virtual {
				for _, test := range past.testsOf(s) {
					apart[test] = rule{lane: rest}
				}
			}
			jobs = append(jobs, s.job(rest, ""))
			for _, test := range slices.Sorted(maps.Keys(apart)) {
				jobs = append(jobs, s.job(apart[test].lane, test))
				if !apart[test].again {
					s.apart = append(s.apart, test)
				}
			}
		}
	}
	return jobs
}

func (s *suite) job(l *lane, single string) *job {
	j := &job{name: strings.TrimSpace(s.String() + " " + single), lane: l, suite: s, single: single, dir: s.pkg.dir, framed: true}
	if !l.virtual {
		j.turns = s.pkg.dir // go test never asks a package to run beside itself
	}
	return j
}

// deal gives each job its tests, once the suites are listed, and leaves out the jobs that have none.
func deal(jobs []*job) (dealt []*job, err error) {
	for _, j := range jobs {
		if s := j.suite; s != nil {
			for _, test := range s.named {
				if s.listed != nil && !slices.Contains(s.listed, test) {
					return nil, fmt.Errorf("%s has no %s: rename it in internal/proving/ci/lanes.go too, or it would run in the wrong lane", s, test)
				}
			}
			j.tests = slices.DeleteFunc(slices.Clone(s.listed), func(test string) bool {
				if j.single == "" {
					return slices.Contains(s.apart, test)
				}
				return test != j.single
			})
			if len(j.tests) == 0 {
				continue
			}
		}
		dealt = append(dealt, j)
	}
	return dealt, nil
}

// mostInAPart keeps a part short. Many cheap tests do not call t.Parallel, and the endpoint's took ten minutes in a row under the race detector.
const mostInAPart = 16

// inParts splits each simulated job of many tests. Neighbours often cost alike, so it deals them out in turn.
func inParts(jobs []*job) (split []*job) {
	for _, j := range jobs {
		count := (len(j.tests) + mostInAPart - 1) / mostInAPart
		if count < 2 || !j.lane.virtual {
			split = append(split, j)
			continue
		}
		for n := range count {
			part := j.suite.job(j.lane, "")
			part.name, part.partOf = fmt.Sprintf("%s, part %d of %d", j.name, n+1, count), j.name
			for i := n; i < len(j.tests); i += count {
				part.tests = append(part.tests, j.tests[i])
			}
			split = append(split, part)
		}
	}
	return split
}

// oneByOne gives every simulated test a job of its own, to learn what each costs.
func oneByOne(jobs []*job) (split []*job) {
	for _, j := range jobs {
		if j.suite == nil || !j.lane.virtual {
			split = append(split, j)
			continue
		}
		for _, test := range j.tests {
			single := j.suite.job(j.lane, test)
			single.tests = []string{test}
			split = append(split, single)
		}
	}
	return split
}

// pageJobs has a job for each file that npm test runs.
func pageJobs(w workshop) (jobs []*job) {
	files, _ := filepath.Glob("clients/web/test/*.test.mjs")
	for _, file := range files {
		name := filepath.Base(file)
		jobs = append(jobs, &job{
			name: "page " + strings.TrimSuffix(name, ".test.mjs"), lane: page, dir: "clients/web", framed: true,
			args:   []string{"node", "--test", "--test-reporter=./test/reporter.mjs", "test/" + name},
			env:    []string{"CI_PROGRAMS=" + w.programs("page")},
			inputs: []string{"cmd/harborline", "clients/web/...", "examples/..."},
		})
	}
	return jobs
}

// checkJobs are the linters, and the other checks that are one command.
func checkJobs(readme string) []*job {
	check := func(name, command string, inputs ...string) *job {
		return &job{name: name, lane: simulations, args: []string{"bash", "-ec", command}, inputs: inputs}
	}
	jobs := []*job{
		check("gate", "scripts/gate", "internal/proving/sweep", "cmd/harborline/sweep.go", "scenarios/population.json", "scripts/gate"),
		check("cross-compile", `for target in android/arm64 ios/arm64 darwin/arm64 windows/amd64; do
				GOOS=${target%/*} GOARCH=${target#*/} CGO_ENABLED=0 go build . ./clients/phone
			done
			GOOS=darwin GOARCH=arm64 go build ./cmd/...`, "cmd/...", "clients/phone"),
	}
	for _, linter := range []string{"gofmt", "vet", "staticcheck", "eslint", "tsc", "shellcheck", "pyflakes"} {
		jobs = append(jobs, check("lint "+linter, ".ci/lint "+linter))
	}
	if readme != "" {
		// It runs as on a laptop: with a few cores, skipping the slow tests, and building its own nodes.
		env := []string{"CI=", "GOFLAGS=" + os.Getenv("GOFLAGS") + " -count=1"}
		jobs = append(jobs, &job{name: readme, lane: newcomer, args: strings.Fields(readme), env: env, inputs: []string{"go.mod"}})
	}
	return jobs
}
