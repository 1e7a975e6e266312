package send

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	// tellEvery keeps the records' two forecasts a second, with slack. A change is told no sooner than tellSoonest after the last.
	tellEvery, tellSoonest = 300 * time.Millisecond, 60 * time.Millisecond
	// mostMoves keeps a report small.
	mostMoves = 40
)

// told is what the application last heard of one receiver.
type told struct {
	event.Decision
	decidedAt, forecastAt time.Duration
}

// tellDecision reports the plan for a receiver, if it differs enough from the last.
func (s *Sender) tellDecision(now time.Duration, slot wire.Slot) {
	p, to, path := &s.peers[slot], &s.planner.To[slot], s.out.Routes[slot][0]
	d := event.Decision{To: p.name, Path: p.told.Path, Network: path.Network}
	if to.Gets && !s.abandoned(slot) {
		d.VideoKbps = s.planner.Kbps[to.Layer]
	}
	since, changed := now-p.told.decidedAt, math.Abs(d.VideoKbps-p.told.VideoKbps) > 0.3*p.told.VideoKbps
	if p.told.decidedAt != 0 && since < tellEvery && (!changed || since < tellSoonest) {
		return
	}
	d.Path, d.RepairRatio, d.Why = path.Name(), s.planner.Repair(&s.situation, slot), s.planner.Why(&s.situation, slot)
	if s.abandoned(slot) {
		d.Why = "no path"
	} else if p.shortage != "" {
		d.Why = "paused"
	} else if s.files.held.Has(slot) && d.VideoKbps > 0.8*s.situation.Receivers[slot].Enough {
		d.Why = "file"
	} else if s.allowed[slot] < min(1.1*max(d.VideoKbps, frame.MinKbps), frame.MaxKbps) {
		d.Why = "limit"
	} else if most := s.squeezedKbps(slot); most > 0 && d.VideoKbps > 0.9*most {
		d.Why = "busy relay"
	}
	p.told.Decision, p.told.decidedAt = d, now
	s.Events(now, d)
}

// tellForecasts reports each path's forecast at an even pace, so that its errors can be counted fairly.
func (s *Sender) tellForecasts(now time.Duration, slot wire.Slot) {
	p := &s.peers[slot]
	if now-p.told.forecastAt < tellEvery {
		return
	}
	p.told.forecastAt = now
	for _, path := range p.all {
		up, down := path.Legs()
		if up == nil {
			up = down
		}
		kbps := func(future int) float64 { return min(up.Futures[future].Rate, down.Futures[future].Rate) / 125 }
		// The low future stands for the worst quarter. The 5th percentile is as far below it again.
		expected, low := kbps(forecast.Expected), kbps(forecast.Low)
		s.Events(now, event.Forecast{
			To: p.name, Path: path.Name(), Network: path.Network, Horizon: frame.Deadline, Age: duration(down.Age),
			Kbps: expected, KbpsP05: low * low / expected, LossPct: 100 * path.Loss(), Delay: duration(path.Transit + path.Wait(forecast.Expected)),
		})
	}
}

func (s *Sender) tellMove(now time.Duration, slot wire.Slot, from []*flight.Path, to *flight.Path) {
	why := "better path"
	switch {
	case len(from) == 0:
		why = "first path"
	case from[0].Leaving:
		why = "drain"
	case from[0].State != route.Open || from[0].Failing == 1:
		why = "silence"
	}
	s.peers[slot].told.decidedAt = 0
	s.Events(now, event.Path{State: "active", Path: to.Name(), Network: to.Network})
	if len(s.moves) < mostMoves {
		s.moves = append(s.moves, report.Move{AtMs: int(now.Milliseconds()), To: s.peers[slot].name, Path: to.Name(), Network: to.Network, Why: why})
	}
}
