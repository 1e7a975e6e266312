//go:build linux

// Ci runs every check of the project, for .ci/run, in the repository's root.
//
// It builds each test program once. Then it runs the simulations on all cores, the longest first, and after them the timed tests,
// in lanes that each have cores of their own. It fails unless every test has a result. CONTRIBUTING.md says how to use it.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

// options choose the jobs. With none, all run.
type options struct {
	changed         bool
	base, readme    string
	lanes           []string
	job             string
	list, keepTimes bool
}

func main() {
	var err error
	if len(os.Args) > 5 && os.Args[1] == "keep" {
		err = keep(os.Args[2], os.Args[3], os.Args[4], os.Args[5])
	} else {
		ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
		defer stop()
		err = run(ctx, parse(), &report{out: os.Stdout, began: time.Now()})
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "ci:", err)
		os.Exit(1)
	}
}

func parse() (o options) {
	pflag.StringVar(&o.base, "base", "main", "with changed: the branch that this one left")
	pflag.StringSliceVar(&o.lanes, "lane", nil, "run only these lanes")
	pflag.StringVar(&o.job, "job", "", "run only the jobs whose names match this regular expression")
	pflag.BoolVar(&o.list, "list", false, "name the jobs and their lanes, and run none")
	pflag.BoolVar(&o.keepTimes, "keep-times", false, "time each simulated test by itself, and write what the jobs took to "+timesFile)
	pflag.StringVar(&o.readme, "readme", "", "the README's test command, which is a job too")
	pflag.Usage = func() { fmt.Fprint(os.Stderr, "Usage: .ci/run [changed] [flags]\n", pflag.CommandLine.FlagUsages()) }
	pflag.Parse()
	o.changed = slices.Equal(pflag.Args(), []string{"changed"})
	if pflag.NArg() > 0 && !o.changed {
		pflag.Usage()
		os.Exit(2)
	}
	return o
}

// choose returns the jobs that the options ask for.
func (o options) choose(jobs []*job, packages []*pkg) ([]*job, error) {
	named, err := regexp.Compile(o.job)
	if err != nil {
		return nil, err
	}
	for _, name := range o.lanes {
		if !slices.ContainsFunc(jobs, func(j *job) bool { return j.lane.name == name }) {
			return nil, fmt.Errorf("no job is in a lane %q: see --list", name)
		}
	}
	if o.changed {
		files, err := changedFiles(o.base)
		if err != nil {
			return nil, err
		}
		c := follow(files, packages, goSource)
		jobs = slices.DeleteFunc(jobs, func(j *job) bool { return !c.affects(j) })
	}
	jobs = slices.DeleteFunc(jobs, func(j *job) bool {
		return !named.MatchString(j.name) || o.lanes != nil && !slices.Contains(o.lanes, j.lane.name)
	})
	if len(jobs) == 0 {
		return nil, errors.New("no job fits: see --list")
	}
	return jobs, nil
}

func run(ctx context.Context, o options, r *report) error {
	cores, err := ownCores()
	if err != nil {
		return err
	}
	past, err := readTimes(timesFile)
	if err != nil {
		return err
	}
	packages, err := findPackages()
	if err != nil {
		return err
	}
	var w workshop
	if w.dir, err = os.MkdirTemp("", "ci"); err != nil {
		return err
	}
	defer os.RemoveAll(w.dir)
	if err := errors.Join(os.Chmod(w.dir, 0o755), os.MkdirAll(logs, 0o755)); err != nil { // some tests run a node as another user
		return err
	}

	jobs, err := o.choose(slices.Concat(checkJobs(o.readme), goJobs(packages, rules, past), pageJobs(w)), packages)
	if err != nil {
		return err
	}
	for _, j := range jobs {
		j.expected = past[j.name]
	}
	if o.list {
		for _, l := range lanes {
			for _, j := range queueOf(l, jobs) {
				fmt.Fprintf(r.out, "%-11s %6.0f s  %s\n", l.name, j.expected.Seconds(), j.name)
			}
		}
		return nil
	}

	runAll := func(jobs []*job) {
		schedule(lanes, jobs, cores, func(j *job, own []int) {
			if ctx.Err() == nil {
				r.add(j.run(ctx, own, func(test, said string) { r.fail(j.name+": "+test, said) }))
			}
		})
	}
	builds, err := w.buildJobs(jobs)
	if err != nil {
		return err
	}
	r.say("building for %d jobs on %d cores", len(jobs), len(cores))
	runAll(builds)
	suites := suitesOf(jobs)
	if err := w.list(suites); err != nil {
		r.fail("listing the tests", err.Error())
	}
	if jobs, err = deal(jobs); err != nil {
		return err
	}
	if o.keepTimes {
		jobs = oneByOne(jobs)
	} else {
		jobs = inParts(jobs)
	}
	for _, j := range jobs {
		j.expected = past[j.name]
		if j.suite != nil {
			w.equip(j)
		}
	}
	syscall.Sync() // or the build cache would be written out beside a test that waits for its own sync
	runAll(jobs)
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}

	if o.job == "" && o.lanes == nil {
		r.account(suites)
	}
	if o.keepTimes {
		past.learn(r.outcomes)
		if err := past.write(timesFile); err != nil {
			return err
		}
	}
	if !r.sumUp(len(cores)) {
		return errors.New("some checks failed")
	}
	return nil
}
