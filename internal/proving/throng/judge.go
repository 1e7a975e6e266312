package throng

import (
	"fmt"
	"slices"

	"github.com/harborline/harborline/backend"
)

const (
	// lateAfterMs is how long after its event a webhook may come.
	lateAfterMs = 5000
	// skewMs is how far apart the clocks of the coordinators and the parties may be.
	skewMs = 250
)

// A Spread sums up some times, in milliseconds.
type Spread struct{ Count, Median, P99, Most int64 }

// SpreadOf sorts its argument.
func SpreadOf(ms []int64) Spread {
	if slices.Sort(ms); len(ms) == 0 {
		return Spread{}
	}
	return Spread{int64(len(ms)), ms[len(ms)/2], ms[len(ms)*99/100], ms[len(ms)-1]}
}

func (s Spread) String() string {
	return fmt.Sprintf("%d, median %d ms, p99 %d, most %d", s.Count, s.Median, s.P99, s.Most)
}

// A Verdict is what the webhooks got wrong.
type Verdict struct {
	// FalseLeaves came for a party that was still in its call. Strays are of no stay that was dialled.
	FalseLeaves, Strays int
	// Missing counts joins and leaves that were never told of, and Late the events that took over 5 s.
	Missing, Late int
	// ReportsLost were acknowledged and never told of. ReportsDoubled were stored twice, or without having been filed.
	ReportsLost, ReportsDoubled int
	Delay                       Spread
}

// Right reports whether every answer was, however late.
func (v Verdict) Right() bool { return v == Verdict{Late: v.Late, Delay: v.Delay} }

func (v Verdict) String() string {
	return fmt.Sprintf("%v; %d late, %d missing, %d false leaves, %d strays; reports: %d lost, %d doubled",
		v.Delay, v.Late, v.Missing, v.FalseLeaves, v.Strays, v.ReportsLost, v.ReportsDoubled)
}

// Judge holds all that a Receiver heard against the Outcomes of every Site.
func Judge(outcomes []Outcome, heard []Heard) (v Verdict) {
	type tally struct {
		Outcome
		joins, leaves, reports int
	}
	stays, delays := make(map[uint64]*tally, len(outcomes)), make([]int64, 0, len(heard))
	for _, o := range outcomes {
		stays[o.Stay] = &tally{Outcome: o}
	}
	for _, h := range heard {
		delays, v.Late = append(delays, h.Came-h.Dated), v.Late+count(h.Came-h.Dated > lateAfterMs)
		switch t := stays[h.Stay]; {
		case t == nil:
			v.Strays++
		case h.Type == backend.PartyJoined:
			t.joins++
		case h.Type == backend.PartyLeft:
			t.leaves++
			v.FalseLeaves += count(t.Placed != 0 && (t.Ended == 0 || h.Dated < t.Ended-skewMs))
		default:
			t.reports++
		}
	}
	for _, t := range stays {
		if t.Placed != 0 {
			v.Missing += count(t.joins == 0) + count(t.Acked != 0 && t.leaves < max(t.joins, 1))
		}
		v.ReportsLost += count(t.Acked != 0 && t.reports == 0)
		v.ReportsDoubled += count(t.reports > count(t.Filed != 0))
	}
	v.Delay = SpreadOf(delays)
	return v
}

func count(it bool) int {
	if it {
		return 1
	}
	return 0
}
