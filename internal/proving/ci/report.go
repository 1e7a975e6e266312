//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
)

// A report tells of each job and each failure as it comes, and sums up at the end. It is safe for concurrent use.
type report struct {
	out   io.Writer
	began time.Time

	mu       sync.Mutex
	outcomes []outcome
	// failures are told again at the end, where a reader looks first.
	failures []string
}

func clock(d time.Duration) string {
	seconds := int(d.Round(time.Second).Seconds())
	return fmt.Sprintf("%d:%02d", seconds/60, seconds%60)
}

func (r *report) say(format string, args ...any) {
	fmt.Fprintf(r.out, "%5s  %s\n", clock(time.Since(r.began)), fmt.Sprintf(format, args...))
}

// fail tells of a failure, and makes the whole run fail.
func (r *report) fail(what, detail string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	text := strings.ReplaceAll(strings.TrimSpace("FAIL  "+what+"\n"+detail), "\n", "\n       | ")
	r.failures = append(r.failures, text)
	r.say("%s", text)
}

func (r *report) add(o outcome) {
	if o.err != nil {
		r.fail(fmt.Sprintf("%s, after %s", o.name, clock(o.took)),
			fmt.Sprintf("%s\nlog: %s\nagain: .ci/run --job '^%s$'", strings.TrimSpace(o.err.Error()), o.log(), regexp.QuoteMeta(cmp.Or(o.partOf, o.name))))
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.outcomes = append(r.outcomes, o)
	if o.err == nil {
		r.say("ok    %-11s %6.1f s %7.1f s of CPU  %s", o.lane.name, o.took.Seconds(), o.cpu.Seconds(), o.name)
	}
}

// account fails for each listed test that no job gave a result. It does not trust the dealing of tests to jobs.
func (r *report) account(suites []*suite) {
	for _, s := range suites {
		missing := slices.DeleteFunc(slices.Clone(s.listed), func(test string) bool {
			return slices.ContainsFunc(r.outcomes, func(o outcome) bool { return o.suite == s && o.results[test] != "" })
		})
		if err := naming("no result", missing); err != nil {
			r.fail(s.String(), err.Error())
		}
	}
}

// sumUp says where the time went, and what failed. It reports whether all passed.
func (r *report) sumUp(cores int) bool {
	table := tabwriter.NewWriter(r.out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "\nlane\tjobs\tbegan\thalf done\t90% done\tended\tcore-minutes\tlongest job")
	var cpu time.Duration
	for _, l := range lanes {
		of := slices.DeleteFunc(slices.Clone(r.outcomes), func(o outcome) bool { return o.lane != l }) // in the order that they ended
		if len(of) == 0 {
			continue
		}
		var used time.Duration
		for _, o := range of {
			used += o.cpu
		}
		cpu += used
		done := func(percent int) string {
			o := of[(len(of)*percent+99)/100-1]
			return clock(o.began.Add(o.took).Sub(r.began))
		}
		first := slices.MinFunc(of, func(a, b outcome) int { return a.began.Compare(b.began) })
		longest := slices.MaxFunc(of, func(a, b outcome) int { return cmp.Compare(a.took, b.took) })
		fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\t%s\t%.1f\t%s %s\n",
			l.name, len(of), clock(first.began.Sub(r.began)), done(50), done(90), done(100), used.Minutes(), clock(longest.took), longest.name)
	}
	r.count(table)
	table.Flush()
	fmt.Fprintf(r.out, "\n%.0f core-minutes, which would fill %d cores for %s. Each job's log is in %s.\n\n", cpu.Minutes(), cores, clock(cpu/time.Duration(cores)), logs)

	for _, text := range r.failures {
		fmt.Fprintln(r.out, text)
	}
	r.say("%d jobs, %d failures", len(r.outcomes), len(r.failures))
	return len(r.failures) == 0
}

// count says how many tests of each mode had each result, without Go's subtests.
func (r *report) count(table io.Writer) {
	var kinds []string
	counts := map[[2]string]int{}
	for _, o := range r.outcomes {
		kind, _, _ := strings.Cut(o.name, " ")
		for test, result := range o.results {
			if o.suite == nil || slices.Contains(o.tests, test) {
				counts[[2]string{kind, result}]++
				kinds = append(kinds, kind)
			}
		}
	}
	fmt.Fprintln(table, "\ntests\tpassed\tskipped\tfailed")
	slices.Sort(kinds)
	for _, kind := range slices.Compact(kinds) {
		fmt.Fprintf(table, "%s\t%d\t%d\t%d\n", kind, counts[[2]string{kind, "PASS"}], counts[[2]string{kind, "SKIP"}], counts[[2]string{kind, "FAIL"}])
	}
}
