package forecast

import (
	"math"
	"time"
)

const (
	// A packet is at the brim if it made the queue at least nearBrim as full as it has lately been.
	nearBrim = 0.9
	// spillChance is the share of such packets that a full queue drops.
	spillChance = 0.6
	// sure is the log of the odds at which the brim is believed: about 1,000 to 1.
	sure = 7.0
	// The fullest queue fades over fullestMemory. A brim is kept for brimMemory after the last spill,
	// unless the queue is seen to hold refuted times as much.
	fullestMemory = 20 * time.Second
	brimMemory    = 2 * time.Minute
	refuted       = 1.3
)

const (
	// We fill only fill of a queue whose size is known: the rest is for audio, and for the forecast's errors.
	fill = 0.4
	// A packet waits for at most longestHold times its own time in the bottleneck.
	longestHold = 4.0
	// In a stall the forecast puts that at seconds, and nothing would be sent to show the stall's end.
	holdLimit = 50 * time.Millisecond
)

// brim finds how much a drop-tail queue holds, even under random loss. Chance does not
// care how full the queue is, so losses that keep falling on its fullest moments mark its size.
type brim struct {
	fullest, odds float64
	at            time.Duration
	lost          bool

	bytes   float64 // 0 while unknown
	spillAt time.Duration
}

// add takes a packet, the bytes that were ahead of it, and the loss that chance explains.
func (b *brim) add(p *Packet, ahead, chance float64) {
	held, lost, inRun := ahead+float64(p.Size), p.Fate == Lost, b.lost
	b.fullest *= 1 - min(float64(p.Sent-b.at)/float64(fullestMemory), 1)
	b.at, b.lost = p.Sent, lost
	chance = min(max(chance, 0.02), spillChance)
	switch {
	case held < nearBrim*b.fullest || ahead < float64(p.Size) || inRun: // a run of losses is one piece of evidence
	case lost:
		if b.odds += math.Log(spillChance / chance); b.odds > sure {
			b.odds, b.bytes, b.spillAt = sure, b.fullest, p.Sent
		}
	default:
		b.odds = max(b.odds+math.Log((1-spillChance)/(1-chance)), 0)
	}
	if !lost {
		b.fullest = max(b.fullest, held)
	}
	if b.fullest > refuted*b.bytes || p.Sent-b.spillAt > brimMemory {
		b.bytes = 0
	}
}

// spills reports whether a packet with that many bytes ahead of it was at the brim.
func (b *brim) spills(p *Packet, ahead float64) bool {
	return b.bytes > 0 && ahead+float64(p.Size) > nearBrim*b.bytes
}

// Room returns how long a packet should wait so as not to overflow a queue whose size is known.
// Waiting at the sender costs no more time than waiting in the queue, and loses nothing.
func (p *Path) Room(now time.Duration, size int) (wait time.Duration) {
	if p.loss.brim.bytes == 0 {
		return 0
	}
	f := p.Forecast(now)
	free := max(fill*p.loss.brim.bytes-float64(size), float64(size))
	f.Base, f.Rate = f.Base-f.Ambient, min(f.Rate, f.Train)
	return min(max(p.queue(now, f, f.Rate)-timeFor(free, f.Rate), 0), scale(timeFor(float64(size), f.Rate), longestHold), holdLimit)
}
