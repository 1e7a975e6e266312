package check

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/tcp"
	"github.com/harborline/harborline/internal/proving/timeline"
)

// beyond reports that no sender could have resumed a stream by the given time, after a fault at from: every second
// that could count has a freeze in which no path is quick enough. It rests on the scenario and its faults alone.
// It excuses nothing. It only says which late failovers are worth a developer's time.
func (c *checker) beyond(s *stream, from, by float64, ends []float64) bool {
	ages := c.leastAges(s)
	for first := int(from * ticksPerSecond); first < min(int(by*ticksPerSecond)+1, len(ages)); first++ {
		until := midTick(first) + steady
		for _, end := range ends {
			if end > midTick(first) {
				until = min(until, end-freeze)
			}
		}
		resumes, frozen := ages[first] <= deadline, 0
		for i := first; resumes && i < len(ages) && midTick(i) < until; i++ {
			if frozen++; ages[i] <= deadline {
				frozen = 0
			}
			resumes = frozen <= freezeTicks
		}
		if resumes {
			return false
		}
	}
	return true
}

// leastAges is, for each tick, how young a receiver could show the smallest frame to be, if it met no loss and no queue of the call's own.
func (c *checker) leastAges(s *stream) []float64 {
	kbit := floorKbps / s.rate
	if s.kind == audio {
		kbit = 0
	}
	ticks := int(seconds(c.scenario.Duration) * ticksPerSecond)
	doubt := clockDoubt(s.sender, ticks, func(n *scenario.Network) *scenario.Link { return &n.Down }) +
		clockDoubt(s.receiver, ticks, func(n *scenario.Network) *scenario.Link { return &n.Up })
	ages := slices.Repeat([]float64{math.Inf(1)}, ticks)
	for _, p := range paths(c.scenario, s.sender, s.receiver) {
		up, down := tcpWaits(p.near.Up, p.near.Down, ticks), tcpWaits(p.far.Down, p.far.Up, ticks)
		for i := range ages {
			t := midTick(i)
			if o := p.at(t); o.kbps > 0 && !c.faults.inForce(t)[p.relay] {
				sending := kbit / min(bare(&p.near.Up, t).kbps, bare(&p.far.Down, t).kbps)
				ages[i] = min(ages[i], o.delay+sending+up[i]+down[i]+doubt)
			}
		}
	}
	return ages
}

// clockDoubt is the least by which an unvouched clock must be doubted: its quickest way back, less what is declared of that.
func clockDoubt(p *scenario.Party, ticks int, back func(*scenario.Network) *scenario.Link) float64 {
	if p.Clock == nil {
		return 0
	}
	least := math.Inf(1)
	for i := range p.Networks {
		n, declared := &p.Networks[i], 0.0
		if n.Long() {
			declared = seconds(p.LongDelay())
		}
		for k := range ticks {
			least = min(least, bare(back(n), midTick(k)).delay-declared)
		}
	}
	return max(least, 0)
}

// tcpWaits is the queue at each tick that a link's competing TCP builds by itself. On a lossy link that is up to chance, so it counts as none.
func tcpWaits(l, back scenario.Link, ticks int) []float64 {
	waits := make([]float64, ticks)
	if len(l.CrossTCP) == 0 || l.LossPct > 0 || l.Trace != nil {
		return waits
	}
	var line timeline.Timeline
	dice := rand.New(rand.NewPCG(1, 1))
	forth, acks := link.New(link.SpecOf(l), dice), link.New(link.SpecOf(back), dice)
	over := func(way *link.Link, to *tcp.Conn) func(tcp.Segment) {
		return func(s tcp.Segment) {
			if arrives, fate := way.SendCross(line.Now(), s.Size()); fate == link.Delivered {
				line.At(arrives, func() { to.Receive(s) })
			}
		}
	}
	for _, window := range l.CrossTCP {
		near, far := tcp.New(&line), tcp.New(&line)
		near.Send, far.Send = over(forth, far), over(acks, near)
		near.Writable = func() { near.Write(1<<20 - near.Unsent()) }
		line.At(window[0], near.Dial)
		line.At(window[1], func() { near.Close(); far.Close() })
	}
	for i := range waits {
		line.Run(time.Duration(midTick(i) * float64(time.Second)))
		waits[i] = float64(forth.Backlog(line.Now())) / 125 / l.Kbps
	}
	return waits
}
