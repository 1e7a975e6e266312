package sounding

import (
	"time"

	"github.com/harborline/harborline/internal/wire"
)

const (
	// recheckEvery costs under 1 kbit/s.
	recheckEvery = 500 * time.Millisecond
	// The first quickRechecks go recheckQuickly, since the call waits for one that left after its parties met.
	quickRechecks, recheckQuickly = 30, 100 * time.Millisecond
	// clearFor is how long a direction counts as clear after it was last seen so.
	clearFor = 5 * time.Second
	// recheckMargin allows for waiting behind a frame of the call's own.
	recheckMargin = 40 * time.Millisecond
	// outstanding rechecks are remembered: those of 3 s or more.
	outstanding = 32
)

// A Proof says which directions of a link a sounding found clear of any standing queue. It goes on timing
// them against the same mirror, since a queue may come, or something else lie behind the same interface.
type Proof struct {
	clear [Directions]bool
	// floor is each direction's delay, by two clocks, and clearAt when a packet last took about that long.
	floor, clearAt [Directions]time.Duration
	changed        bool // the last recheck differed in either

	first, count uint32
	sent         [outstanding]time.Duration
	due          time.Duration
}

// Clear reports whether the sounding found a direction so. A nil Proof says nothing.
func (p *Proof) Clear(d Direction) bool { return p != nil && p.clear[d] }

// Long reports whether the link was clear both ways at once, so that its delay is distance,
// and has been seen to be the same since a given time. That does not lapse, since a call must outlive its coordinators.
func (p *Proof) Long(since time.Duration) bool {
	return p.Clear(Up) && p.Clear(Down) && min(p.clearAt[Up], p.clearAt[Down]) >= since && !p.changed
}

// ClearSince reports whether a direction has been seen to be clear, both lately and since a given time.
func (p *Proof) ClearSince(d Direction, now, since time.Duration) bool {
	return p.Clear(d) && p.clearAt[d] >= max(since, now-clearFor)
}

// ClearAt returns when a direction was last seen to be clear, if ever.
func (p *Proof) ClearAt(d Direction) (time.Duration, bool) {
	if !p.Clear(d) {
		return 0, false
	}
	return p.clearAt[d], true
}

// Poll passes a recheck to send if one is due, and returns when the next is.
func (p *Proof) Poll(now time.Duration, send func(packet []byte)) time.Duration {
	if now >= p.due {
		h := wire.Header{Counter: p.first + p.count}
		p.sent[p.count%outstanding], p.count, p.due = now, p.count+1, now+recheckEvery
		if p.count < quickRechecks {
			p.due = now + recheckQuickly
		}
		send(wire.AppendControl(nil, h, wire.Sound{}))
	}
	return p.due
}

// Echoed takes an answer, and reports whether it was to a recheck.
func (p *Proof) Echoed(now time.Duration, counter uint32, e wire.Echo) bool {
	n := counter - p.first
	if n >= p.count || p.count-n > outstanding {
		return false
	}
	sent := p.sent[n%outstanding]
	p.changed = false
	for d, took := range legs(sent, now, e) {
		drift := max(sent-p.clearAt[d], 0) / driftDivisor
		if (took - p.floor[d]).Abs() > recheckMargin+min(drift, recheckMargin) {
			p.changed = true
		} else if sent > p.clearAt[d] {
			p.floor[d], p.clearAt[d] = min(took, p.floor[d]+drift), sent
		}
	}
	return true
}

// legs splits a round trip at the mirror's clock. Each is wrong by as much as that clock is from ours.
func legs(sent, now time.Duration, e wire.Echo) [Directions]time.Duration {
	return [...]time.Duration{Up: e.Cookie.Clock - sent, Down: now - e.Cookie.Clock}
}
