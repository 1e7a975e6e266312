// Package share divides the access links of a call with three or four parties:
// each downlink among the senders, and each uplink among one sender's layers.
//
// Rates are bytes a second on the wire. Nothing here is safe for concurrent use.
package share

import (
	"math"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// meterMemory spans a few frames, whose sizes vary by a fifth.
	meterMemory = 150 * time.Millisecond
	// A sender keeps its share for absentAfter without media, so that it can return from a short outage.
	absentAfter = 2 * time.Second
	// Packets that are spaced to less than leastLine show only that little was sent. A link that slow is known by its queue.
	leastLine = 250_000.0 / 8
	// mostAsk is a sharp picture with as much repair again.
	mostAsk = 2_500_000.0 / 8
)

// A flow is the recent rate of some bytes.
type flow struct {
	rate float64
	at   time.Duration
}

func (f *flow) add(now time.Duration, bytes int) {
	if now-f.at >= time.Millisecond {
		f.rate, f.at = f.rateAt(now), now
	}
	f.rate += float64(bytes) / meterMemory.Seconds()
}

func (f *flow) rateAt(now time.Duration) float64 {
	return f.rate * math.Exp(-float64(max(now-f.at, 0))/float64(meterMemory))
}

// A Meter is the receiver's part: it measures what each party puts on its downlinks, and passes on what each asks for.
type Meter struct {
	lanes   [wire.LanesPerParty]downlink
	asks    [wire.MaxParties]float64
	sending [wire.MaxParties]time.Duration // until when each counts as a sender
}

// A downlink is what arrives on one lane.
type downlink struct {
	flows   [wire.MaxParties]flow
	spacing spacing
	lastAt  time.Duration
}

// Add counts a packet of the given size on the wire, which came in on one of our lanes.
func (m *Meter) Add(now time.Duration, from wire.Slot, on wire.Lane, size int, media bool) {
	d := &m.lanes[on%wire.LanesPerParty]
	if gap := now - d.lastAt; float64(size) > leastLine*gap.Seconds() {
		d.spacing.add(now, float64(size), gap)
	}
	d.lastAt = now
	if d.flows[from].add(now, size); media {
		m.sending[from] = now + absentAfter
	}
}

// Asks notes the rate that a sender says it needs.
func (m *Meter) Asks(from wire.Slot, rate float64) { m.asks[from] = min(rate, mostAsk) }

// mostly returns the downlink that most of a party's bytes come by.
func (m *Meter) mostly(now time.Duration, from wire.Slot) *downlink {
	most := &m.lanes[0]
	for i := range m.lanes {
		if d := &m.lanes[i]; d.flows[from].rate > 0 && d.flows[from].rateAt(now) > most.flows[from].rateAt(now) {
			most = d
		}
	}
	return most
}

// Crowd returns what to tell one sender of the downlink that it uses: nothing if it is the only other party.
func (m *Meter) Crowd(now time.Duration, sender wire.Slot) (c body.Crowd) {
	d, alone := m.mostly(now, sender), true
	for slot := range wire.Slot(wire.MaxParties) {
		if slot == sender {
			c.Own = d.flows[slot].rateAt(now)
			continue
		}
		theirs := m.mostly(now, slot)
		alone = alone && theirs.flows[slot].rateAt(now) < 1
		if c.Others += d.flows[slot].rateAt(now); theirs == d && now < m.sending[slot] {
			c.Rivals, c.Asked = c.Rivals+1, c.Asked+m.asks[slot]
		}
	}
	if alone {
		return body.Crowd{}
	}
	c.Line = d.spacing.rate(closeShare)
	return c
}
