// Package verdict holds the audit's record against the promises.
package verdict

import (
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/audit/diary"
)

// shown is how many breaches of one promise are printed.
const shown = 20

// A Verdict is what was checked, and what was broken.
type Verdict struct {
	Counts map[string]int
	// Broken lists the breaches of each promise.
	Broken map[string][]string
	// spans are measured times, which are printed and not judged.
	spans map[string][]time.Duration
	notes []string
	stage []diary.Line
	// blackouts are the spans in which every relay was dead, each up to the start of the first that came back.
	blackouts [][2]time.Duration
}

// Check reads the record in dir. Where there are several machines, each has a folder of its own under it.
func Check(dir string) (*Verdict, error) {
	v := &Verdict{Counts: map[string]int{}, Broken: map[string][]string{}, spans: map[string][]time.Duration{}}
	var err error
	if v.stage, err = readAll(dir, "stage.jsonl*"); err != nil {
		return nil, err
	}
	v.findBlackouts(len(find(dir, "relay-*.jsonl*")))
	reports, err := readAll(dir, "reports.jsonl*")
	if err != nil {
		return nil, err
	}
	store := v.checkStore(reports)
	calls := map[string][]string{}
	for _, path := range find(dir, "calls/*/*.jsonl*") {
		name := filepath.Base(filepath.Dir(path))
		calls[name] = append(calls[name], path)
	}
	for _, name := range slices.Sorted(maps.Keys(calls)) {
		if err := v.checkCall(name, calls[name], store); err != nil {
			return nil, err
		}
	}
	for _, path := range find(dir, "relay-*.jsonl*") {
		if err := v.checkSeats(path); err != nil {
			return nil, err
		}
	}
	v.checkStage()
	v.checkLeaks()
	for _, needed := range []string{"frames played", "reports acknowledged", "listings", "admissions"} {
		v.hold("audit", v.Counts[needed] > 0, "no %s in the record", needed)
	}
	return v, nil
}

func find(dir, pattern string) []string {
	here, _ := filepath.Glob(filepath.Join(dir, pattern))
	below, _ := filepath.Glob(filepath.Join(dir, "*", pattern))
	return append(here, slices.DeleteFunc(below, func(p string) bool { return strings.Contains(p, "/load-") })...)
}

func readAll(dir, pattern string) (all []diary.Line, err error) {
	for _, path := range find(dir, pattern) {
		lines, err := diary.Read[diary.Line](path)
		if err != nil {
			return nil, err
		}
		all = append(all, lines...)
	}
	slices.SortStableFunc(all, func(a, b diary.Line) int { return int(a.T - b.T) })
	return all, nil
}

func (v *Verdict) hold(promise string, kept bool, format string, args ...any) {
	if !kept {
		v.Broken[promise] = append(v.Broken[promise], fmt.Sprintf(format, args...))
	}
}

func (v *Verdict) measure(name string, d time.Duration) { v.spans[name] = append(v.spans[name], d) }

func (v *Verdict) checkStage() {
	for _, l := range v.stage {
		switch l.Ev {
		case "fault":
			v.Counts["faults"]++
			v.Counts["faults: "+l.What+" "+role(l.Who)]++
		case "crash":
			v.hold("no crash", false, "%s ended by itself: %s", l.Who, l.Failed)
		case "attack":
			v.Counts["attacks"]++
			v.Counts["attacks: packets and requests"] += l.Count
			v.notes = append(v.notes, fmt.Sprintf("attack: %s (%d) %s", l.What, l.Count, l.Who))
			v.hold("security", l.Failed == "", "%s: %s", l.What, l.Failed)
		case "removal": // answered at Began, and last in touch at Stamped
			v.hold("audit", l.Stamped > 0, "%s never played", l.Who)
			v.hold("removal", l.Stamped-l.Began <= 2*time.Second, "%s: the party was in touch %v after it was put out", l.Who, l.Stamped-l.Began)
			v.measure("removal to the last frame", l.Stamped-l.Began)
		case "clock":
			v.measure("error of the audit's clock", time.Duration(l.Gauges["error_ms"]*float64(time.Millisecond)))
		case "stall":
			if !v.harmed(l.Who, l.Began, l.T) {
				v.measure("stall of an audit process by the machine", l.T-l.Began)
			}
		}
	}
}

func role(node string) string {
	switch {
	case strings.HasPrefix(node, "coordinator"):
		return "coordinator"
	case len(node) == 2 && node[0] == 'p':
		return "party"
	}
	return "relay"
}

// harmed reports whether a fault, other than a stepped clock, was in force on a node at some time in a span.
func (v *Verdict) harmed(node string, from, to time.Duration) bool {
	since := time.Duration(0)
	for _, l := range v.stage {
		switch {
		case l.Who != node || l.What == "step clock":
		case l.Ev == "fault":
			since = l.Began
		case l.Ev == "mended":
			if since <= to && l.T >= from {
				return true
			}
			since = 0
		}
	}
	return since != 0 && since <= to
}

func (v *Verdict) findBlackouts(relays int) {
	dead, since := map[string]bool{}, time.Duration(0)
	for _, l := range v.stage {
		switch {
		case l.What != "kill" || l.Sham || role(l.Who) != "relay":
		case l.Ev == "fault":
			dead[l.Who], since = true, l.T
		case l.Ev == "mended":
			if len(dead) == relays {
				v.blackouts = append(v.blackouts, [2]time.Duration{since, l.T})
			}
			delete(dead, l.Who)
		}
	}
}

// pathless is how much of a span had no relay to fail over to.
func (v *Verdict) pathless(from, to time.Duration) (sum time.Duration) {
	for _, b := range v.blackouts {
		sum += max(min(to, b[1])-max(from, b[0]), 0)
	}
	return sum
}

// stepped reports whether a node's clock was wrong at some time in a span.
func (v *Verdict) stepped(node string, from, to time.Duration) (wrong bool) {
	for _, l := range v.stage {
		if l.What == "step clock" && l.Who == node {
			wrong = l.Ev == "fault" && l.T < to || wrong && (l.Ev != "mended" || l.T > from)
		}
	}
	return wrong
}

// stalled is the longest that the machine kept one of the audit's processes from running in a span. It excuses nothing.
func (v *Verdict) stalled(from, to time.Duration) (longest time.Duration) {
	for _, l := range v.stage {
		if l.Ev == "stall" && l.Began < to && l.T > from {
			longest = max(longest, l.T-l.Began)
		}
	}
	return longest.Round(time.Millisecond)
}

// Print writes the counts, the measurements and the breaches.
func (v *Verdict) Print(w io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(v.Counts)) {
		fmt.Fprintf(w, "%10d  %s\n", v.Counts[name], name)
	}
	for _, name := range slices.Sorted(maps.Keys(v.spans)) {
		s := slices.Sorted(slices.Values(v.spans[name]))
		at := func(percent int) time.Duration { return s[(len(s)-1)*percent/100].Round(100 * time.Microsecond) }
		fmt.Fprintf(w, "%10d  %s: median %v, p99 %v, most %v\n", len(s), name, at(50), at(99), at(100))
	}
	for _, note := range v.notes {
		fmt.Fprintln(w, note)
	}
	for _, promise := range slices.Sorted(maps.Keys(v.Broken)) {
		breaches := v.Broken[promise]
		fmt.Fprintf(w, "BROKEN %s, %d times\n", promise, len(breaches))
		for _, b := range breaches[:min(len(breaches), shown)] {
			fmt.Fprintln(w, "   ", b)
		}
	}
	if len(v.Broken) == 0 {
		fmt.Fprintln(w, "no promise was broken")
	}
}
