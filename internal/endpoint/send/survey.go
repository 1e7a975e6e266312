package send

import (
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// mostSoundings bounds how many packets are awaited on a path that delivers none.
const mostSoundings = 64

// A survey is what is known of a path besides its forecast.
type survey struct {
	// since is when it took its state, leftAt when the media left it for a better one, and usedAt when it last carried any.
	since, leftAt, usedAt time.Duration
	// usedFrom is when it began to, not counting short breaks.
	usedFrom time.Duration
	// These are as last weighed. Wait is its queue, or its stall.
	worth, bias, rate, loss float64
	wait                    time.Duration

	// sent holds the scout's packets until they are reported on.
	sent []sounding
	last sounding // the newest that arrived
	// quickest is the least time that one has taken, by the two clocks, if timed.
	quickest  time.Duration
	timed     bool
	trainAt   time.Duration
	trainRate float64 // of the last train
	// usual is the mean of its rate, in natural logs, as of usualAt.
	usual               float64
	usualAt, trainHeard time.Duration
	measured            bool
	// edge is how much faster its trains crossed than the active path's, in natural logs, over the last few.
	edge   float64
	trains int
	// packets and lost count the scout's last few dozen.
	packets, lost float64
}

// A sounding is one of the scout's packets, and the active path's last before it.
type sounding struct {
	*forecast.Packet
	twin *forecast.Packet
	// first begins the train that it ends, if it does.
	first *forecast.Packet
}

// use notes that the path carries media.
func (v *survey) use(now time.Duration) {
	if v.usedAt == 0 || now-v.usedAt > stillKnown {
		v.usedFrom = now
	}
	v.usedAt = now
}

// settle learns from the scout's packets that reports have reached.
func (v *survey) settle(now time.Duration, p *peer, c *path, o plan.Outlook) {
	const fade = 0.97
	if c == p.active || c == p.also {
		v.measured = o.Measured
	}
	for len(v.sent) > 0 {
		s := v.sent[0]
		if s.Fate == forecast.InFlight {
			if !slices.ContainsFunc(v.sent, func(later sounding) bool { return later.Fate != forecast.InFlight }) && len(v.sent) < mostSoundings {
				break
			}
			s.Fate = forecast.Lost
		}
		v.sent = slices.Delete(v.sent, 0, 1)
		if v.packets, v.lost = v.packets*fade+1, v.lost*fade; s.Fate == forecast.Lost {
			v.lost++
		}
		if s.Fate != forecast.Arrived {
			continue
		}
		v.last = s
		// The least delay creeps up, in case the route or the clocks have changed.
		if took := s.Arrival - s.Sent; !v.timed || took < v.quickest {
			v.quickest, v.timed = took, true
		} else {
			v.quickest += min(took-v.quickest, time.Millisecond/2)
		}
		if s.first != nil && s.first.Fate == forecast.Arrived {
			rate := float64((trainLength-1)*s.Size) / max(s.Arrival-s.first.Arrival, time.Millisecond).Seconds()
			v.trainRate, v.measured, v.trainHeard = rate, true, now
			if ours := p.trainRateAround(s.Sent); ours > 0 {
				v.trains++
				v.edge += (logRate(rate) - logRate(ours) - v.edge) / float64(min(v.trains, 2))
			}
		}
	}
}

// trainRateAround is how fast the active path's own trains crossed at about the given time, or 0 if none did.
// It is raw, like the scout's samples: a forecast lags, and would make any change look like a difference.
func (p *peer) trainRateAround(at time.Duration) float64 {
	var bytes, seconds float64
	for i := len(p.sent) - 1; i > 0 && p.sent[i].Sent > at-4*plan.Interval; i-- {
		a, b := p.sent[i-1], p.sent[i]
		if a.on == p.active && b.on == p.active && b.Place > 0 && b.Sent < at+2*plan.Interval &&
			a.Fate == forecast.Arrived && b.Fate == forecast.Arrived && b.Arrival >= a.Arrival {
			bytes, seconds = bytes+float64(b.Size), seconds+(b.Arrival-a.Arrival).Seconds()
		}
	}
	return bytes / max(seconds, 1e-6)
}

// waited is the queue that the path's last packet met, or for how long the next ones are overdue.
func (v *survey) waited(p *peer) time.Duration {
	if !v.timed {
		return 0
	}
	var wait time.Duration
	if v.last.Packet != nil && v.last.Size < len(trainPadding) {
		wait = v.last.Arrival - v.last.Sent - v.quickest
	}
	// One packet may simply have been lost.
	if len(v.sent) > 1 && p.reportAt > v.sent[1].Sent+v.quickest {
		wait = max(wait, p.reportAt-v.sent[0].Sent-v.quickest)
	}
	return wait
}

// overtook is by how much the path's last packet beat one that left before it on the
// active path. No queue that the two share can explain that.
func (v *survey) overtook(p *peer) time.Duration {
	twin := v.last.twin
	switch {
	case twin == nil || p.reportAt-v.last.Arrival > frame.Deadline:
		return 0
	case twin.Fate == forecast.Arrived:
		return twin.Arrival - v.last.Arrival
	}
	// The twin is still behind all that left before it and has not come. A frame's worth of that may simply be lost.
	for _, s := range slices.Backward(p.sent) {
		if s.on == p.active && s.Fate == forecast.Arrived && s.Sent < v.last.Sent {
			return twin.Sent - s.Sent + p.reportAt - v.last.Arrival - 2*plan.Interval
		}
	}
	return 0
}

// lossAvoided is how much less the path loses than one that loses the given share, beyond what chance explains.
func (v *survey) lossAvoided(loss float64) float64 {
	n := max(v.packets, 1)
	if avoided := loss - v.lost/n; avoided < 0 {
		return avoided
	}
	return max(loss-v.lost/n-1.5*math.Sqrt(loss*(1-loss)/n), 0)
}

// expect blends a measurement with the path's usual rate. The older it is, the less it says.
func (v *survey) expect(now time.Duration, rate float64) float64 {
	age := now - max(v.usedAt, v.trainHeard)
	fade := func(d, memory time.Duration) float64 { return math.Exp(-float64(d) / float64(memory)) }
	if !v.measured || v.usualAt == 0 {
		if v.usual = logRate(rate); v.measured {
			v.usualAt = now
		}
		return rate
	}
	trust := freshTrust * fade(age, sampleMemory)
	v.usual += (logRate(rate) - v.usual) * (1 - fade(now-v.usualAt, usualMemory)) * fade(age, sampleMemory)
	v.usualAt = now
	return math.Exp(trust*logRate(rate) + (1-trust)*v.usual)
}
