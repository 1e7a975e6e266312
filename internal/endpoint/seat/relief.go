package seat

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/survey"
)

// This file tells the estimators of a leg that its trouble stays behind when the media moves. They would take seconds to find that out.

// reliefFor is how long a finding stands for that: the time that a move may take.
const reliefFor = 2 * time.Second

type relief struct {
	relay *Relay
	lane  *Lane
	rate  [2]float64
	until time.Duration
}

func (s *Seats) noteRelief(y *Relay, f survey.Finding) {
	x := s.explorer
	rate := x.past.Relief(f)
	if rate == [2]float64{} {
		return
	}
	x.reliefs = slices.DeleteFunc(x.reliefs, func(r relief) bool { return r.relay == y || s.Now >= r.until })
	x.reliefs = append(x.reliefs, relief{y, x.lane, rate, s.Now + reliefFor})
}

// Relief returns the rates to expect of a lane's leg to y, if that rids it of a bad route. Otherwise they are 0.
func (s *Seats) Relief(y *Relay, l *Lane) (rate [2]float64) {
	if s.explorer == nil {
		return rate
	}
	for _, r := range s.explorer.reliefs {
		if r.relay == y && r.lane == l && s.Now < r.until {
			return r.rate
		}
	}
	return rate
}
