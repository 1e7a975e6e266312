package forecast

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	ms   = time.Millisecond
	kbps = 125.0
)

// A bench sends a train for each frame through one bottleneck, and reports on it.
type bench struct {
	*Path
	now, free time.Duration
	random    *rand.Rand
	sent      []*Packet

	rate, loss float64
	limit      float64 // bytes that the queue holds
	delay      time.Duration
	packets    int // in each frame
}

func newBench() *bench {
	return &bench{Path: New(false), random: rand.New(rand.NewPCG(1, 0)), rate: 3000 * kbps, delay: 25 * ms, limit: 1e6, packets: 5}
}

func (b *bench) run(length time.Duration) Forecast {
	const offset = 40 * time.Second // between the clocks
	for end := b.now + length; b.now < end; b.now += 33 * ms {
		b.send(b.now, 140, 0)
		b.send(b.now+20*ms, 140, 0)
		for i := range b.packets {
			b.send(b.now+20*ms+time.Duration(i)*ms/2, 1200, i+1)
		}
		at := b.now - b.delay
		for len(b.sent) > 0 && b.sent[0].Arrival <= at {
			if p := b.sent[0]; p.Arrival > 0 {
				p.Fate, p.Arrival = Arrived, p.Arrival+offset
			}
			b.sent = b.sent[1:]
		}
		b.Report(b.now, at+offset, 0)
	}
	return b.Forecast(b.now)
}

func (b *bench) send(at time.Duration, size, place int) {
	p := &Packet{Sent: at, Size: size, Place: place}
	if (b.free-at).Seconds()*b.rate+float64(size) <= b.limit {
		if b.free = max(b.free, at) + timeFor(float64(size), b.rate); b.random.Float64() >= b.loss {
			p.Arrival = b.free + b.delay
		}
	}
	b.sent = append(b.sent, p)
	b.Sent(p)
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within {
		t.Errorf("%s is %.3f, want %.3f to within %.3f", what, got, want, within)
	}
}

func TestTrainsMeasureALinkThatIsHalfUsed(t *testing.T) {
	f := newBench().run(5 * time.Second)
	near(t, "kbit/s", f.Rate/kbps, 3000, 150)
	near(t, "the 5th percentile", f.Low/kbps, 2700, 300)
	near(t, "the queue", f.Queue.Seconds(), 0, 0.01)
}

func TestACliffIsBelievedAndItsQueueForeseen(t *testing.T) {
	b := newBench()
	b.run(5 * time.Second)
	b.rate = 400 * kbps
	f := b.run(200 * ms)
	near(t, "kbit/s", f.Rate/kbps, 400, 200)
	near(t, "the queue", f.Queue.Seconds(), (b.free - b.now).Seconds(), 0.4)
}

func TestRandomLossIsNotASlowerLink(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.loss = 0.12
	f := b.run(8 * time.Second)
	near(t, "loss", f.Loss, 0.12, 0.04)
	near(t, "overflow", f.Overflow, 0, 0)
	near(t, "kbit/s", f.Train/kbps, 3000, 300)
}

func TestOverflowIsNotRandomLoss(t *testing.T) {
	b := newBench()
	b.run(2 * time.Second)
	b.rate, b.limit = 900*kbps, 4000
	if f := b.run(8 * time.Second); f.Loss > 0.03 || f.Overflow < 0.1 {
		t.Errorf("random loss %.2f and overflow %.2f, where all loss is overflow", f.Loss, f.Overflow)
	}
}

func TestALongerPathIsNotAQueue(t *testing.T) {
	b := newBench()
	b.run(3 * time.Second)
	b.delay += 80 * ms
	f := b.run(3 * time.Second)
	near(t, "the ambient delay", f.Ambient.Seconds(), 0.08, 0.015)
	near(t, "the queue", f.Queue.Seconds(), 0, 0.025)
}

func TestLateFeedbackWidensTheForecastAndIsNoStall(t *testing.T) {
	b := newBench()
	fresh := b.run(5 * time.Second)
	b.now += 1500 * ms
	stale := b.Forecast(b.now)
	if stale.Late < 1400*ms || stale.Stalled > 0 || stale.Low/stale.Rate >= fresh.Low/fresh.Rate {
		t.Errorf("fresh: %+v\nstale: %+v", fresh, stale)
	}
	near(t, "kbit/s", stale.Rate/kbps, 3000, 150)
}

func TestAPauseDoesNotLowerAPolicersLimit(t *testing.T) {
	const limit = 1200 / 0.015
	var p policer
	p.dropped(time.Second, limit, 0)
	for at := time.Second + 15*ms; at < 1300*ms; at += 15 * ms {
		p.add(&Packet{Sent: at, Size: 1200, Fate: Arrived}, limit, 1)
	}
	p.dropped(1550*ms, limit/2, 0)
	near(t, "the limit, as a share of the truth", p.rate/limit, 1, 0.15)
}

func TestAPacketIsNotHeldForLongBecauseTheLinkHasStalled(t *testing.T) {
	b := newBench()
	b.limit, b.packets = 6000, 12
	b.run(3 * time.Second)
	b.rate = 20 * kbps
	b.run(time.Second)
	if wait := b.Room(b.now, 1200); wait == 0 || wait > holdLimit {
		t.Errorf("it waits %v, want some and at most %v", wait, holdLimit)
	}
}
