package leg

import (
	"cmp"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"math"
)

const ( // searched
	// Yielding begins when the queue passes standing, and restlessQueue more for each unit of the leg's noise. It ends under emptied.
	standing      = 0.02
	restlessQueue = 0.4
	// That is up to mostRestless, and less on a leg wider than any call, since other calls make a leg noisy too.
	mostRestless = 0.03
	// Both bars rise by swingGain times the path's own swing, which fades over swingMemory.
	swingGain   = 4.0
	swingMemory = 10.0
	emptied     = 0.008
	// The allowance then falls to firstCut, by growthGain times the queue's growth, and each second by queueGain times the queue.
	firstCut   = 0.9
	growthGain = 2.5
	queueGain  = 3.0
	// A call with more than evenShare of the leg cuts deeper. Between cuts, each climbs by climb of the leg's rate a second.
	evenShare = 0.4
	climb     = 0.15
	// One of many climbs as if the leg were only crowd times its own share. Each second, a full queue cuts lossGain times its overflow.
	crowd    = 2.0
	lossGain = 4.0
	// That is at least leastClimb, since only equal steps bring calls to equal shares.
	leastClimb = 440000.0
	// That rate is the highest of about the last widestMemory.
	widestMemory = 4.0

	// We stand firm at firmShare of the leg, and audio. Three calls that do so still empty the queue.
	firmShare = 0.27
	// A queue that then grows by grown, after polite of yielding, is TCP's. Firmness rises by firmRise, up to firmest.
	grown    = 0.02
	polite   = 3.0
	firmRise = 0.5
	firmest  = 1.6
	// TCP overflows the queue when a resend would take longest, so contestLoss is expected all along.
	contestLoss = 0.02
	// A queue that empties sooner takes politeCut of that back.
	politeCut = 0.1
	// TCP would not lose over crowdedLoss, or keep a queue over crowdedQueue, for all of patience. Firmness is then cut to crowdedCut.
	crowdedLoss  = 0.03
	crowdedQueue = 0.33
	patience     = 1.3
	crowdedCut   = 0.6
	// Nor would it send crowdedExcess more than the leg carries.
	crowdedExcess = 3_000_000 / 8
	// While there is no queue, that wears off over forgiven.
	forgiven = 3.0
	// Neighbours bring the queue back within comesBack. A brief one with none so soon before it was a dip, and the allowance ends with it.
	comesBack = 6.0

	// No queue stays within stillBy for stillFor while we cut our rate to stillCut, nor for stillAnyway at any rate.
	stillBy, stillFor, stillCut, stillAnyway = 0.002, 0.4, 0.8, 2.0
)

const (
	// Packets are judged a round at a time. In each, audio samples the queue at five phases of a frame.
	round = 0.1
	// A share of ample is all that a sharp picture needs.
	ample = 4_500_000 / 8
	// Loss over flooded cuts the allowance by itself, as far as leastFlooded.
	flooded      = 0.25
	leastFlooded = 1_200_000 / 8
	// So does an overflow of over spilling behind any queue, for a call that has under oneOfMany of the leg.
	spilling, oneOfMany = 0.02, 0.25
	// audio is what that takes, and leastAllowance leaves room for the smallest video too.
	audio          = 90_000 / 8
	leastAllowance = 260_000 / 8
)

// neighbours limits our rate on a bottleneck that others use too. A train crosses that at nearly its whole rate,
// however little is left over, so only their queue tells. The allowance climbs in equal steps and falls in proportion
// while the queue stands, which brings calls to equal shares. TCP takes whatever we give up, so the fall stops at
// a share of the leg. journal/shared-links.md has the alternatives.
type neighbours struct {
	// allowance is 0 while there is no need of one.
	allowance Rate
	// draining says that yielding may yet empty the queue.
	yielding, draining bool
	// firmness multiplies firmShare.
	firmness float64
	// Yielding began at began, and last ended at ended. The queue has been crowded since roomAt, and up to peak. While we stood firm it fell to trough.
	began, ended, roomAt, peak, trough Seconds

	// The present round, and the queue in the last.
	from, shortest, queue Seconds
	bytes, packets, lost  float64
	// Means over a few rounds. Chance is the loss while there is no queue.
	sending              Rate
	growth, loss, chance float64
	// widest is the leg's highest recent rate, since others' packets only ever slow a train.
	widest Rate
	// swing is how far the path's own delay has lately been seen to fall, as a satellite's does.
	swing Seconds
	// The queue has stood still at stillAt since stillFrom, when we sent stillSending.
	stillAt, stillFrom Seconds
	stillSending       Rate
}

// add takes a packet, and what is known of the leg.
func (n *neighbours) add(s forecast.Sample, d *delay, r *rate) {
	if n.packets == 0 { // a new call may have joined a crowd
		n.ended = s.Entered
	}
	if passed := s.Entered - n.from; passed > round || n.packets == 0 {
		// A call whose frames always follow another's meets more than the other does, but the least wait of a round
		// is the same for both. That may be our own queue, so the ambient delay must bear it out.
		queue := min(n.shortest, 2*d.ambient)
		if n.packets > 0 && passed < 5*round {
			n.sending += (n.bytes/passed - n.sending) * fade(passed, 2*round)
			n.growth += ((queue-n.queue)/passed - n.growth) * fade(passed, round)
			n.loss += (n.lost/n.packets - n.loss) * fade(passed, 5*round)
			memory := widestMemory
			if queue > crowdedQueue/2 && max(r.level, r.line.rate()) < 0.7*n.widest {
				memory = round // the leg itself has shrunk
			}
			n.widest = max(r.level, n.widest*(1-fade(passed, memory)))
			n.queue, n.swing = queue, n.swing*(1-fade(passed, swingMemory))
			if queue -= swingGain * n.swing; queue > standing+min(restlessQueue*r.noise*min(ample/r.level, 1), mostRestless) || n.yielding && queue > emptied {
				n.yield(s.Entered, passed)
				n.doubt(s.Entered, d)
			} else {
				n.climb(s.Entered, passed, queue)
			}
		}
		if passed > 2*round {
			n.roomAt = s.Entered // a pause is an outage, and its losses are nobody's crowding
		}
		n.from, n.shortest, n.bytes, n.packets, n.lost = s.Entered, math.Inf(1), 0, 0, 0
	}
	n.bytes, n.packets = n.bytes+s.Bytes, n.packets+1
	switch s.Fate {
	case forecast.Lost:
		n.lost++
	case forecast.Timed:
		n.shortest = clamp(s.Arrived-s.Entered-d.floor-s.Bytes/r.level, 0, n.shortest)
	}
}

// bunched takes bytes that entered the leg so far apart from the packet before, and arrived so soon after it.
// A queue serves each in turn, so if they came much sooner than that, it was the path that shortened.
func (n *neighbours) bunched(bytes float64, apart, gap Seconds) {
	const timeable = 400 // bytes
	if n.widest > 0 && bytes > timeable && gap+tick < bytes/n.widest/3 {
		n.swing = max(n.swing, min(apart-gap, forecast.Horizon))
	}
}

// end takes the news that the queue has emptied.
func (n *neighbours) end(now Seconds) {
	if now-n.began < polite {
		n.firmness = min(n.firmness, max(n.firmness-politeCut, 1))
		if n.began-n.ended > comesBack {
			n.allowance = 0
		}
	}
	n.ended = now
}

func (n *neighbours) climb(now, passed, queue Seconds) {
	if n.yielding {
		n.end(now)
	}
	n.firmness += max(1-n.firmness, 0) * fade(passed, forgiven)
	n.yielding, n.draining = false, false
	if n.queue < emptied {
		n.chance += (min(n.loss, 2*n.chance+crowdedLoss) - n.chance) * fade(passed, 20*round)
	}
	if n.loss < flooded || n.sending < leastFlooded {
		n.roomAt = now
	}
	switch overflow := n.overflow(); {
	case queue > emptied && overflow > spilling && n.sending > leastFlooded && n.sending < n.widest*oneOfMany:
		// A wide link's queue is too short to yield to even when it is full. Loss that comes and goes with it is not chance.
		n.allowance = max(min(cmp.Or(n.allowance, n.sending), n.sending)*math.Exp(-passed*lossGain*overflow), leastFlooded)
	case now-n.roomAt > patience/2:
		// It may be too short to show at all. Chance seldom takes so much.
		n.allowance = max(min(cmp.Or(n.allowance, n.sending), n.sending)*(1-fade(passed, 5*round)), leastFlooded)
	case n.allowance > 0:
		n.allowance += climb * min(n.widest, max(crowd*n.allowance, leastClimb)) * passed
	}
	if n.allowance > n.widest {
		n.allowance = 0
	}
}

func (n *neighbours) yield(now, passed Seconds) {
	overflow := n.overflow()
	cut := passed*max(growthGain*n.growth+queueGain*(n.queue+standing), 0) + passed*lossGain*overflow
	if !n.yielding {
		n.yielding, n.began, n.roomAt = true, now, now
		if cut -= math.Log(firstCut); n.allowance == 0 || n.allowance > n.sending {
			n.allowance = n.sending
		}
	}
	n.allowance *= math.Exp(-cut * math.Pow(max(n.allowance/n.widest/evenShare, 1), 2))
	firm, crowded := n.allowance < 1.05*n.least(), overflow > 0 || n.queue > crowdedQueue
	if n.peak = max(n.peak, n.queue); !crowded || n.queue < n.peak-grown {
		n.roomAt, n.peak = now, n.queue
	}
	if now-n.roomAt > patience/(1+10*overflow+20*max(n.queue-crowdedQueue, 0)) {
		n.firmness, n.roomAt = n.firmness*crowdedCut*min(n.sending/n.least(), 1), now
	}
	// A group's floors may come to far more than the allowance. Growth is then no proof of TCP.
	if n.trough = min(n.trough, n.queue); !firm || now-n.began < polite || n.sending > 1.5*n.allowance {
		n.trough = n.queue
	} else if n.queue > n.trough+grown {
		n.firmness, n.trough = min(n.firmness+firmRise, firmest), n.queue
	}
	if n.growth*n.widest > crowdedExcess { // as many calls do, if each stands firm against the others
		n.firmness *= min(n.allowance/n.least(), 1)
	}
	n.draining = !firm || crowded || n.firmness < 1 || n.growth < -grown
	n.allowance = max(n.allowance, n.least())
}

// doubt ends the yielding if the queue does not answer to it. That is no queue, but a longer route.
func (n *neighbours) doubt(now Seconds, d *delay) {
	still := !math.IsInf(n.shortest, 1) && math.Abs(n.shortest-n.stillAt) <= stillBy // a round with no timed packet shows nothing
	if now == n.began || !still || n.overflow() > 0 {
		n.stillAt, n.stillFrom, n.stillSending = n.shortest, now, n.sending
	}
	if lasted := now - n.stillFrom; lasted > stillFor && n.sending < stillCut*n.stillSending || lasted > stillAnyway {
		d.lengthen(min(n.shortest, n.stillAt))
		n.allowance, n.yielding, n.draining, n.queue, n.growth = 0, false, false, 0, 0
	}
}

// overflow is the share of packets lost beyond what chance explains.
func (n *neighbours) overflow() float64 { return max(n.loss-2*n.chance-crowdedLoss, 0) }

func (n *neighbours) least() Rate {
	return max(n.firmness*(firmShare*min(n.widest, ample)+audio), leastAllowance)
}

// excuse returns how much of a measured loss is chance. The rest is their queue overflowing, which repair would only feed.
func (n *neighbours) excuse(loss float64) float64 {
	if n.yielding && n.firmness > 1 {
		return max(min(loss, 2*n.chance), contestLoss)
	}
	if n.yielding {
		return min(loss, 2*n.chance+crowdedLoss/2)
	}
	return loss
}
