package forecast

import "time"

const (
	// Packets are judged a span at a time. In each, audio samples the queue at five phases of a frame.
	spanLength = 100 * time.Millisecond
	// A span shows neighbours if our packets spent foreignShare of it behind bytes that were not ours.
	foreignShare = 0.07
	// A radio that wavers by more than calmNoise holds packets up by itself, so the bar rises by noiseShare of the excess.
	calmNoise, noiseShare = 0.2, 3.0
	// Neighbours never speed a packet up, so a span that gained quickShare counts quickWeight times against them, until they are believed.
	quickShare, quickWeight = 0.04, 1.5
	// Suspicion moves by suspicionStep of the way with each span, so that one outage is not enough.
	suspicionStep = 0.2
	sharedAbove   = 0.65
	aloneBelow    = 0.1
	// The other means move by these shares of the way.
	sendingStep, growthStep, lossyStep = 0.4, 0.25, 0.2

	// Clocks drift apart by up to one part in driftDivisor. Over the floor's ten seconds that is mostDrifted, and looks like others' bytes.
	driftDivisor = 1000
	mostDrifted  = 10 * time.Second / driftDivisor

	widestMemory = 2 * time.Minute

	// Packets that arrive within together of each other did not leave a bottleneck in turn.
	together    = 100 * time.Microsecond
	swingMemory = 4 * time.Second
	// Delay of up to swingWeight times the largest recent swing is put down to the path.
	swingWeight = 2.0
	// So is roughWeight times the roughness beyond smooth, or beyond smoothInCompany where the noise is over wholeTrains. See journal/way-back.md.
	roughWeight, roughnessStep = 5.0, 0.05
	smooth                     = 3 * time.Millisecond
	smoothInCompany            = 12 * time.Millisecond
	wholeTrains                = 0.08
)

// A setting is what the rest of the forecast knows of the path.
type setting struct {
	now, floor, trip  time.Duration
	rate, noise, loss float64
}

// A sight is the bottleneck as the last span showed it.
type sight struct {
	sent time.Duration // when the span began
	// least is its quickest packet's delay, less its own time in the bottleneck, and queue the part of that which stood in a queue.
	least, queue time.Duration
	total        float64 // bytes sent so far
	// These are means over a few spans. Growth is the queue's, and lossy is beyond chance.
	growth, sending, lossy float64
	shared                 bool
	// widest is the highest recent rate of trains, which others' packets only ever slow.
	widest float64
}

// A watch looks for other people's traffic in the bottleneck. It shows between our
// trains, as time that the link spent on neither our last packet nor our next.
type watch struct {
	sight
	// clear is the last sight with no queue.
	clear     sight
	suspicion float64
	// low is the least delay, allowed to rise as fast as two clocks drift apart.
	low       time.Duration
	span      span
	last      Packet
	swing     swing
	roughness roughness
}

// A span is what became of the packets sent in about spanLength.
type span struct {
	start, least, foreign time.Duration
	bytes, lostBytes      float64
}

// add takes a packet that arrived and those just before it that did not, and reports whether there is a new sight.
func (w *watch) add(in setting, skipped []*Packet, p *Packet) (ended bool) {
	if w.total == 0 {
		w.low = in.floor
	}
	w.low = min(max(min(w.low, p.Arrival-p.Sent), in.floor), in.floor+mostDrifted)
	in.floor = w.low + max(scale(w.swing.add(p, w.last), swingWeight), w.roughness.most(in.noise))
	s := &w.span
	if length := p.Sent - s.start; length >= spanLength || s.bytes == 0 {
		if ended = s.bytes > 0; ended {
			w.endSpan(in, length)
		}
		*s = span{start: p.Sent, least: p.Arrival - p.Sent}
	}
	for _, missing := range skipped {
		if s.bytes += float64(missing.Size); missing.Fate == Lost {
			s.lostBytes += float64(missing.Size)
		}
	}
	own := timeFor(float64(p.Size), in.rate)
	s.bytes, s.least = s.bytes+float64(p.Size), min(s.least, p.Arrival-p.Sent-own)
	if p.Place == 0 && len(skipped) == 0 {
		s.foreign += p.Arrival - max(w.last.Arrival, p.Sent+in.floor) - timeFor(float64(p.Size+p.Ahead), in.rate)
	}
	w.last = *p
	return ended
}

func (w *watch) endSpan(in setting, length time.Duration) {
	s, evidence := w.span, 0.0
	if s.foreign > scale(length, foreignShare+noiseShare*max(in.noise-calmNoise, 0)) {
		evidence = 1
	} else if s.foreign < -scale(length, quickShare) && !w.shared {
		evidence = -quickWeight
	}
	w.suspicion = max(w.suspicion+(evidence-w.suspicion)*suspicionStep, 0)
	w.shared = w.suspicion > sharedAbove || w.shared && w.suspicion > aloneBelow
	w.widest = max(in.rate, w.widest*(1-share(length, widestMemory)))
	w.sending += (s.bytes/length.Seconds() - w.sending) * sendingStep
	w.lossy += (s.lostBytes/s.bytes - in.loss - w.lossy) * lossyStep
	w.low += length / driftDivisor
	if w.total > 0 {
		w.roughness.add(s.least - w.least)
		w.growth += (float64(s.least-w.least)/float64(length) - w.growth) * growthStep
	}
	w.sent, w.least, w.queue, w.total = s.start, s.least, s.least-in.floor, w.total+s.bytes
	if w.queue < drained {
		w.clear = w.sight
	}
}

// swing is how far the path's own delay has lately been seen to fall. No queue empties
// at once, so packets that were sent apart and arrive together measure just that.
type swing struct{ fall, most time.Duration }

// add leaves out a small packet behind a large one, which catches up with it on any later hop.
func (s *swing) add(p *Packet, last Packet) time.Duration {
	apart := p.Sent - last.Sent
	if s.fall += apart; p.Arrival-last.Arrival > together || 2*p.Size < last.Size || last.Size == 0 {
		s.fall = 0
	}
	s.most = max(s.fall, scale(s.most, 1-min(float64(apart)/float64(swingMemory), 1)))
	return s.most
}

// roughness is how far each span's least delay strays from a straight line through the last two.
// A queue fills and drains smoothly, but a satellite's delay jumps about, and no cut of ours would calm it.
type roughness struct{ step, mean time.Duration }

func (r *roughness) add(step time.Duration) {
	const jump = 10 * time.Millisecond // one outage counts for little more
	r.mean += scale(min((step-r.step).Abs(), 2*r.mean+jump)-r.mean, roughnessStep)
	r.step = step
}

// most is how much delay to put down to the path. Other calls make it rough too, but they also break up our trains.
func (r *roughness) most(noise float64) time.Duration {
	if noise > wholeTrains {
		return scale(r.mean-smoothInCompany, roughWeight)
	}
	return scale(r.mean-smooth, roughWeight)
}

// since returns how fast the queue has grown since an earlier sight, and how fast we have sent.
func (s sight) since(then sight) (growth, sending float64) {
	passed := (s.sent - then.sent).Seconds()
	return (s.least - then.least).Seconds() / passed, (s.total - then.total) / passed
}
