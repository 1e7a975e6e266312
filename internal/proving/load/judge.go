package load

import (
	"cmp"
	"fmt"
	"io"
	"iter"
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
	// stormPct bounds the packets stormAfter a fault, against a calm second's. restlessPct bounds the new seats that calls under way take in a calm minute.
	stormPct, stormAfter, restlessPct = 120, 3 * time.Second, 3
	// A call that dials from beforeElectionMs before a coordinator's loss to electionMs after it may wait for a new leader.
	beforeElectionMs, electionMs = 1000, 5000
)

// A judge prints what a run's records show, and keeps the names of the goals that it missed.
type judge struct {
	w        io.Writer
	scenario *scenario.Scenario
	run      record.Run
	// start is the scenario's 0 s, in microseconds.
	start int64
	calls []call
	// behind has when each generator was found to be, in ms from 0 s.
	behind map[string][]span
	missed []string
}

// A call is by the generator that played it.
type call struct {
	record.Call
	by string
}

// Judge prints a run's course in rows of step, where its time went, and then a line for each goal. It returns the goals that were missed.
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
		for _, c := range record.All[record.Call](run[name]) {
			j.calls = append(j.calls, call{c, strings.TrimPrefix(name, record.CallsFile+"-")})
		}
	}
	j.findBehind()
	if j.calls == nil {
		return nil, fmt.Errorf("no generator's calls are in %s: see their logs", dir)
	}
	j.stories()
	j.course(step)
	stays, unread := readStays(dir)
	j.phases(stays)
	j.machines()
	j.lastOnes()
	verdict.Print(w)
	fmt.Fprintln(w)
	for _, e := range j.faults() {
		j.event(e)
		j.storm(e)
	}
	j.restless()
	j.bystanders()
	j.setUps()
	broken := check.Names(verdict.Broken)
	j.goal("seats", !slices.Contains(broken, "capacity"), "the fullest relay held %g%% of its capacity; %d calls were dropped untold",
		verdict.Fleet.FullestPct, len(j.named(func(c call) bool { return c.Dropped })))
	j.goal("reports", !slices.Contains(broken, "report") && j.allListed(), "%d were acknowledged, to be listed once by every coordinator", verdict.Fleet.Reports)
	if err := cmp.Or(unread, j.webhooks(dir, stays)); err != nil {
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
			fmt.Fprintf(j.w, "%s, in %s: %s\n\n", c.Call.Call, c.Region, strings.Join(c.Story[max(len(c.Story)-lastSteps, 0):], "; "))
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
func (j *judge) named(test func(call) bool) (names []string) {
	for _, c := range j.calls {
		if test(c) {
			names = append(names, c.Call.Call)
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

func percent(part, whole int) float64 { return 100 * float64(part) / float64(max(whole, 1)) }

type millis []int

func (m millis) percentile(p int) int {
	slices.Sort(m)
	return check.Percentile(m, p)
}

func (m millis) String() string {
	return fmt.Sprintf("p50/p99/max %d/%d/%d ms", m.percentile(50), m.percentile(99), m.percentile(100))
}

func kindOf(c call) string {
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
			if hit.AtMs != int(e.At.Milliseconds()) || j.aside(c.by, hit.AtMs) {
				continue
			}
			kind := kindOf(c)
			if failovers[kind] = append(failovers[kind], hit.FailoverMs); hit.FailoverMs > lateMs {
				late[kind] = append(late[kind], c.Call.Call)
			}
			if hit.MovedMs > 0 {
				moved = append(moved, hit.MovedMs)
			}
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(failovers)) {
		// Thin calls take over half a second to notice, so only the others say what a caller would see at p99.
		quick := kind == "thin" || failovers[kind].percentile(99) < failoverP99Ms
		j.goal(e.Do+", "+kind, late[kind] == nil && quick, "%d calls resumed in %v; late: %.2f%%, %s",
			len(failovers[kind]), failovers[kind], percent(len(late[kind]), len(failovers[kind])), counted(late[kind]))
	}
	fmt.Fprintf(j.w, "       %d calls left %s, in %v\n", len(moved), e.Target, moved)
}

// bystanders looks for a cascade: a long gap that is no call's own failover.
func (j *judge) bystanders() {
	stalled := j.named(func(c call) bool { return c.Seated && c.LongestGapMs > max(lateMs, c.FailoverMs) && !j.gapAside(c) })
	var gaps millis
	for _, c := range j.calls {
		if c.Seated && !c.Hit && !j.gapAside(c) {
			gaps = append(gaps, c.LongestGapMs)
		}
	}
	j.goal("no cascade", stalled == nil, "the longest gap of %d calls that were not hit: %v; other gaps over %d ms: %.2f%%, %s",
		len(gaps), gaps, lateMs, percent(len(stalled), len(j.calls)), counted(stalled))
}

// setUp is for a call that dialled after 0 s. One that was never seated waited for as long as it lasted.
func setUp(c call) int { return *cmp.Or(c.SetupMs, &c.LongestGapMs) }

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
		case c.DialMs < 0 || j.aside(c.by, c.DialMs):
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
	unseated := j.named(func(c call) bool { return !c.Seated })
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

// storm compares the packets that relays were sent a while after an event with those just before it.
func (j *judge) storm(e scenario.Event) {
	sent := func(from time.Duration) map[string]int {
		by := map[string]int{}
		for name, p := range j.pulses(record.Generator, from, from+time.Second) {
			by[name] = max(by[name], int(p.ToRelays)) // two pulses may fall within a second
		}
		return by
	}
	// A generator with no pulse in either second has not been counted, and has not sent nothing.
	calm, before, after := sent(e.At-2*time.Second), 0, 0
	for name, n := range sent(e.At + stormAfter) {
		if was, both := calm[name]; both {
			before, after = before+was, after+n
		}
	}
	share := percent(after, before)
	j.goal(e.Do+", packets", before > 0 && share <= stormPct, "%v after it, relays were sent %.0f%% of the %d packets a second before it", stormAfter, share, before)
}

// calmUntil is the time of the first fault.
func (j *judge) calmUntil() time.Duration {
	if i := slices.IndexFunc(j.scenario.Events, crowd.Harms); i >= 0 {
		return j.scenario.Events[i].At
	}
	return j.scenario.Duration
}

// restless counts the seats that calls took before the first fault, once they had been set up.
func (j *judge) restless() {
	const settled = 3 * time.Second
	seats := map[string][]time.Duration{}
	for _, entries := range j.run {
		for at, a := range record.All[record.Admit](entries) {
			seats[a.Call] = append(seats[a.Call], j.since(at))
		}
	}
	taken, until := 0, j.calmUntil()
	for _, times := range seats {
		from := max(slices.Min(times)+settled, 0)
		for _, at := range times {
			if from <= at && at < until {
				taken++
			}
		}
	}
	rate := percent(taken, j.scenario.Fleet.Calls) / max(until, time.Second).Minutes()
	j.goal("calm", rate <= restlessPct, "in the first %v, 100 calls under way took %.1f new seats a minute", until, rate)
}

// pulses yields those that one role's processes took after from and up to until, each with its file's name.
func (j *judge) pulses(role record.Role, from, until time.Duration) iter.Seq2[string, record.Pulse] {
	return func(yield func(string, record.Pulse) bool) {
		for name, entries := range j.run {
			if !strings.HasPrefix(name, PulseFile) {
				continue
			}
			for at, p := range record.All[record.Pulse](entries) {
				within := from < j.since(at) && j.since(at) <= until
				if p.Role == role && within && !yield(name, p) {
					return
				}
			}
		}
	}
}
