package load

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// What a large run is held to, in ms.
const (
	lateMs, failoverP99Ms, setupP99Ms = 1500, 1000, 1500
	// A rig that is more than voidMs behind measures itself.
	voidMs = 100
	// A call that dials from beforeElectionMs before a coordinator's loss to electionMs after it may wait for a new leader.
	beforeElectionMs, electionMs = 1000, 5000
)

// A judge prints what a run's records show, and keeps the names of the goals that it missed.
type judge struct {
	w        io.Writer
	scenario *scenario.Scenario
	run      record.Run
	// start is the scenario's 0 s, in microseconds.
	start  int64
	calls  []record.Call
	missed []string
}

// Judge prints a run's course in rows of step, and then a line for each goal. It returns the goals that were missed.
// parts is how many generators there were.
func Judge(w io.Writer, s *scenario.Scenario, dir string, parts int, step time.Duration) (missed []string, err error) {
	run, err := record.Read(dir)
	if err != nil {
		return nil, err
	}
	verdict, err := check.Run(s, run)
	if err != nil {
		return nil, err
	}
	j := &judge{w: w, scenario: s, run: run}
	for j.start = range record.All[record.Start](run[record.RunFile]) {
		break
	}
	for _, name := range slices.Sorted(maps.Keys(run)) {
		for _, call := range record.All[record.Call](run[name]) {
			j.calls = append(j.calls, call)
		}
	}
	if j.calls == nil {
		return nil, fmt.Errorf("no generator's calls are in %s: see their logs", dir)
	}
	j.stories()
	j.course(step)
	verdict.Print(w)
	fmt.Fprintln(w)
	for _, e := range s.Events {
		if crowd.Harms(e) && crowd.Targets(s, e) != nil {
			j.event(e)
		}
	}
	j.bystanders()
	j.setUps()
	broken := check.Names(verdict.Broken)
	j.goal("seats", !slices.Contains(broken, "capacity"), "the fullest relay held %g%% of its capacity; %d calls were dropped untold",
		verdict.Fleet.FullestPct, len(j.named(func(c record.Call) bool { return c.Dropped })))
	j.goal("reports", !slices.Contains(broken, "report") && j.allListed(), "%d were acknowledged, to be listed once by every coordinator", verdict.Fleet.Reports)
	if err := j.webhooks(dir); err != nil {
		j.goal("webhooks", false, "%v", err)
	}
	j.goal("promises", broken == nil, "broken: %v", broken)
	j.rig(parts)
	return j.missed, nil
}

// stories prints a few. The rest are in the records.
func (j *judge) stories() {
	const most, lastSteps = 3, 80
	told := 0
	for _, c := range j.calls {
		if c.Story != nil && told < most {
			fmt.Fprintf(j.w, "%s, in %s: %s\n\n", c.Call, c.Region, strings.Join(c.Story[max(len(c.Story)-lastSteps, 0):], "; "))
			told++
		}
	}
}

func (j *judge) goal(name string, met bool, format string, args ...any) {
	mark := "ok"
	if !met {
		mark, j.missed = "MISSED", append(j.missed, name)
	}
	fmt.Fprintf(j.w, "%-6s %s: %s\n", mark, name, fmt.Sprintf(format, args...))
}

func (j *judge) since(micros int64) time.Duration {
	return time.Duration(micros-j.start) * time.Microsecond
}

// named returns the names of the calls that pass a test.
func (j *judge) named(test func(record.Call) bool) (names []string) {
	for _, c := range j.calls {
		if test(c) {
			names = append(names, c.Call)
		}
	}
	return names
}

// counted gives a count, and a few to look at.
func counted(names []string) string {
	if len(names) == 0 {
		return "0"
	}
	return fmt.Sprint(len(names), " ", names[:min(len(names), 3)])
}

type millis []int

func (m millis) percentile(p int) int {
	slices.Sort(m)
	return check.Percentile(m, p)
}

func (m millis) String() string {
	return fmt.Sprintf("p50/p99/max %d/%d/%d ms", m.percentile(50), m.percentile(99), m.percentile(100))
}

func kindOf(c record.Call) string {
	switch {
	case c.Media == "packets":
		return "whole"
	case c.Paced:
		return "paced"
	}
	return "thin"
}

func (j *judge) event(e scenario.Event) {
	failovers, late := map[string]millis{}, map[string][]string{}
	var moved millis
	for _, c := range j.calls {
		for _, hit := range c.Hits {
			if hit.AtMs != int(e.At.Milliseconds()) {
				continue
			}
			kind := kindOf(c)
			if failovers[kind] = append(failovers[kind], hit.FailoverMs); hit.FailoverMs > lateMs {
				late[kind] = append(late[kind], c.Call)
			}
			if hit.MovedMs > 0 {
				moved = append(moved, hit.MovedMs)
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(failovers)) {
		// Thin calls take over half a second to notice, so only the others say what a caller would see at p99.
		quick := kind == "thin" || failovers[kind].percentile(99) < failoverP99Ms
		j.goal(e.Do+", "+kind, late[kind] == nil && quick, "%d calls resumed in %v; late: %s", len(failovers[kind]), failovers[kind], counted(late[kind]))
	}
	fmt.Fprintf(j.w, "       %d calls left %s, in %v\n", len(moved), e.Target, moved)
}

// bystanders looks for a cascade: a long gap that is no call's own failover.
func (j *judge) bystanders() {
	stalled := j.named(func(c record.Call) bool { return c.Seated && c.LongestGapMs > max(lateMs, c.FailoverMs) })
	var gaps millis
	for _, c := range j.calls {
		if c.Seated && !c.Hit {
			gaps = append(gaps, c.LongestGapMs)
		}
	}
	j.goal("no cascade", stalled == nil, "the longest gap of %d calls that were not hit: %v; other gaps over %d ms: %s", len(gaps), gaps, lateMs, counted(stalled))
}

// setUp is for a call that dialled after 0 s. One that was never seated waited for as long as it lasted.
func setUp(c record.Call) int { return *cmp.Or(c.SetupMs, &c.LongestGapMs) }

func (j *judge) inElection(dialMs int) bool {
	return slices.ContainsFunc(j.scenario.Events, func(e scenario.Event) bool {
		kind, _ := e.Target.Split()
		after := dialMs - int(e.At.Milliseconds())
		near := -beforeElectionMs <= after && after < electionMs
		return kind == scenario.Coordinator && crowd.Harms(e) && near
	})
}

func (j *judge) setUps() {
	const windowMs = 5000
	var all, electing millis
	windows := map[int]millis{}
	for _, c := range j.calls {
		switch {
		case c.DialMs < 0:
		case j.inElection(c.DialMs):
			electing = append(electing, setUp(c))
		default:
			all, windows[c.DialMs/windowMs] = append(all, setUp(c)), append(windows[c.DialMs/windowMs], setUp(c))
		}
	}
	worst := 0
	for _, w := range windows {
		worst = max(worst, w.percentile(99))
	}
	unseated := j.named(func(c record.Call) bool { return !c.Seated })
	j.goal("set-up", worst < setupP99Ms && unseated == nil, "%d calls in %v, and p99 %d ms in the worst 5 s; %d around an election in %v; never seated: %s",
		len(all), all, worst, len(electing), electing, counted(unseated))
}

func (j *judge) allListed() bool {
	for _, listing := range record.All[record.Listing](j.run[record.StoreFile]) {
		if listing.Error != "" {
			fmt.Fprintf(j.w, "coordinator %d gave no listing: %s\n", listing.Coordinator, listing.Error)
			return false
		}
	}
	return true
}

// rig says whether the run counts at all.
func (j *judge) rig(parts int) {
	var behind []string
	var worst int64
	generators := 0
	for _, name := range slices.Sorted(maps.Keys(j.run)) {
		for at, p := range record.All[record.Pulse](j.run[name]) {
			if t := j.since(at); t < 0 || t > j.scenario.Duration {
				continue
			}
			if worst = max(worst, p.BehindMs); p.BehindMs > voidMs {
				behind = append(behind, fmt.Sprintf("%s@%.0fs", name, j.since(at).Seconds()))
			}
		}
		for range record.All[record.Call](j.run[name]) {
			generators++
			break
		}
	}
	relays := j.scenario.AllRelays()
	heard := len(slices.DeleteFunc(slices.Clone(relays), func(r scenario.Relay) bool { return j.run[record.RelayFile(r.ID)] == nil }))
	lateStart := j.named(func(c record.Call) bool { return c.DialMs < 0 && (!c.Seated || c.FirstMs > 0) })
	j.goal("all there", generators == parts && heard == len(relays) && lateStart == nil, "records of %d generators of %d, and %d relays of %d; calls of the ramp that were not up at 0 s: %s",
		generators, parts, heard, len(relays), counted(lateStart))
	j.goal("not void", behind == nil && generators == parts, "a generator or shim was at most %d ms behind; seconds in which one was over %d: %s", worst, voidMs, counted(behind))
}
