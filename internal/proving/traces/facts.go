package traces

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/scenario"
)

// Facts say how a set of links behaves, in the ways that matter to a sender. Each is a mean over the links.
type Facts struct {
	// Kbps is the median rate. Its mean is geometric.
	Kbps float64
	// Swing is by how much the rate differs from one tenth of a second to the next, from one second to the next, and over five, in natural logs.
	Swing [3]float64
	// Falls is how many times a minute 400 ms carry under a third of what the second before did.
	Falls float64
	// DarkPct is the share of the time in which 400 ms have no room for a picture.
	DarkPct float64
	// Foretold is the share of dark spells that follow a second at under half the median rate.
	Foretold float64
}

// Describe returns the facts of some traces.
func Describe(all []*scenario.Trace) (f Facts) {
	const second, deadline, darkKbps, offset = int(time.Second / step), 8, 240, 100
	var spells, logKbps float64
	share := 1 / float64(len(all))
	for _, trace := range all {
		rates := sample(trace)
		over := func(from, steps int) float64 { return average(rates[from : from+steps]) }
		median := slices.Sorted(slices.Values(rates))[len(rates)/2]
		logKbps += share * math.Log(median+offset)
		for i, steps := range [...]int{2, second, 5 * second} {
			n := len(rates) - 2*steps
			for at := range n {
				f.Swing[i] += share / float64(n) * math.Abs(math.Log((over(at, steps)+offset)/(over(at+steps, steps)+offset)))
			}
		}
		n, fellAt, darkAt := len(rates)-second-deadline, -second, -second
		for at := range n {
			before, now := over(at, second), over(at+second, deadline)
			if now < before/3 {
				if at-fellAt >= second {
					f.Falls += share * 60 * float64(second) / float64(n)
				}
				fellAt = at
			}
			if now < darkKbps {
				if f.DarkPct += share * 100 / float64(n); at-darkAt >= second {
					if spells++; before < median/2 {
						f.Foretold++
					}
				}
				darkAt = at
			}
		}
	}
	f.Kbps, f.Foretold = math.Exp(logKbps)-offset, f.Foretold/max(spells, 1)
	return f
}

// sample returns a trace's rate at each step.
func sample(trace *scenario.Trace) (rates []float64) {
	rows := trace.Rows
	for at := time.Duration(0); at < trace.Length(); at += step {
		for len(rows) > 1 && rows[1].At <= at {
			rows = rows[1:]
		}
		rates = append(rates, rows[0].Kbps)
	}
	return rates
}

func average(values []float64) (sum float64) {
	for _, v := range values {
		sum += v
	}
	return sum / float64(len(values))
}
