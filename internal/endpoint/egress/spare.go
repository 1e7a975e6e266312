package egress

import (
	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
)

const ( // from journal/second-network.md
	// Copies take spareShare of a spare path, in bursts of spareBurst, and none go behind a queue of spareWait.
	spareShare, spareBurst, spareWait = 0.6, 0.02, 0.06
	// A downlink that would get a packet twice must be as wide as twiceWide: two of the best pictures.
	twiceWide = 5_600_000 / 8
)

// A Spare is a relayed path by an idle network, Beside the one in use. It gets a copy of as much as it has room for, which measures it and covers a stall.
type Spare struct {
	Path, Beside *flight.Path
	// spent is until when copies have taken its room.
	spent forecast.Seconds
}

// take reports whether it has room for so many bytes, and if so takes that room.
func (s *Spare) take(now forecast.Seconds, bytes float64) bool {
	clear := func(f *forecast.Forecast) bool {
		return f.Futures[forecast.Expected].Wait <= spareWait && f.Futures[forecast.Out].Weight <= 0.5
	}
	up, down := s.Path.Legs()
	if !clear(up) || !clear(down) || s.spent > now+spareBurst {
		return false
	}
	rate := down.Rate // of one upload, the relay makes the copy
	if s.Path.Near != s.Beside.Near {
		if rate = min(rate, up.Rate); down.Level < twiceWide {
			return false
		}
	}
	s.spent = max(s.spent, now-spareBurst) + bytes/(spareShare*rate)
	return true
}

// addSpares adds to the present paths those that have room for a copy of the present body. None is sent under a limit, where it would displace the picture.
func (s *Scheduler) addSpares(now forecast.Seconds, to flight.Set) {
	if s.Limit.Rate > 0 || s.squeezed() {
		return
	}
	for slot := range to.All {
		spare, routes := &s.Spares[slot], s.Routes[slot]
		current := spare.Path != nil && len(routes) == 1 && routes[0] == spare.Beside
		if current && s.Limits[slot].Rate == 0 && spare.take(now, float64(len(s.body)+body.Overhead)) {
			s.paths = append(s.paths, spare.Path)
		}
	}
}
