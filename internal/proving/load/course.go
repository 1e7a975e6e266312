package load

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/harborline/harborline/internal/proving/record"
)

// A row is a stretch of a run.
type row struct {
	generators, relays         tally
	admits, releases, refusals int
	setUps                     millis
}

// A tally has the sum of some pulses' counts, and the greatest of their other figures.
type tally struct {
	record.Pulse
	busyPct int
}

func (t *tally) add(p record.Pulse) {
	t.Calls, t.Acked, t.Hellos, t.Cores = t.Calls+p.Calls, t.Acked+p.Acked, t.Hellos+p.Hellos, t.Cores+p.Cores
	t.ToRelays, t.FromRelays = t.ToRelays+p.ToRelays, t.FromRelays+p.FromRelays
	t.LostBundles, t.Swamped = t.LostBundles+p.LostBundles, t.Swamped+p.Swamped
	t.BehindMs, t.MediaPct, t.busyPct = max(t.BehindMs, p.BehindMs), max(t.MediaPct, p.MediaPct), max(t.busyPct, p.Machine.BusyPct())
}

func (r *row) add(p record.Pulse) {
	switch p.Role {
	case record.Generator:
		r.generators.add(p)
	case record.Relay:
		r.relays.add(p)
	}
}

func (j *judge) rows(step time.Duration) map[int]*row {
	rows := map[int]*row{}
	at := func(t time.Duration) *row {
		n := int(math.Floor(float64(t) / float64(step)))
		if rows[n] == nil {
			rows[n] = new(row)
		}
		return rows[n]
	}
	for _, entries := range j.run {
		for _, e := range entries {
			r := at(j.since(e.Micros))
			switch line := e.Line.(type) {
			case record.Pulse:
				r.add(line)
			case record.Admit:
				r.admits++
			case record.Release:
				r.releases++
			case record.Refuse:
				r.refusals++
			}
		}
	}
	for _, c := range j.calls {
		if r := at(time.Duration(c.DialMs) * time.Millisecond); c.DialMs >= 0 {
			r.setUps = append(r.setUps, setUp(c))
		}
	}
	return rows
}

// course prints the run from 0 s to its end.
func (j *judge) course(step time.Duration) {
	w := tabwriter.NewWriter(j.w, 0, 0, 1, ' ', tabwriter.AlignRight)
	fmt.Fprintln(w, "from\tcalls\tseats\tkpps up\tdown\tadmits\trefusals\thellos\treports\tset-up p99\tlost bundles\tgenerators' cores\tbusiest\tbehind\trelays' cores\tbusiest\tbehind\tmedia\tswamped\t")
	rows, seconds, seats := j.rows(step), int64(step/time.Second), 0
	for _, n := range slices.Sorted(maps.Keys(rows)) {
		r, from := rows[n], time.Duration(n)*step
		if seats += r.admits - r.releases; from < 0 || from >= j.scenario.Duration {
			continue
		}
		g := r.generators
		fmt.Fprintf(w, "%.0f s\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d\t%d ms\t%d\t%.1f\t%d%%\t%d ms\t%.1f\t%d%%\t%d ms\t%d%%\t%d\t\n", from.Seconds(), g.Calls/seconds, seats,
			g.ToRelays/seconds/1000, g.FromRelays/seconds/1000, r.admits, r.refusals, g.Hellos, g.Acked, r.setUps.percentile(99), g.LostBundles+r.relays.LostBundles,
			g.Cores/float64(seconds), g.busyPct, g.BehindMs,
			r.relays.Cores/float64(seconds), r.relays.busyPct, r.relays.BehindMs, r.relays.MediaPct, r.relays.Swamped)
	}
	w.Flush()
	fmt.Fprintln(j.w)
}
