package send

import (
	"cmp"
	"time"

	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is what a relay's ceiling means for the paths through it. See journal/ceilings-in-the-plan.md.

// A relay pays by the packet. So under a ceiling squeezedBundle frames of sound share one, and reports go at most every squeezedReports.
const squeezedBundle, squeezedReports = 2, 0.05

// A picture takes pictureShare of a ceiling. The rest is for the calls that need it: for repair, a second layer, or catching up after a fade.
// The relay counts on most leaving it unused. Under the lowest ceilings a picture may have leastPicture, which keeps the floor.
const pictureShare, leastPicture = 0.5, 1.2 * frame.MinKbps

// Ceilings are those of the relays that seat us. The caller keeps them up to date.
func (s *Sender) Ceilings() *egress.Ceilings { return &s.out.Ceilings }

func (s *Sender) squeezed(slot wire.Slot) bool { return s.out.Ceiling(slot).Rate > 0 }

// roomForSound is what a packet of video should leave free. Under a ceiling no sound boards one.
func (s *Sender) roomForSound() int {
	for slot := range s.situation.Audience.All {
		if s.squeezed(slot) {
			return 0
		}
	}
	return s.audio.Room()
}

// showCeilings gives the planner each path's allowance. That is less as the ceiling is spent, so all else that is sent comes out of the picture.
func (s *Sender) showCeilings(now time.Duration, queued float64) {
	if s.situation.Squeezed = s.out.Ceilings.Any(); !s.situation.Squeezed {
		return
	}
	for slot := range s.situation.Audience.All {
		r := &s.situation.Receivers[slot]
		for i, path := range s.peers[slot].usable {
			ceiling := s.out.Ceilings.On(path)
			if ceiling.Rate == 0 {
				continue
			}
			left := ceiling.Rate * (1 - ceiling.Ahead(now.Seconds(), queued)/egress.VideoAhead)
			r.Paths[i].Allowance = max(left, 125*frame.MinKbps) * plan.Interval
			r.Paths[i].Enough = max(pictureShare*ceiling.Rate/125, leastPicture)
			r.Rests = r.Rests || left <= 0 && i == s.planner.To[slot].Path
		}
	}
}

// underCeiling holds a layer's frame to what the ceilings on its paths allow, whatever has been done to the plan since it weighed those.
func (s *Sender) underCeiling(layer int, kbps float64) float64 {
	to, _ := s.audience(layer)
	for slot := range to.All {
		kbps = min(kbps, cmp.Or(s.squeezedKbps(slot), kbps))
	}
	return kbps
}

// squeezedKbps is the most that a ceiling leaves for a picture on the path that is planned for a receiver, or 0.
func (s *Sender) squeezedKbps(slot wire.Slot) float64 {
	p := &s.situation.Receivers[slot].Paths[s.planner.To[slot].Path]
	return min(p.Enough, p.Allowance/125/plan.Interval)
}
