package load

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// These three tables say where a run's time went. They are Markdown, for the journal.

// The least that each wait could take, in ms. journal/full-size.md says how they were counted.
const (
	thinLimitMs, realLimitMs     = 700, 200
	gapLimitMs, setUpLimitMs     = 160, 200
	reportLimitMs, aftermathSecs = 150, 5
)

// A phase is some waits of one kind.
type phase struct {
	name    string
	limitMs int
	kept    millis
	// aside counts the others, and asideLate those of them that were late.
	aside, asideLate int
	// never counts those that had no end. They are late, but have no time.
	never int
}

func (p *phase) add(ms int, aside bool) {
	if !aside {
		p.kept = append(p.kept, ms)
	} else if p.aside++; ms > lateMs {
		p.asideLate++
	}
}

func (p *phase) String() string {
	at := func(pct int) float64 { return float64(p.kept.percentile(pct)) / 1000 }
	half := at(50) // which sorts them
	inTime, _ := slices.BinarySearch(p.kept, lateMs+1)
	name, count := p.name, len(p.kept)+p.never
	if p.never > 0 {
		name += fmt.Sprintf(" (the times leave out %d that never were)", p.never)
	}
	return fmt.Sprintf("| %s | %d | %.2f | %.2f | %.2f | %.2f | %.2f | %.2f%% | %d; %d |", name, count, float64(p.limitMs)/1000,
		half, at(90), at(99), at(100), percent(count-inTime, count), p.aside, p.asideLate)
}

// faults are the events that harm relays.
func (j *judge) faults() []scenario.Event {
	return slices.DeleteFunc(slices.Clone(j.scenario.Events), func(e scenario.Event) bool { return !crowd.Harms(e) || crowd.Targets(j.scenario, e) == nil })
}

// resumptions returns the waits of the thin calls that an event hit, and of those that beat as real media does.
func (j *judge) resumptions(e scenario.Event) []*phase {
	name := fmt.Sprintf("%s of %s: ", e.Do, e.Target)
	thin, real := &phase{name: name + "thin calls resume", limitMs: thinLimitMs}, &phase{name: name + "paced and whole calls resume", limitMs: realLimitMs}
	for _, c := range j.calls {
		for _, hit := range c.Hits {
			switch {
			case hit.AtMs != int(e.At.Milliseconds()):
			case kindOf(c) == "thin":
				thin.add(hit.FailoverMs, j.aside(c.by, hit.AtMs))
			default:
				real.add(hit.FailoverMs, j.aside(c.by, hit.AtMs))
			}
		}
	}
	return []*phase{thin, real}
}

func (j *judge) phases(stays Stays) {
	gaps := &phase{name: "The longest gap of a call that was not hit", limitMs: gapLimitMs}
	setUps, reports := &phase{name: "A new call is set up", limitMs: setUpLimitMs}, &phase{name: "A report is stored", limitMs: reportLimitMs}
	for _, c := range j.calls {
		if c.Seated && !c.Hit {
			gaps.add(c.LongestGapMs, j.gapAside(c))
		}
		if c.DialMs >= 0 {
			setUps.add(setUp(c), j.aside(c.by, c.DialMs))
		}
	}
	for _, o := range stays.Outcomes {
		if o.Acked != 0 {
			reports.add(int(o.Acked-o.Filed), false)
		} else if o.Filed != 0 {
			reports.never++
		}
	}
	var all []*phase
	for _, e := range j.faults() {
		all = append(all, j.resumptions(e)...)
	}
	fmt.Fprintln(j.w, "| Phase, in s | Count | Limit | Half | 90% | 99% | Last | Over 1.5 s | Set aside; late of those |\n|---|--:|--:|--:|--:|--:|--:|--:|--:|")
	for _, p := range append(all, gaps, setUps, reports) {
		if len(p.kept)+p.aside+p.never > 0 {
			fmt.Fprintln(j.w, p)
		}
	}
	fmt.Fprintln(j.w)
}

// machines prints what each role's did while the fleet was calm, and just after each fault.
func (j *judge) machines() {
	fmt.Fprintln(j.w, "| Cores: the median; the most | Its process | The machine: computing | In the kernel, sending | On disk | Stolen | Idle |\n|---|--:|--:|--:|--:|--:|--:|")
	for _, role := range []record.Role{record.Relay, record.Coordinator, record.Generator} {
		j.machine(role, "calm", 0, j.calmUntil())
		for _, e := range j.faults() {
			j.machine(role, fmt.Sprintf("the %d s after the %s", aftermathSecs, e.Do), e.At, e.At+aftermathSecs*time.Second)
		}
	}
	fmt.Fprintln(j.w)
}

func (j *judge) machine(role record.Role, when string, from, until time.Duration) {
	const columns = 6
	taken := map[string][][columns]float64{}
	for name, p := range j.pulses(role, from, until) {
		m := p.Machine
		taken[name] = append(taken[name], [columns]float64{p.Cores, m.User, m.System, m.Disk, m.Stolen, m.Idle})
	}
	if len(taken) == 0 {
		return
	}
	fmt.Fprintf(j.w, "| A %s, %s |", role, when)
	for column := range columns {
		var means []float64
		for _, rows := range taken {
			sum := 0.0
			for _, row := range rows {
				sum += row[column]
			}
			means = append(means, sum/float64(len(rows)))
		}
		slices.Sort(means)
		fmt.Fprintf(j.w, " %.2f; %.2f |", means[len(means)/2], slices.Max(means))
	}
	fmt.Fprintln(j.w)
}

// lastOnes sorts the calls that had a long gap by what their stories show. Each counts once, in the first row that fits.
func (j *judge) lastOnes() {
	slow, swamped := map[string]bool{}, map[string]bool{}
	for name, p := range j.pulses(record.Relay, 0, j.scenario.Duration) {
		if id := strings.TrimPrefix(name, PulseFile); p.BehindMs > behindMs {
			slow[id] = true
		} else if p.Swamped > 0 {
			swamped[id] = true
		}
	}
	counts := map[string]int{}
	for _, c := range j.calls {
		met := func(relays map[string]bool) bool {
			return slices.ContainsFunc(c.Story, func(step string) bool { return relays[step[strings.LastIndexAny(step, " :")+1:]] })
		}
		switch {
		case c.LongestGapMs <= lateMs:
		case j.gapAside(c):
			counts["Their generator was behind"]++
		case !c.Seated:
			counts["They were never set up"]++
		case met(slow):
			counts[fmt.Sprintf("They met one of the %d relays that fell behind", len(slow))]++
		case c.Refusals > 0:
			counts["They were refused a seat"]++
		case met(swamped):
			counts[fmt.Sprintf("They met one of the %d others that media swamped", len(swamped))]++
		default:
			counts["None of those"]++
		}
	}
	fmt.Fprintln(j.w, "| Why the last were last | Calls with a gap over 1.5 s |\n|---|--:|")
	for _, why := range slices.Backward(slices.Sorted(maps.Keys(counts))) {
		fmt.Fprintf(j.w, "| %s | %d |\n", why, counts[why])
	}
	fmt.Fprintln(j.w)
}
