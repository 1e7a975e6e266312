//go:build linux

package main

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// A workshop is the folder that all is built into, once, so that little is compiled or linked beside a timed test.
type workshop struct{ dir string }

// programs is a folder of the programs of cmd/, for localtest and the page's harness.
func (w workshop) programs(kind string) string { return filepath.Join(w.dir, "cmd"+kind) + "/" }

func (w workshop) binary(mode, dir string) string {
	return filepath.Join(w.dir, mode, url.PathEscape(dir), filepath.Base(dir)+".test")
}

// buildJobs build what the other jobs need.
func (w workshop) buildJobs(jobs []*job) (builds []*job, err error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	// Builds for one target take turns. Side by side, each would compile all that they have in common.
	add := func(name string, env []string, args ...string) {
		target := fmt.Sprint(env, slices.Contains(args, "-race"))
		if name = "build " + name; !slices.ContainsFunc(builds, func(j *job) bool { return j.name == name }) {
			builds = append(builds, &job{name: name, lane: building, turns: target, env: env, args: args})
		}
	}
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	for _, m := range modes {
		var dirs []string
		for _, s := range suitesOf(jobs) {
			if s.mode == m {
				dirs = append(dirs, "./"+s.pkg.dir)
			}
		}
		if len(dirs) > 0 {
			// go test -c refuses two packages of one name. So go test builds and vets them as usual, and hands each program to keep.
			keeper := fmt.Sprintf("'%s' keep '%s' '%s' %s", self, root, w.dir, m.name)
			add(m.name, m.goEnv(), slices.Concat([]string{"go", "test", "-count=1", "-exec", keeper}, m.flags, dirs)...)
		}
	}
	for _, j := range jobs {
		switch {
		case j.lane == page:
			add("page", nil, "go", "build", "-o", w.programs("page"), "./cmd/harborline", "./examples/...")
			// The page's program compiles this as it starts, and will find it in the cache.
			add("wasm", []string{"GOOS=wasip1", "GOARCH=wasm", "CGO_ENABLED=0"},
				"go", "build", "-buildmode=c-shared", "-trimpath", "-buildvcs=false", "-o", os.DevNull, "./clients/web/endpoint")
		case j.suite != nil && !j.lane.virtual:
			m := j.suite.mode
			add(strings.TrimSpace("nodes "+m.arch), m.goEnv(), "go", "build", "-buildvcs=false", "-ldflags=-s", "-o", w.programs(m.arch), "./cmd/...")
		}
	}
	return builds, nil
}

// keep stands in for a test program, in its package's folder, and copies it to the workshop.
func keep(root, into, mode, program string) error {
	here, err := os.Getwd()
	if err != nil {
		return err
	}
	dir, err := filepath.Rel(root, here)
	if err != nil {
		return err
	}
	to := workshop{into}.binary(mode, dir)
	data, err := os.ReadFile(program)
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(filepath.Dir(to), 0o755), os.WriteFile(to, data, 0o755))
}

func suitesOf(jobs []*job) (suites []*suite) {
	for _, j := range jobs {
		if j.suite != nil && !slices.Contains(suites, j.suite) {
			suites = append(suites, j.suite)
		}
	}
	return suites
}

// list asks each suite's program for its tests. One that cannot say is left unlisted.
func (w workshop) list(suites []*suite) error {
	var all errgroup.Group
	all.SetLimit(runtime.GOMAXPROCS(0))
	failures := make([]error, len(suites))
	for i, s := range suites {
		all.Go(func() error {
			cmd := exec.Command(w.binary(s.mode.name, s.pkg.dir), "-test.list=^(Test|Fuzz|Example)")
			cmd.Dir, cmd.Env = s.pkg.dir, slices.Concat(os.Environ(), s.mode.env)
			out, err := outputOf(cmd)
			if err != nil {
				failures[i] = fmt.Errorf("%s has no results: %w", s, err)
				return nil
			}
			s.listed = slices.DeleteFunc(strings.Fields(out), func(test string) bool { return !s.mode.runs(s.pkg, test) })
			return nil
		})
	}
	return errors.Join(all.Wait(), errors.Join(failures...))
}

// equip gives a job of Go tests its command, which is the one that go test would run.
func (w workshop) equip(j *job) {
	m := j.suite.mode
	j.args = []string{
		w.binary(m.name, j.suite.pkg.dir), "-test.paniconexit0", "-test.v=test2json",
		fmt.Sprint("-test.timeout=", j.lane.timeout()), "-test.run=^(" + strings.Join(j.tests, "|") + ")$",
	}
	j.env = slices.Concat(m.env, m.goEnv())
	switch {
	case !j.lane.virtual:
		j.env = append(j.env, "CI_PROGRAMS="+w.programs(m.arch))
	case m.name == "long":
		j.env = append(j.env, "GOGC=400") // a simulated call's heap is small and short-lived, and this saves a tenth of its CPU
	}
}
