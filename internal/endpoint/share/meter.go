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

// A Meter is the receiver's part: it measures what each party puts on its downlink, and passes on what each asks for.
type Meter struct {
	flows   [wire.MaxParties]flow
	asks    [wire.MaxParties]float64
	sending [wire.MaxParties]time.Duration // until when each counts as a sender
	spacing spacing
	lastAt  time.Duration
}

// Add counts a packet of the given size on the wire.
func (m *Meter) Add(now time.Duration, from wire.Slot, size int, media bool) {
	m.spacing.add(now, float64(size), now-m.lastAt)
	m.lastAt = now
	if m.flows[from].add(now, size); media {
		m.sending[from] = now + absentAfter
	}
}

// Asks notes the rate that a sender says it needs.
func (m *Meter) Asks(from wire.Slot, rate float64) { m.asks[from] = min(rate, mostAsk) }

// Crowd returns what to tell one sender: nothing if nobody else uses the downlink.
func (m *Meter) Crowd(now time.Duration, sender wire.Slot) (c body.Crowd) {
	for slot := range m.flows {
		if rate := m.flows[slot].rateAt(now); wire.Slot(slot) == sender {
			c.Own = rate
		} else if c.Others += rate; now < m.sending[slot] {
			c.Rivals, c.Asked = c.Rivals+1, c.Asked+m.asks[slot]
		}
	}
	if c.Others < 1 {
		return body.Crowd{}
	}
	c.Line = m.spacing.rate(closeShare)
	return c
}
