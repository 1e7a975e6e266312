package teach

import (
	"math"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
)

// What a frame's bitrate, its showing, timely sound and a queue are worth, in bad seconds. They keep the net from buying those with all else.
const (
	rateWorth, frameWorth, soundWorth, queuePrice = 0.0015, 0.002, 0.004, 0.01
	// lossPrice makes a queue dearer under loss, since a resend needs time.
	lossPrice = 100
	// A late frame costs keyPrice more if only a key frame can follow it.
	keyPrice = 0.01
)

const (
	// nudge is by how much a frame is changed, in natural logs. That is followed for up to reach ticks.
	nudge, reach = 0.3, 60
	// A window is a second's ticks, and a freeze shows in the freezeTicks that follow.
	window, freezeTicks = 30, 17
	// steepest keeps one frame from outweighing its call.
	steepest = 2
)

// A replay is one stream, passed through its two access links as fluid queues. All its slices are by the tick of capture.
type replay struct {
	choices  []hindsight.Choice
	up, down []*pipe
	// enters is the tick at which a frame reaches its downlink, and age how old it is beyond that.
	enters []int
	age    []float64
	kbps   []float64
	// survives is 0 for a frame that was in time and yet did not play. needed is the kbit that the window from it must have, or 0 if that is dark.
	survives, needed []float64
}

func ramp(x float64) float64 { return min(max(0.5+x, 0), 1) }

// ageAt is the age of frame k on arrival, if its links held so many more bytes.
func (r *replay) ageAt(k int, moreUp, moreDown float64) float64 {
	j := r.enters[k]
	up, down := r.up[k].takes(k, r.up[k].held[k]+moreUp), r.down[k].takes(j, r.down[k].held[j]+moreDown)
	return r.choices[k].Length + 0.003 + max(up, down) + 0.5*min(up, down)
}

func (r *replay) shown(k int) float64 { return min(r.kbps[k], 1) * r.survives[k] }

// cost is the bad seconds of the windows that touch the ticks from first to last, with soft edges, and the lesser worths of those ticks.
func (r *replay) cost(first, last int) (sum float64) {
	const deadline, blur, frozenAt = 0.399, 0.03, 0.52
	var inTime, frozen [reach + 2*window + freezeTicks]float64
	from, to := max(first-window-freezeTicks, 0), min(last+window, len(r.age))
	for k := from; k < to; k++ {
		in, stands := ramp((deadline-r.age[k])/blur), 1.0
		for j := k; j < min(k+freezeTicks, len(r.age)) && stands > 0; j++ {
			stands *= 1 - r.shown(j)*ramp((min(deadline, frozenAt-float64(j-k)*tick)-r.age[j])/blur)
		}
		if inTime[k-from], frozen[k-from] = in, stands; k >= first && k <= last {
			sum += r.lesser(k, in)
		}
	}
	var late, frames, kbit, stood float64
	count := func(k int, sign float64) {
		played := sign * inTime[k-from] * r.shown(k)
		late, frames, kbit, stood = late+sign*(1-inTime[k-from]), frames+played, kbit+played*r.kbps[k]*tick, stood+sign*frozen[k-from]
	}
	for k := from; k < to; k++ {
		w := k - window + 1
		if count(k, 1); w < from {
			continue
		}
		if need := r.needed[w]; need > 0 {
			mush := 1 / (1 + math.Exp((kbit-need)/(0.05*need)))
			sum += tick * (1 - (1-mush)*(1-ramp((late-3.6)/3))*(1-ramp((14.5-frames)/5))*(1-min(stood, 1)))
		}
		count(w, -1)
	}
	return sum
}

// lesser is what frame k costs besides bad seconds, if it is so likely to be in time.
func (r *replay) lesser(k int, inTime float64) float64 {
	c := &r.choices[k]
	sum := queuePrice * (1 + lossPrice*(c.Repair-1)) * min(r.age[k]-c.Length, 0.5)
	if c.Brittle {
		sum += keyPrice * (1 - inTime) * r.shown(k)
	}
	return sum - inTime*(soundWorth+r.shown(k)*(frameWorth+rateWorth*math.Log(1+r.kbps[k]/300)))
}

// wireBytes is what a frame takes in packets.
func wireBytes(kbps float64) float64 {
	bytes := kbps * 125 * tick
	return bytes + min(kbps, 1)*75*max(bytes/1100+0.5, 2)
}

// slope is how the cost changes with the correction that was chosen at a tick, all else being as it was.
func (r *replay) slope(chosen int) float64 {
	order := &r.choices[chosen]
	k := chosen + order.Lag
	c, n := &r.choices[k], 1
	if order.Lag > 0 && c.Kbps == 0 {
		return 0
	}
	var up, down [2][reach]float64
	sizes := [...]float64{order.Corrected(order.By - nudge), order.Corrected(order.By + nudge)}
	for i, kbps := range sizes {
		more := (wireBytes(kbps*c.Cost) - wireBytes(c.Kbps*c.Cost)) * c.Repair
		n = max(n, r.up[k].change(k, more*c.Uploads, up[i][:]), r.down[k].change(r.enters[k], more, down[i][:]))
	}
	n = min(n, len(r.age)-k)
	var costs [2]float64
	var ages [reach]float64
	copy(ages[:n], r.age[k:])
	for i, kbps := range sizes {
		for j := range n {
			r.age[k+j] = r.ageAt(k+j, up[i][j], down[i][min(max(r.enters[k+j]-r.enters[k], 0), reach-1)])
		}
		r.kbps[k] = kbps
		costs[i] = r.cost(k, k+n-1)
	}
	r.kbps[k] = c.Kbps
	copy(r.age[k:], ages[:n])
	return min(max((costs[1]-costs[0])/(2*nudge), -steepest), steepest)
}
