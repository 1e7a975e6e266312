package sweep

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/check"
)

// Results are the calls of one scenario, or of one set.
type Results []Result

// Mean averages a figure over the calls.
func (rs Results) Mean(figure func(Result) float64) float64 {
	var sum float64
	for _, r := range rs {
		sum += figure(r)
	}
	return sum / float64(max(1, len(rs)))
}

// Worst returns the 5% of the calls that are highest in a figure, worst first.
func (rs Results) Worst(figure func(Result) float64) Results {
	sorted := slices.SortedStableFunc(slices.Values(rs), func(a, b Result) int { return cmp.Compare(figure(b), figure(a)) })
	return sorted[:(len(rs)+19)/20]
}

// Avoidable is a call's share of avoidable bad seconds: the figure that matters.
func Avoidable(r Result) float64 { return r.AvoidablePct }

func bad(r Result) float64       { return r.BadPct }
func audioLoss(r Result) float64 { return r.WorstScore().AudioLossPct }

// columns describe each call's worst stream.
var columns = []struct {
	heading, format string
	figure          func(Result) float64
}{
	{"avoid%", "%7.2f", Avoidable},
	{"bad%", "%7.2f", bad},
	{"frozen%", "%7.2f", func(r Result) float64 { return r.WorstScore().FrozenTimePct }},
	{"kbps", "%7.0f", func(r Result) float64 { return float64(r.WorstScore().Kbps) }},
	{"audio%", "%7.2f", audioLoss},
	{"p50ms", "%7.0f", func(r Result) float64 { return float64(r.WorstScore().DelayP50Ms) }},
	{"harmfps", "%7.1f", func(r Result) float64 { return r.Call().HarmonicFPS }},
	{"dry%", "%7.2f", func(r Result) float64 { return r.Call().SpeakerDryPct }},
	{"speakms", "%7.0f", func(r Result) float64 { return r.Call().SpeakerDelayMs }},
	{"wire", "%7.2f", func(r Result) float64 { return r.WireRatio }},
}

const nameColumn = "%-26s"

// PrintHeading names the columns of PrintRow.
func PrintHeading(w io.Writer) {
	fmt.Fprintf(w, nameColumn, "scenario")
	for _, c := range columns {
		fmt.Fprintf(w, " %7s", c.heading)
	}
	fmt.Fprintln(w, "  guards missed, promises BROKEN (in how many calls)")
}

// PrintRow writes the calls' means on one line.
func (rs Results) PrintRow(w io.Writer, name string) {
	fmt.Fprintf(w, nameColumn, name)
	for _, c := range columns {
		fmt.Fprintf(w, " "+c.format, rs.Mean(c.figure))
	}
	missed := rs.tally(func(r Result) []check.Finding { return r.Missed })
	broken := rs.tally(func(r Result) []check.Finding { return r.Broken })
	if broken != "" {
		broken = " BROKEN" + broken
	}
	if wrong := rs.tally(func(r Result) []check.Finding { return r.Misreported }); wrong != "" {
		broken += " MISREPORTED" + wrong
	}
	fmt.Fprintln(w, strings.TrimRight(" "+missed+broken, " "))
}

func (rs Results) tally(findings func(Result) []check.Finding) (text string) {
	var names []string
	for _, r := range rs {
		names = append(names, check.Names(findings(r))...)
	}
	slices.Sort(names)
	for len(names) > 0 {
		rest := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == names[0] })
		text += fmt.Sprintf(" %s(%d)", names[0], len(names)-len(rest))
		names = rest
	}
	return text
}

// PrintSummary writes a set's means, its worst calls, its forecasts' calibration and its failovers.
func (rs Results) PrintSummary(w io.Writer, set string, peers check.Peers) {
	rs.PrintRow(w, fmt.Sprintf("= %s (%d calls)", set, len(rs)))
	fmt.Fprintf(w, nameColumn+" %7.2f %7.2f\n", "= worst 5%", rs.Worst(Avoidable).Mean(Avoidable), rs.Worst(bad).Mean(bad))
	rs.printPeers(w, peers)
	var forecasts check.Calibration
	var gaps []int
	var kbps, avoidable, streams float64
	for _, r := range rs {
		forecasts.Add(r.Forecasts)
		if len(r.FailoverMs) > 0 {
			gaps = append(gaps, slices.Max(r.FailoverMs))
		}
		for _, s := range r.Streams {
			kbps, avoidable, streams = kbps+float64(s.Kbps), avoidable+s.AvoidablePct, streams+1
		}
	}
	if streams > float64(len(rs)) {
		fmt.Fprintf(w, "= all %.0f streams: %.0f kbit/s, %.2f%% avoidable\n", streams, kbps/streams, avoidable/streams)
	}
	if n := float64(forecasts.Count); n > 0 {
		fmt.Fprintf(w, "= forecasts: 5th percentile undershot %.1f%% of the time; mean error %.0f kbit/s, against %.0f for a perfect last measurement\n",
			100*float64(forecasts.Undershot)/n, forecasts.ErrorKbps/n, forecasts.LastErrorKbps/n)
	}
	printGaps(w, gaps)
}

func (rs Results) printPeers(w io.Writer, peers check.Peers) {
	known := slices.DeleteFunc(slices.Clone(rs), func(r Result) bool { _, ok := peers[r.Scenario.Name]; return !ok })
	if len(known) == 0 {
		return
	}
	theirs := func(figure func(check.Peer) float64) float64 {
		return known.Mean(func(r Result) float64 { return figure(peers[r.Scenario.Name]) })
	}
	audio := theirs(func(p check.Peer) float64 { return p.AudioLossPct })
	fmt.Fprintf(w, nameColumn+" %7.2f %7s %7.2f %7.0f %7.2f", "= Chromium", theirs(func(p check.Peer) float64 { return p.AvoidablePct }), "",
		theirs(func(p check.Peer) float64 { return p.FrozenTimePct }), theirs(func(p check.Peer) float64 { return p.Kbps }), audio)
	if known.Mean(audioLoss) > audio {
		fmt.Fprint(w, "  guard missed: the set's audio loss is higher than Chromium's")
	}
	fmt.Fprintln(w)
}

// printGaps writes the distribution of each call's slowest failover.
func printGaps(w io.Writer, gaps []int) {
	if len(gaps) == 0 {
		return
	}
	slices.Sort(gaps)
	fmt.Fprintf(w, "= slowest failover in each of %d calls, ms:", len(gaps))
	for _, p := range []int{10, 25, 50, 75, 90, 99} {
		fmt.Fprintf(w, " p%d %d,", p, check.Percentile(gaps, p))
	}
	unnoticed, _ := slices.BinarySearch(gaps, 201)
	inTime, _ := slices.BinarySearch(gaps, 1501)
	fmt.Fprintf(w, " max %d; %d within 200, %d over 1500\n", slices.Max(gaps), unnoticed, len(gaps)-inTime)
}

// PrintDetail writes which of a call's seconds were bad and why, and what it missed or broke.
func (r Result) PrintDetail(w io.Writer) {
	prefix := fmt.Sprintf("    %s seed %d", r.Scenario.Name, r.Options.Seed)
	for _, s := range r.Streams {
		if s.BadPct > 0 || len(r.Streams) > 2 {
			why := spans("frozen", s.Seconds.Frozen) + spans("mush", s.Seconds.Mush) + spans("audio", s.Seconds.BrokenAudio) + spans("dark", s.Seconds.Dark)
			fmt.Fprintf(w, "%s %s: %g%%, %d kbit/s%s\n", prefix, s.Stream, s.AvoidablePct, s.Kbps, why)
		}
	}
	check.PrintFindings(w, prefix+" missed", r.Missed)
	check.PrintFindings(w, prefix+" BROKEN", r.Broken)
	check.PrintFindings(w, prefix+" MISREPORTED", r.Misreported)
}

// spans writes rising seconds as "; frozen 3 7-9".
func spans(label string, seconds []int) (text string) {
	for i, second := range seconds {
		switch {
		case i == 0:
			text = fmt.Sprintf("; %s %d", label, second)
		case second != seconds[i-1]+1:
			text += fmt.Sprint(" ", second)
		case i+1 == len(seconds) || seconds[i+1] != second+1:
			text += fmt.Sprint("-", second)
		}
	}
	return text
}
