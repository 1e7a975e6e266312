package send

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// A picture is blurred under half of its path's room, up to sharpKbps, as in journal/main-job.md. The room leaves besideKbps for sound and headers.
const sharpKbps, besideKbps = 1000, 90

// A Blur finds the seconds in which we sent one receiver a blurred picture, by the room that we knew of. Only a sender knows that: see journal/blur.md.
type Blur struct {
	second  time.Duration
	lookAt  time.Duration
	looks   float64
	planned float64
	// sharp has the least bitrate that was not blurred, summed over this second's looks, and then as the means of the two before.
	// A link that has only just widened is owed nothing yet.
	sharp [3]float64
}

// Blurred watches the plan for a receiver. As each second ends it returns that second's start, and whether the picture was blurred in it.
func (s *Sender) Blurred(now time.Duration, slot wire.Slot, b *Blur) (second time.Duration, blurred bool) {
	const lookEvery = 50 * time.Millisecond
	if now < b.lookAt {
		return 0, false
	}
	if b.lookAt, second = now+lookEvery, b.second; now.Truncate(time.Second) != second {
		b.sharp[0] /= max(b.looks, 1)
		blurred = b.planned/max(b.looks, 1) < slices.Min(b.sharp[:])
		b.second, b.looks, b.planned, b.sharp = now.Truncate(time.Second), 0, 0, [...]float64{0, b.sharp[0], b.sharp[1]}
	}
	filming := s.lead != nil && now < s.lead.activeUntil
	if filming && s.situation.Audience.Has(slot) && len(s.out.Routes[slot]) > 0 {
		if to := &s.planner.To[slot]; to.Gets {
			b.planned += s.planner.Kbps[to.Layer]
		}
		b.looks, b.sharp[0] = b.looks+1, b.sharp[0]+s.sharp(slot)
	}
	return second, blurred
}

// sharp is the least bitrate that is not blurred for a receiver. What a limit, its own wish or a file in a hurry takes away is no room.
func (s *Sender) sharp(slot wire.Slot) float64 {
	path := s.out.Routes[slot][0]
	up, down := path.Legs()
	rate := min(cmp.Or(up, down).Futures[forecast.Expected].Rate, down.Futures[forecast.Expected].Rate)
	room := min(rate/125*(1-path.Loss())-besideKbps, s.allowed[slot])
	if wanted := s.receivers.Wants[slot].Kbps[0]; wanted > 0 {
		room = min(room, float64(wanted))
	}
	if s.files.held.Has(slot) {
		room = min(room, s.situation.Receivers[slot].Enough)
	}
	return min(room/2, sharpKbps)
}
