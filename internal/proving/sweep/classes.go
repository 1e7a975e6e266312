package sweep

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/harborline/harborline/internal/proving/check"
	"github.com/harborline/harborline/internal/proving/invent"
)

// The name of a population's call is its number and its tags, joined by underscores.
func tagged(name string, anyOf ...string) bool {
	return slices.ContainsFunc(strings.Split(name, "_"), func(tag string) bool { return slices.Contains(anyOf, tag) })
}

// InPopulation reports whether a call is named as one of a population.
func InPopulation(name string) bool { return tagged(name, "p2", "p3", "p4") }

var classes = []struct {
	name  string
	holds func(name string) bool
}{
	{"all", func(string) bool { return true }},
	{"pair, one in the field", func(n string) bool { return tagged(n, "p2") && !tagged(n, "bothends") }},
	{"pair, both in the field", func(n string) bool { return tagged(n, "p2") && tagged(n, "bothends") }},
	{"three or four", func(n string) bool { return tagged(n, "p3", "p4") }},
	{"two networks", func(n string) bool { return tagged(n, "twonets") }},
	{"handover", func(n string) bool { return tagged(n, "handover") }},
	{"late feedback", func(n string) bool { return tagged(n, "stale") }},
	{"UDP blocked", func(n string) bool { return tagged(n, "noudp") }},
	{"geostationary", func(n string) bool { return tagged(n, "geo") }},
	{"throttled routes", func(n string) bool { return tagged(n, invent.Throttled) }},
	{"lossy routes", func(n string) bool { return tagged(n, invent.Lossy) }},
	{"slow routes", func(n string) bool { return tagged(n, invent.Slow) }},
	{"stepping routes", func(n string) bool { return tagged(n, invent.Stepping) }},
	{"routes bad in turn", func(n string) bool { return tagged(n, invent.InTurn) }},
	{"routes that heal", func(n string) bool { return tagged(n, invent.Healing) }},
}

// lateMs is the longest that a failover may take.
const lateMs = 1500

func avoidablePct(c Call) float64 { return c.AvoidablePct }
func kbps(c Call) float64         { return c.Kbps }
func harmonicFPS(c Call) float64  { return c.HarmonicFPS }
func late(c Call) bool            { return c.FailoverMs != nil && *c.FailoverMs > lateMs }
func missesAny(c Call) bool       { return len(c.Missed) > 0 }

func otherBroken(c Call) bool {
	return slices.ContainsFunc(c.Broken, func(promise string) bool { return promise != "failover" })
}

// onlyLighterFloor is a call that shows the known bug F5 at under 20% loss, and breaks no other promise but failover.
func onlyLighterFloor(c Call) bool {
	return otherBroken(c) && !slices.ContainsFunc(c.Broken, func(promise string) bool { return promise != "failover" && promise != check.LighterFloor })
}

func pct(holds func(Call) bool) func(Call) float64 {
	return func(c Call) float64 {
		if holds(c) {
			return 100
		}
		return 0
	}
}

// A figure is a number that every call has.
type figure struct {
	name string
	of   func(Call) float64
}

var (
	quality = []figure{
		{"blank_pct", pct(func(c Call) bool { return c.Blank })},
		{"kbps", kbps},
		{"harmonic_fps", harmonicFPS},
		{"speaker_dry_pct", func(c Call) float64 { return c.SpeakerDryPct }},
		{"speaker_delay_ms", func(c Call) float64 { return c.SpeakerDelayMs }},
		{"delay_p50_ms", func(c Call) float64 { return c.DelayP50Ms }},
	}
	causes = []figure{
		{"frozen_pct", func(c Call) float64 { return c.FrozenPct }},
		{"mush_pct", func(c Call) float64 { return c.MushPct }},
		{"audio_pct", func(c Call) float64 { return c.AudioPct }},
	}
)

func (cs Calls) where(holds func(Call) bool) Calls {
	return slices.DeleteFunc(slices.Clone(cs), func(c Call) bool { return !holds(c) })
}

func (cs Calls) values(of func(Call) float64) (values []float64) {
	for _, c := range cs {
		values = append(values, of(c))
	}
	return values
}

func mean(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(max(1, len(values)))
}

// limits returns how far a mean of these values may be from the true one, 19 times in 20.
func limits(values []float64) float64 {
	var squares float64
	middle, n := mean(values), float64(len(values))
	for _, v := range values {
		squares += (v - middle) * (v - middle)
	}
	return 1.96 * math.Sqrt(squares/max(1, n-1)/n)
}

// A row is a table's cells for one class of calls, each with its heading.
type row struct{ headings, cells []string }

func (r *row) add(heading, format string, values ...any) {
	r.headings, r.cells = append(r.headings, heading), append(r.cells, fmt.Sprintf(format, values...))
}

// byClass writes a table with a row for each class that has calls.
func (cs Calls) byClass(w io.Writer, title string, fill func(*row, Calls)) {
	table := tabwriter.NewWriter(w, 0, 0, 1, ' ', tabwriter.AlignRight)
	defer table.Flush()
	for i, class := range classes {
		some := cs.where(func(c Call) bool { return class.holds(c.Name) })
		if len(some) == 0 {
			continue
		}
		var r row
		if fill(&r, some); i == 0 {
			fmt.Fprintf(table, "%-23s\t%s\t\n", title, strings.Join(r.headings, "\t"))
		}
		fmt.Fprintf(table, "%-23s\t%s\t\n", class.name, strings.Join(r.cells, "\t"))
	}
}

// PrintClasses writes the score by class of call, then its causes, and how many calls missed each guard or broke each promise.
func (cs Calls) PrintClasses(w io.Writer) {
	cs.byClass(w, "", scoreRow)
	var missed, broken []string
	for _, c := range cs {
		missed, broken = append(missed, c.Missed...), append(broken, c.Broken...)
	}
	slices.Sort(missed)
	slices.Sort(broken)
	missed, broken = slices.Compact(missed), slices.Compact(broken)
	cs.byClass(w, "", func(r *row, some Calls) {
		for _, f := range causes {
			r.add(f.name, "%.1f", mean(some.values(f.of)))
		}
		r.add("missed_any", "%d", len(some.where(missesAny)))
		for _, guard := range missed {
			r.add(guard, "%d", len(some.where(func(c Call) bool { return slices.Contains(c.Missed, guard) })))
		}
		for _, promise := range broken {
			r.add("BROKEN:"+promise, "%d", len(some.where(func(c Call) bool { return slices.Contains(c.Broken, promise) })))
		}
	})
}

// scoreRow has the columns of the outside scoreboard.
func scoreRow(r *row, cs Calls) {
	bad := slices.Sorted(slices.Values(cs.values(avoidablePct)))
	r.add("calls", "%d", len(cs))
	r.add("avoidable_pct", "%.2f", mean(bad))
	r.add("worst_5_pct", "%.1f", mean(bad[len(bad)-max(1, len(bad)/20):]))
	for _, f := range quality {
		r.add(f.name, "%.1f", mean(cs.values(f.of)))
	}
	hit := cs.where(func(c Call) bool { return c.FailoverMs != nil })
	took := slices.Sorted(slices.Values(hit.values(func(c Call) float64 { return float64(*c.FailoverMs) })))
	r.add("failovers", "%d", len(hit))
	r.add("median_ms", "%.0f", append(took, 0)[len(took)/2])
	r.add("late", "%d", len(cs.where(late)))
	r.add("other_broken", "%d", len(cs.where(otherBroken)))
}

// PrintAgainst writes, by class, the mean of each call's difference from the same call before, with its 95% limits.
func (cs Calls) PrintAgainst(w io.Writer, before Calls) {
	type id struct {
		name string
		seed uint64
	}
	earlier := map[id]Call{}
	for _, c := range before {
		earlier[id{c.Name, c.Seed}] = c
	}
	paired := cs.where(func(c Call) bool { _, ok := earlier[id{c.Name, c.Seed}]; return ok })
	if len(paired) < len(cs) {
		fmt.Fprintf(w, "%d calls have no earlier one of the same name and seed\n", len(cs)-len(paired))
	}
	figures := slices.Concat([]figure{{"avoidable_pct", avoidablePct}}, causes, quality[:5], []figure{{"late_pct", pct(late)}, {"missed_pct", pct(missesAny)}})
	paired.byClass(w, "now less before", func(r *row, some Calls) {
		r.add("calls", "%d", len(some))
		for _, f := range figures {
			changes := some.values(func(c Call) float64 { return f.of(c) - f.of(earlier[id{c.Name, c.Seed}]) })
			r.add(f.name, " %+.2f ±%.2f", mean(changes), limits(changes))
		}
	})
}
