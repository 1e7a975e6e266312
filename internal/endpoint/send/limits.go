package send

import (
	"cmp"
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/egress"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/usage"
)

// Limit is on all that is sent.
func (s *Sender) Limit() *egress.Limit { return &s.out.Limit }

// Usage counts it.
func (s *Sender) Usage() *usage.Meter { return &s.out.Usage }

// allowed is the bitrate that a limit leaves for the next frame: less as it is spent, and nothing from a little before video would have to wait.
// Whatever else is sent, in however many copies, so comes out of the picture.
func allowed(now time.Duration, l *egress.Limit, queued float64) float64 {
	if l.Rate == 0 {
		return math.Inf(1)
	}
	return max(l.Rate/125, 2*frame.MinKbps) * min(1-l.Ahead(now.Seconds(), queued)/egress.VideoAhead, 1)
}

// keepLimits tells the planner what our limit and each receiver's allow. Under the floor, it is frames that are given up.
func (s *Sender) keepLimits(now time.Duration) {
	all, each := s.out.Queued(now.Seconds())
	for slot := range s.situation.Audience.All {
		r, kbps := &s.situation.Receivers[slot], min(allowed(now, &s.out.Limit, all), allowed(now, &s.out.Limits[slot], each[slot]))
		if s.allowed[slot] = kbps; kbps < frame.MaxKbps {
			r.Enough, r.Rests = max(min(cmp.Or(r.Enough, kbps), kbps), frame.MinKbps), r.Rests || kbps < frame.MinKbps
			r.Owed = 0
			s.situation.Prepare()
		}
	}
}

// affordable shrinks a layer's frame that has a dear reference, if it would pass a limit.
func (s *Sender) affordable(layer int, kbps float64) float64 {
	to, _ := s.audience(layer)
	for slot := range to.All {
		if !math.IsInf(s.allowed[slot], 1) {
			kbps = min(kbps, max(s.allowed[slot]/s.cost(layer, to), frame.MinKbps))
		}
	}
	return kbps
}
