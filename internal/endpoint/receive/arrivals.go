package receive

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/playout"
)

const (
	// repeats is how many reports list each arrival. At 12% loss, all three go once in 600 times.
	repeats = 3
	// The newest leastListed are listed in any case: where so few arrive, they cost little, and more reports are lost.
	leastListed = 16
	// Reports come early only where they are cheap enough to come every eager anyway.
	eager = 36 * time.Millisecond
	// A loss is still worth an early one, unless they are sparing apart.
	sparing = 70 * time.Millisecond
	// After idleAfter with nothing arriving, reports slow to idleEvery.
	idleAfter = time.Second
	idleEvery = 100 * time.Millisecond
	// A report comes early after a lull, about three packets' time at full rate, or after oddGap times the usual longest gap.
	lull   = 9 * time.Millisecond
	oddGap = 1.25
)

// arrivals is the log of packets that reports are written from.
type arrivals struct {
	list   []body.Arrival
	before uint32 // arrivals no longer listed
	// reported is the total that had arrived at each of the last reports, oldest first.
	reported   [repeats]uint32
	lastReport time.Duration
	lastPacket time.Duration
	// holeAt is when a symbol last came before the one that was due. That is worth an early report.
	holeAt time.Duration
	// usualGap is about the longest between packets over the last second.
	usualGap time.Duration
}

func (a *arrivals) total() uint32 { return a.before + uint32(len(a.list)) }

func (a *arrivals) add(now time.Duration, counter uint32) {
	if len(a.list) == body.MaxArrivals {
		a.forget(a.before + 1)
	}
	gap := min(now-a.lastPacket, idleEvery)
	if a.usualGap -= gap / 128; gap > a.usualGap {
		a.usualGap += (gap - a.usualGap) / 4
	}
	a.list, a.lastPacket = append(a.list, body.Arrival{Counter: counter, At: now}), now
}

func (a *arrivals) forget(upTo uint32) {
	if upTo > a.before {
		a.list, a.before = slices.Delete(a.list, 0, int(upTo-a.before)), upTo
	}
}

func (a *arrivals) due(every time.Duration) time.Duration {
	usual, odd := a.lastReport+every, a.lastPacket+time.Duration(oddGap*float64(a.usualGap))
	switch fresh := a.total() - a.reported[repeats-1]; {
	case a.total() == 0:
		return playout.Never
	case fresh >= body.MaxArrivals/2:
		return a.lastPacket
	case a.lastReport-a.lastPacket > idleAfter:
		return a.lastReport + max(every, idleEvery)
	case every > eager && every < sparing && a.holeAt > a.lastReport:
		return min(usual, max(a.holeAt, a.lastReport+eager))
	case every > eager:
		return usual
	case a.lastPacket > a.lastReport: // a lull is the end of a train or the start of a stall
		return min(usual, max(a.lastPacket+lull, a.lastReport+every/2))
	case odd > a.lastReport:
		return min(usual, max(odd, a.lastReport+every/3))
	}
	return usual
}

// report returns the arrivals to list, valid until the next call.
func (a *arrivals) report(now time.Duration) (before uint32, list []body.Arrival) {
	a.forget(min(a.reported[0], a.total()-min(a.total(), leastListed)))
	copy(a.reported[:], a.reported[1:])
	a.reported[repeats-1], a.lastReport = a.total(), now
	return a.before, a.list
}
