// Package forecast predicts what one path will carry, lose and delay, from
// when its packets left and when they arrived.
//
// Arrival times are by the receiver's clock. Only their differences matter, so
// Base includes whatever the two clocks disagree by. Rates are bytes a second.
//
// A constant marked "searched" came from the parameter search in journal/control.md.
package forecast

import (
	"slices"
	"time"
)

// Horizon is how far ahead a forecast looks.
const Horizon = 400 * time.Millisecond

// A Fate is what became of a packet.
type Fate uint8

const (
	// InFlight packets have not been reported on yet.
	InFlight Fate = iota
	Arrived
	Lost
	// Unknown packets were listed only in reports that were themselves lost.
	Unknown
)

// A Packet is one that was sent on a path. Whoever reads reports sets Fate and Arrival.
type Packet struct {
	Sent time.Duration
	Size int // on the wire
	// Ahead is the bytes of feedback and control that we sent since the packet before. No report speaks of them.
	Ahead int
	// Place is how many packets went just before it in the same train.
	Place   int
	Fate    Fate
	Arrival time.Duration
	// Doubt is the chance that it was lost, if it is overdue and nothing after it has arrived to say so.
	Doubt float64

	overtaken bool
}

// A Forecast is what a path is expected to do over the Horizon.
type Forecast struct {
	// Rate is the expected capacity, and Low its 5th percentile.
	Rate, Low float64
	// Train is the mean rate of the last half second, with no prediction in it.
	Train float64
	// Allowance is the most to send so as to share the bottleneck with others or pass a policer, or 0 if there is no such limit.
	Allowance float64
	// Debt is how far sending has run ahead of that limit.
	Debt time.Duration
	// Yielding is set while the others in the bottleneck may be calls, which can make room for us if they see us.
	Yielding bool
	// Loss is the share of packets lost whatever the load, and Run the mean length of a run of them.
	Loss, Run float64
	// Overflow is the further share that is being lost to a full queue or a policer.
	Overflow float64
	// Base is the delay with no queue of ours. It includes Ambient, its excess over the least
	// that the path has shown, and varies by Jitter.
	Base, Ambient, Jitter time.Duration
	// Queue is what a packet sent now would wait besides, and QueueAtLow the same if the rate is Low.
	Queue, QueueAtLow time.Duration
	// QueueAtBest is the wait if any stall has just ended, and the link is back to its usual rate.
	QueueAtBest time.Duration
	// RoundTrip is how long news of a packet takes, with no queue.
	RoundTrip time.Duration
	// Age is how long ago the newest packet that reports could speak of was sent.
	Age time.Duration
	// Late is how much older that is than the path's own delays explain.
	Late time.Duration
	// Busy is for how long the bottleneck has never been seen idle. A queue that old may be hiding in Base.
	Busy time.Duration
	// Stalled is for how long the path is known to have delivered nothing that it owed.
	Stalled time.Duration
	// Restless runs from 0, on a link that never wavers or is too new to tell, toward 1.
	Restless float64
	// Measured is false while all this is a first guess.
	Measured bool
	// Reactive marks the control for all claims about prediction: rate and queue are just the last measurements.
	Reactive bool
}

const (
	// firstTrip is assumed until a report has come.
	firstTrip = 100 * time.Millisecond
	// forgetAfter bounds how long a packet stays in flight with no word of it.
	forgetAfter = 6 * time.Second
	// firstRate is assumed until a train has crossed: room for the floor and a key frame.
	firstRate = 600_000.0 / 8
)

// A Path is all that is known of one path. It is not safe for concurrent use.
type Path struct {
	// reactive replaces each prediction with the last measurement.
	reactive bool

	flight []*Packet // sent and not yet learned from, in order
	last   Packet    // the newest that arrived
	heard  bool
	// spaced is the delay of the last packet that arrived well clear of the one before.
	spaced time.Duration
	// idleAt is when a packet last seemed to find the bottleneck idle.
	idleAt time.Duration
	// reportAt is the newest report's time by the receiver's clock.
	reportAt time.Duration

	delay      delay
	capacity   capacity
	loss       loss
	accuracy   accuracy
	stalls     stalls
	bucket     bucket
	stragglers stragglers

	suspicion suspicion

	neighbours neighbours
	budget     budget
}

// New returns a path that nothing is known of.
func New(reactive bool) *Path {
	return &Path{reactive: reactive, capacity: newCapacity(firstRate), accuracy: newAccuracy()}
}

// Sibling returns a new path that shares both access links with p, and so starts from its capacity and loss.
func (p *Path) Sibling() *Path {
	s := &Path{reactive: p.reactive, capacity: p.capacity, loss: p.loss, accuracy: p.accuracy, stalls: p.stalls}
	// The new path does not know how old the last swing is, and would take it for news.
	s.capacity.fast.bytes = min(s.capacity.fast.bytes, s.capacity.fast.seconds*s.capacity.slow)
	return s
}

// Spare is the rate that the path has lately had room for.
func (p *Path) Spare() float64 { return min(p.capacity.slowRate(), p.limit()) }

// Cap starts afresh from a rate, if that is less than the path is thought to carry.
func (p *Path) Cap(rate float64) {
	if rate < p.capacity.slowRate() {
		p.capacity, p.accuracy = newCapacity(rate), newAccuracy()
	}
}

// Sent adds a packet to those in flight.
func (p *Path) Sent(packet *Packet) {
	for len(p.flight) > 0 && packet.Sent-p.flight[0].Sent > forgetAfter {
		p.flight[0].Fate = Lost
		p.flight = p.flight[1:]
	}
	p.flight = append(p.flight, packet)
	p.budget.spend(packet, p.limit())
}

// Awaits reports whether a packet that was Sent, and has no fate, will yet be given one.
func (p *Path) Awaits(packet *Packet) bool {
	return len(p.flight) > 0 && packet.Sent >= p.flight[0].Sent
}

// Unsend takes back the packet that was last Sent.
func (p *Path) Unsend(packet *Packet) {
	if n := len(p.flight) - 1; n >= 0 && p.flight[n] == packet {
		p.flight = p.flight[:n]
	}
}

// Forget learns nothing from the packets sent before the given time, when the path was not yet whole.
func (p *Path) Forget(before time.Duration) {
	p.flight = slices.DeleteFunc(p.flight, func(packet *Packet) bool { return packet.Sent < before })
}

// Report learns from a report written at the given time, once its arrivals have
// been marked. A packet that another overtook by more than patience is lost.
func (p *Path) Report(now, at, patience time.Duration) {
	settled := 0
	markOvertaken(p.flight)
	for i, packet := range p.flight {
		if packet.Fate == Arrived && !packet.overtaken && (i == settled || at-packet.Arrival >= patience) {
			p.learn(now, p.flight[settled:i], packet)
			p.neighbours.add(setting{now, p.delay.floor.least, p.delay.quickestTrip, p.capacity.slowRate(), p.capacity.noise, p.loss.calmLong.share()}, p.flight[settled:i], packet)
			settled = i + 1
		}
	}
	p.flight = slices.Delete(p.flight, 0, settled)
	if p.heard {
		p.reportAt = at
		p.delay.reported(now - at + p.delay.ambient)
		p.accuracy.check(at, &p.capacity, p.reactive)
	}
}

// All searched.
const (
	// A packet was alone in the bottleneck if it arrived aloneGap times its own service after the
	// one before, and took as long as the last such packet, to within steady.
	aloneGap = 2.4
	steady   = 2 * time.Millisecond
	// A wait of more than jitterGate times the jitter was spent in the bottleneck.
	jitterGate = 7.0
)

// learn takes a packet that arrived, and those before it that did not.
func (p *Path) learn(now time.Duration, skipped []*Packet, packet *Packet) {
	took := packet.Arrival - packet.Sent
	if !p.heard {
		p.heard, p.last = true, Packet{Sent: packet.Sent - time.Second, Arrival: packet.Arrival - time.Second}
		p.delay.add(packet.Sent, took, false)
		// What went before the first arrival was most likely lost because the path was not yet whole.
		for _, s := range skipped {
			if s.Fate == InFlight {
				s.Fate = Lost
			}
		}
		skipped = nil
	}
	if packet.Place > len(skipped) || p.last.Arrival > packet.Sent+p.delay.ambient {
		p.loss.turns.add(skipped, packet, packet.Arrival-p.last.Arrival)
	}
	rate := p.capacity.fast.rate()
	bytes, known := p.learnLoss(skipped, packet, min(rate, p.capacity.slowRate()))

	gap, expected := packet.Arrival-p.last.Arrival, timeFor(bytes, rate)
	alone := false
	if packet.Place == 0 && gap > scale(expected, aloneGap) {
		alone, p.spaced = (took-expected-p.spaced).Abs() < steady, took-expected
	}
	// Time since the link could have begun on this packet measures it only if the packet was kept waiting.
	ready, gate := packet.Sent+p.delay.ambient, scale(p.delay.jitter, jitterGate)
	service := packet.Arrival - max(p.last.Arrival, ready)
	stalled := service-expected > stallOver+gate
	proven := p.bucket.doubt(gap, ready-p.last.Arrival, bytes, rate, p.delay.roundTrip)
	switch {
	case gap < 0 || !known || alone:
	case p.neighbours.shared && packet.Place <= len(skipped):
		// Others' bytes lie between our trains. Counting them would measure our own rate, and lower it for ever.
	case packet.Place > len(skipped), p.last.Arrival-ready > gate+time.Millisecond:
		p.capacity.add(packet.Arrival, bytes, proven)
	case stalled:
		p.capacity.add(packet.Arrival, float64(packet.Size), service-gate)
	}
	if packet.Place == 0 && gap > expected+max(expected/4, time.Millisecond) || p.idleAt == 0 {
		p.idleAt = packet.Sent
	}
	p.stalls.add(stalled)
	p.suspicion.add(now, packet, alone)
	if alone {
		took = max(took-timeFor(float64(packet.Size), rate), min(took, p.delay.floor.least))
	}
	p.delay.add(packet.Sent, took, alone)
	if gap >= 0 {
		p.last = *packet
	}
}

// learnLoss counts the packets that were skipped, and the one that arrived. It returns how many
// of their bytes the bottleneck carried, and whether the fate of all of them is known.
func (p *Path) learnLoss(skipped []*Packet, packet *Packet, rate float64) (bytes float64, known bool) {
	waited := func(s *Packet) time.Duration { return max(p.last.Arrival-p.delay.floor.least-s.Sent, 0) }
	bytes, known = float64(packet.Size+packet.Ahead), true
	for _, s := range skipped {
		if s.Fate == InFlight {
			s.Fate = Lost
		}
		if known = known && s.Fate == Lost; s.Fate == Lost {
			p.loss.add(s, waited(s), rate)
		}
		// Random loss happens after the bottleneck, so those packets took their turn in it.
		if !p.loss.brim.spills(s, waited(s).Seconds()*rate) {
			bytes += float64(s.Size+s.Ahead) * p.loss.randomShare()
		}
	}
	p.loss.add(packet, waited(packet), rate)
	p.stragglers.add(skipped, packet.Sent)
	return bytes, known
}

// Forecast says what to expect from now on.
func (p *Path) Forecast(now time.Duration) Forecast {
	f := Forecast{Measured: p.heard, Reactive: p.reactive, RoundTrip: firstTrip, Train: p.capacity.slowRate()}
	if p.capacity.age > noiseMemory {
		f.Restless = p.capacity.restless()
	}
	f.Yielding = p.neighbours.mayBeCalls()
	f.Allowance, f.Debt = p.budget.left(now, p.limit())
	f.Loss, f.Run, f.Overflow = p.loss.predict(p.reactive)
	f.Loss = p.capacity.fall.loss(p.capacity.at, f.Loss*p.stragglers.gone())
	if p.neighbours.stance == competing { // see contestLoss
		f.Loss = max(f.Loss, contestLoss)
	}
	var owed float64
	if p.heard {
		f.Base = p.delay.ambient - p.suspicion.hidden(p.delay.ambient)
		f.Ambient, f.Jitter = max(f.Base-p.delay.floor.least, 0), p.delay.jitter
		f.Busy = p.last.Sent - p.idleAt
		f.RoundTrip = p.delay.roundTrip
		f.Age = max(now-(p.reportAt-f.Base), 0)
		f.Late = max(f.Age-p.delay.quickestTrip-f.Ambient, 0)
		f.Stalled, owed = p.overdue(f)
	} else if len(p.flight) > 0 {
		f.Age = now - p.flight[0].Sent
		f.Late = max(f.Age-firstTrip, 0)
	}
	f.Rate = min(p.capacity.predict(owed, f.Stalled, f.Age, p.reactive), p.loss.policer.ceiling(now-f.Age))
	f.Low = f.Rate * p.accuracy.low(f.Age)
	f.Queue, f.QueueAtLow = p.queue(now, f, f.Rate), p.queue(now, f, f.Low)
	f.QueueAtBest = p.queue(now, f, max(p.capacity.hope(f.Age), f.Rate))
	return f
}

// queue replays the packets in flight through the bottleneck at the given rate.
func (p *Path) queue(now time.Duration, f Forecast, rate float64) time.Duration {
	if p.reactive {
		return max(p.last.Arrival-p.last.Sent-f.Base, f.Stalled, 0)
	}
	free := p.last.Arrival - f.Base // when the link is next idle, by our clock
	limit := timeFor(p.loss.queueLimit(), rate)
	for i, packet := range p.flight {
		start := max(free+timeFor(float64(packet.Ahead), rate), packet.Sent)
		if start-packet.Sent > limit {
			continue // dropped
		}
		if free = start + timeFor(float64(packet.Size), rate); i == 0 {
			free = max(free, start+f.Stalled)
		}
	}
	return max(free-now, 0)
}

func timeFor(bytes, rate float64) time.Duration {
	return time.Duration(bytes / rate * float64(time.Second))
}
