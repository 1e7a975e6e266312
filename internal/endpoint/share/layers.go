package share

import (
	"math"
	"slices"

	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/plan"
)

// The wire rates of the smallest and the largest video, with no repair.
var (
	leastVideo = plan.Choice{Kbps: frame.MinKbps}.Wire()
	mostVideo  = plan.Choice{Kbps: frame.MaxKbps}.Wire()
)

const (
	// layerCost is the least gain, in natural logs of rate, that is worth another encoding and another upload.
	layerCost = 0.3
	// A gain beyond changeCost, which pays for the key frames, must add up to decisive, in seconds
	// times itself. It counts as at most mostLead, so that no single frame decides.
	changeCost, decisive, mostLead = 0.4, 0.4, 4
	// A receiver with under ample times its need risks mush. That costs mushCost times the square of what it lacks.
	ample, mushCost = 1.32, 45
)

// A supply is what the uplink has for video, and the share to use of what no layer needs.
type supply struct{ rate, surplus float64 }

// A grouping gives the layer of each of up to three receivers.
type grouping [frame.MaxLayers]int

// groupings are all the ways to divide three receivers, whatever the layers are called.
var groupings = [...]grouping{{0, 0, 0}, {0, 0, 1}, {0, 1, 0}, {0, 1, 1}, {0, 1, 2}}

// layering decides which receivers get the same encoding.
type layering struct {
	// leads sums by how much, and for how long, each grouping has been better than the one in use.
	leads [len(groupings)]float64
}

// regroup returns the grouping for the next frame. A change costs key frames, so a small gain must last.
func (l *layering) regroup(current grouping, demands []demand, uplink supply) grouping {
	now := worth(current, demands, uplink) + changeCost
	for i, g := range groupings {
		l.leads[i] = max(l.leads[i]+min(worth(g, demands, uplink)-now, mostLead)*plan.Interval.Seconds(), 0)
	}
	top := slices.Max(l.leads[:])
	if top < decisive {
		return current
	}
	best := groupings[slices.Index(l.leads[:], top)]
	*l = layering{}
	return rename(best, current, demands)
}

// An encoding is one layer's part of the uplink: the greatest need and cost of its receivers, their least room, and its rate.
type encoding struct{ need, cost, room, rate float64 }

// divide shares the uplink among the layers. Each gets the same multiple of what its
// receivers need, but no more than the thinnest of them has room for.
func divide(g grouping, demands []demand, uplink supply) (layers [frame.MaxLayers]encoding) {
	var costs [frame.MaxLayers][frame.MaxLayers]float64 // by layer and upload
	for i, d := range demands {
		l, cost := &layers[g[i]], &costs[g[i]][d.upload]
		l.need, l.cost, l.room, *cost = max(l.need, d.need), l.cost+max(d.cost-*cost, 0), mostVideo, max(*cost, d.cost)
	}
	for i, d := range demands {
		l := &layers[g[i]]
		l.room = min(l.room, max(d.room(l.need), leastFrames*leastVideo))
	}
	fillTo := func(multiple float64) (sum float64) {
		for i := range layers {
			l := &layers[i]
			l.rate = min(l.room, multiple*l.need)
			sum += l.rate * l.cost
		}
		return sum
	}
	if needed := fillTo(ample); needed < uplink.rate {
		uplink.rate = needed + uplink.surplus*(uplink.rate-needed)
	}
	low, high := 0.0, mostVideo/leastVideo
	for range 12 {
		if middle := (low + high) / 2; fillTo(middle) > uplink.rate {
			high = middle
		} else {
			low = middle
		}
	}
	fillTo(low)
	return layers
}

// worth is the sum of the logs of the receivers' rates, less a penalty that grows
// steeply as each nears its need: two small gains do not pay for another's mush.
func worth(g grouping, demands []demand, uplink supply) (sum float64) {
	layers := divide(g, demands, uplink)
	for i, d := range demands {
		rate := layers[g[i]].rate
		short := max(min(ample, d.most/d.need)-rate/d.need, 0)
		sum += math.Log(rate+leastVideo/4) - mushCost*short*short
	}
	var floors, used float64
	for _, l := range layers {
		if l.need > 0 {
			sum, floors, used = sum-layerCost, floors+leastVideo*l.cost, used+1
		}
	}
	if used > 1 && floors > uplink.rate {
		return -1000 * used // not even the smallest frames fit
	}
	return sum
}

// rename gives a new grouping's layers the names that move the fewest bytes: a layer
// goes to the group of its hungriest receiver, which then needs no key frame.
func rename(g, current grouping, demands []demand) (renamed grouping) {
	var taken, named [frame.MaxLayers]bool
	var names [frame.MaxLayers]int
	for range demands {
		next := -1
		for i, d := range demands {
			if !named[g[i]] && !taken[current[i]] && (next < 0 || d.need > demands[next].need) {
				next = i
			}
		}
		if next >= 0 {
			names[g[next]], named[g[next]], taken[current[next]] = current[next], true, true
		}
	}
	for i := range demands {
		for name := 0; !named[g[i]]; name++ {
			if !taken[name] {
				names[g[i]], named[g[i]], taken[name] = name, true, true
			}
		}
		renamed[i] = names[g[i]]
	}
	return renamed
}
