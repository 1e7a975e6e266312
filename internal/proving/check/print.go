package check

import (
	"fmt"
	"io"
	"maps"
	"slices"
)

// Print writes the verdict for a person, with the figure that matters last.
func (v *Verdict) Print(w io.Writer) {
	for _, s := range v.Streams {
		fmt.Fprintf(w, "%s: bad %g%% (avoidable %g%%), frozen %g%% of the time, %d kbit/s, audio loss %g%%, delay p50/p95 %d/%d ms, "+
			"%g harmonic fps, speaker dry %g%% at %d ms\n",
			s.Stream, s.BadPct, s.AvoidablePct, s.FrozenTimePct, s.Kbps, s.AudioLossPct, s.DelayP50Ms, s.DelayP95Ms,
			s.HarmonicFPS, s.SpeakerDryPct, s.SpeakerDelayMs)
		if s.Blank {
			fmt.Fprintf(w, "%s: blank for %d s or more\n", s.Stream, blankSeconds)
		}
	}
	for _, s := range v.Tracks {
		fmt.Fprintf(w, "%s %s: %d of %d seconds bad, %d kbit/s, longest gap %d ms\n", s.Stream, s.Track, s.BadSeconds, s.Seconds, s.Kbps, s.LongestGapMs)
	}
	for _, f := range v.Files {
		fmt.Fprintf(w, "%s>%s %s: %d of %d bytes in %g s\n", f.From, f.To, f.Name, f.Bytes, f.Size, f.Seconds)
	}
	if len(v.FailoverMs) > 0 {
		fmt.Fprintf(w, "slowest failover: %d ms\n", slices.Max(v.FailoverMs))
	}
	if v.Fleet != nil {
		v.Fleet.print(w)
	}
	PrintFindings(w, "MISSED guard", v.Missed)
	PrintFindings(w, "MISREPORTED", v.Misreported)
	PrintFindings(w, "BROKEN", v.Broken)
	if v.Fleet != nil {
		fmt.Fprintf(w, "bad seconds %g%%, %d promises broken\n", v.BadPct, len(Names(v.Broken)))
	} else {
		fmt.Fprintf(w, "avoidable bad seconds %g%%, %d promises broken\n", v.AvoidablePct, len(Names(v.Broken)))
	}
}

// PrintFindings writes a line for each name among the findings, with its count and its first instance.
func PrintFindings(w io.Writer, prefix string, findings []Finding) {
	for _, name := range Names(findings) {
		same := slices.DeleteFunc(slices.Clone(findings), func(f Finding) bool { return f.Name != name })
		fmt.Fprintf(w, "%s %s (%dx), first: %s\n", prefix, name, len(same), same[0].What)
	}
}

func (f *FleetScore) print(w io.Writer) {
	fmt.Fprintf(w, "%d calls (%d packets, %d fluid, %d thin), %d never seated; set-up p99 %d ms; fullest relay %g%%; %d reports acknowledged\n",
		f.Calls, f.Media["packets"], f.Media["fluid"], f.Media["thin"], f.Unseated, f.SetupP99Ms, f.FullestPct, f.Reports)
	fmt.Fprintf(w, "%d hit: %g%% refused, moves p99 %d (%d for one event), bad seconds %g%% against %g%% for the rest\n",
		f.Hit, f.HitRefusedPct, f.HitMovesP99, f.EventMovesP99, f.HitBadPct, f.OtherBadPct)
	for _, media := range slices.Sorted(maps.Keys(f.Failover)) {
		s := f.Failover[media]
		fmt.Fprintf(w, "failover of %d %s calls: p50/p99/max %d/%d/%d ms\n", s.Count, media, s.P50Ms, s.P99Ms, s.MaxMs)
	}
	if f.SeatsRanShort {
		fmt.Fprintln(w, "a fault left fewer seats than calls, so a refused call is held to the failover promise only while one was free")
	}
}
