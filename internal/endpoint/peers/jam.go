package peers

import (
	"math/bits"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// Behind a queue of JammedBy nothing can play, and our reports and signs of life alone can keep it full for good.
// So only one packet of each type goes in each trickleEvery, until the peer's echoes show that it has drained.
// That is believed for jamLasts: a peer whose echoes have stopped is in an outage, which is the router's to end.
const JammedBy, trickleEvery, jamLasts = 3 * time.Second, 500 * time.Millisecond, 3 * time.Second

// A Trickle is how often a packet may go, until some time. Since is when its queue first showed.
type Trickle struct{ Every, since, Until time.Duration }

// Behind sets the trickle for a queue that a packet has just taken so long to pass. A deep one takes a slower trickle to drain, and news of it is rarer.
// The slowest is still well within the 5 s after which a silent party's name is free.
// A delay that has not built up is not believed: it is a sleep, at either end.
func (t *Trickle) Behind(now, queue time.Duration) {
	if t.Until == 0 {
		t.since = now
	}
	queue = min(queue, JammedBy+now-t.since)
	t.Every, t.Until = min(max(trickleEvery, queue/8), 2*time.Second), now+max(jamLasts, queue/2)
}

// A Jam is a queue that our packets to one peer wait in.
type Jam struct {
	Trickle
	// passedAt is when a packet of each type last went to each of its lanes.
	passedAt [wire.Presence - wire.Media + 1][wire.LanesPerParty]time.Duration
}

// Echoed takes a Presence that is the first to echo one of our times. If we have slept since, the peer has had no newer one to echo.
func (j *Jam) Echoed(now time.Duration, r *Run, in body.Presence, echo body.Echo, slept bool) {
	if most, known := r.Lead.Most(now); known && !slept && in.Sent-most-echo.Sent > JammedBy {
		j.Behind(now, in.Sent-most-echo.Sent)
	} else {
		j.Until = 0
	}
}

// Unjammed leaves out the lanes that have had their trickle.
func (m *Members) Unjammed(now time.Duration, t wire.Type, to wire.Mask) wire.Mask {
	for rest := to; rest != 0; rest &= rest - 1 {
		lane := wire.Lane(bits.TrailingZeros32(uint32(rest)))
		if p := m.Slots[lane.Slot()]; p.Accepted() && now < p.Run.Jam.Until {
			if passed := &p.Run.Jam.passedAt[t-wire.Media][lane%wire.LanesPerParty]; now < *passed+p.Run.Jam.Every {
				to &^= lane.Mask()
			} else {
				*passed = now
			}
		}
	}
	return to
}
