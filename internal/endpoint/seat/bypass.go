package seat

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/survey"
)

// This file is how a pair leaves a direct path whose route is bad. Each says when its own leg to the home does better, and once both do, they go there.

const (
	// bypassFrom is the gain that is worth a seat.
	bypassFrom = 0.4
	// A party's word stands for saidFor. The direct path is then shunned for bypassFor, and twice as long each further time.
	saidFor, bypassFor = 2 * time.Second, 30 * time.Second
)

type bypass struct {
	hints survey.Need
	// Until said we find the home better, and until shunned both parties do. That has happened so many times.
	said, shunned time.Duration
	times         uint8
	follows       bool
}

func (s *Seats) weighDirect() {
	x, b := s.explorer, &s.explorer.bypass
	b.follows = s.call.Bypassed && (b.follows || s.Bypasses())
	if b.hints = survey.Nothing; x.fare.Trip == 0 || s.ShunsDirect() {
		return
	}
	home := s.order[0]
	f := x.Bypass(s.Now, home.topic(), x.fare)
	x.trains.Credit(s.Now, home.topic(), x.fare, &f)
	x.fare.Longer = max(x.fare.Trip-x.lane.Least, 0) / 2
	if f.Gain(x.fare) >= bypassFrom && !s.full(home, s.priority()) {
		b.said = s.Now + saidFor
		s.noteRelief(home, f)
	} else if b.hints = f.Hints; (s.call.Bypassable || s.call.Bypassed) && home.gauges() {
		b.hints = max(f.Hints, f.Lacks)
	}
	if s.Bypasses() && s.call.Bypassable {
		b.said, b.shunned, b.times = s.Now+saidFor, s.Now+bypassFor<<min(b.times, 4), OneMore(b.times)
	}
}

// Bypasses reports that we find our leg to the home better than the direct path.
func (s *Seats) Bypasses() bool { return s.explorer != nil && s.Now < s.explorer.bypass.said }

// ShunsDirect reports that both parties have lately found so.
// We also follow a peer whose plan has left the path, for as long as it stays away, if we found the home better when it went.
func (s *Seats) ShunsDirect() bool {
	return s.explorer != nil && (s.Now < s.explorer.bypass.shunned || s.explorer.bypass.follows)
}
