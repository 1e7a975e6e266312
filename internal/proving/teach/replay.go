package teach

import (
	"math"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/hindsight"
	"github.com/harborline/harborline/internal/proving/media"
)

// What a frame's bitrate, its showing, timely sound and a queue are worth, in bad seconds. They keep the net from buying those with all else.
const (
	rateWorth, frameWorth, soundWorth, queuePrice = 0.002, 0.002, 0.006, 0.012
	// lossPrice makes a queue dearer under loss, since a resend needs time.
	lossPrice = 50
	// A late frame costs keyPrice more if only a key frame can follow it.
	keyPrice = 0.005
	// refusedPrice is the slope of having raised an order whose frame the plan then skipped.
	refusedPrice = 0.04
)

const (
	// nudge is by how much a frame is changed, in natural logs. That is followed for up to reach ticks.
	nudge, reach = 0.3, 60
	// A window is a second's ticks, and a freeze shows in the freezeTicks that follow.
	window, freezeTicks = 30, 17
	// deadline is as a receiver applies it.
	deadline = 0.399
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
	// besides is the part of a frame's true age that the queues do not explain, such as resends. frozenAt is the age past which it comes too late to prevent a freeze.
	besides, frozenAt []float64
	// survives is 0 for a frame that was in time and yet did not play. needed is the kbit that the window from it must have, or 0 if that is dark.
	survives, needed []float64
}

func ramp(x float64) float64 { return min(max(0.5+x, 0), 1) }

// ageAt is the age of frame k on arrival, if its links held so many more bytes.
func (r *replay) ageAt(k int, moreUp, moreDown float64) float64 {
	j := r.enters[k]
	up, down := r.up[k].takes(k, r.up[k].held[k]+moreUp), r.down[k].takes(j, r.down[k].held[j]+moreDown)
	return r.choices[k].Length + max(r.besides[k]+0.003+max(up, down)+0.5*min(up, down), 0)
}

func (r *replay) shown(k int) float64 { return min(r.kbps[k], 1) * r.survives[k] }

// cost is the bad seconds of the windows that touch the ticks from first to last, with soft edges, and the lesser worths of those ticks.
func (r *replay) cost(first, last int) (sum float64) {
	const mushBlur = 0.07
	blur := min(0.045, max(deadline-r.choices[first].Length, 0.02)/2)
	var inTime, frozen [reach + 2*window + freezeTicks]float64
	from, to := max(first-window-freezeTicks, 0), min(last+window, len(r.age))
	for k := from; k < to; k++ {
		in, stands := ramp((deadline-r.age[k])/blur), 1.0
		for j := k; j < min(k+freezeTicks, len(r.age)) && stands > 0; j++ {
			stands *= 1 - r.shown(j)*ramp((min(deadline, r.frozenAt[k]-float64(j-k)*tick)-r.age[j])/blur)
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
			mush := 1 / (1 + math.Exp((kbit-need)/(mushBlur*need)))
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
	return sum - inTime*(soundWorth+r.shown(k)*(frameWorth+rateWorth*math.Log(1+r.kbps[k]/800)))
}

// wireBytes is what a frame takes in packets.
func wireBytes(kbps float64) float64 {
	return kbps*125*tick + min(kbps, 1)*75*packets(kbps)
}

func packets(kbps float64) float64 { return max(kbps*125*tick/1100+0.5, 2) }

// bytes is what it takes to give frame k a bitrate. To skip it makes the next one larger.
func (r *replay) bytes(k int, kbps float64) float64 {
	if kbps == 0 && r.choices[k].Cost == 1 {
		return (media.Cost(2) - 1) * r.kbps[k+1] * 125 * tick
	}
	return wireBytes(kbps * r.choices[k].Cost)
}

// slope is how the cost changes with the correction that was chosen at a tick, all else being as it was.
func (r *replay) slope(chosen int) float64 {
	order := &r.choices[chosen]
	k := chosen + order.Lag
	c, n := &r.choices[k], 1
	if order.Lag > 0 && c.Kbps == 0 {
		return refusedPrice * min(max(order.By, 0)/nudge, 1)
	}
	var up, down [2][reach]float64
	sizes := [...]float64{order.Corrected(order.By - nudge), order.Corrected(order.By + nudge)}
	for i, kbps := range sizes {
		more := (r.bytes(k, kbps) - r.bytes(k, c.Kbps)) * c.Repair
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
	// A frame is likelier to lose a packet for having more of them.
	exposure := math.Log(packets(sizes[1]*c.Cost) / packets(sizes[0]*c.Cost))
	return min(max((costs[1]-costs[0]+exposure*r.lossCost(k))/(2*nudge), -steepest), steepest)
}

// lossCost is what it cost that frame k lost a packet, and held up those that lean on it. It is 0 if it lost none.
func (r *replay) lossCost(k int) float64 {
	const resend = 0.06 // no jitter is as long
	held := func(j int) bool { return r.survives[j] == 0 || r.besides[j] > resend }
	if k == 0 || !held(k) || held(k-1) {
		return 0
	}
	end := k + 1
	for end < min(k+window, len(r.age)) && held(end) {
		end++
	}
	with, ages, survives := r.cost(k, end-1), slices.Clone(r.age[k:end]), slices.Clone(r.survives[k:end])
	for j := k; j < end; j++ {
		r.age[j], r.survives[j] = r.age[j]-r.besides[j], 1
	}
	without := r.cost(k, end-1)
	copy(r.age[k:], ages)
	copy(r.survives[k:], survives)
	return with - without
}
