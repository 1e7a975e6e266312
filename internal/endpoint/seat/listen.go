package seat

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// This file is for a party whose own link is slow or stalled when its relay dies. It has left
// its address at the standbys, so it can hear and be heard there as soon as any other party takes a seat.

const (
	// The address is left every listenEvery, which outlasts one loss, and every listenDeaf while it may be needed at any moment.
	listenEvery, listenDeaf = (wire.LaneTimeout - time.Second) / 2, 500 * time.Millisecond
	// deafAfter is longer than most stalls, and leaves time to resume within the 1.5 s that a failover may take.
	deafAfter = 800 * time.Millisecond
)

// Standbys are the relays that the call would go to next, and its home.
func (s *Seats) Standbys() []*Relay { return s.order[:min(len(s.order), watched)] }

// listen leaves our address at a standby, along with a probe or a round of Pings.
func (s *Seats) listen(y *Relay, k *Link, probe, round bool, send func(wire.Datagram)) {
	again := OnBeat(k.listened, listenEvery, s.phase*(listenEvery/time.Second)/(probeEvery/time.Second))
	routine := k.listened == 0 || probe && s.Now >= again
	homeUnheard := round && s.Now >= k.listened+listenDeaf && s.order[0].Unheard(s.Now)
	due := s.relayed() && (routine || homeUnheard)
	if due && k.canJoin(s.Now) && slices.Contains(s.Standbys(), y) {
		s.request(y, k, wire.Join{Listen: true, Cookie: k.cookie, Features: s.config.Features}, send)
		k.listened = s.Now
	}
}

// Overhear notes a peer's packet that came by a standby. The call has gone there, though we may be unable to ask.
func (s *Seats) Overhear(now time.Duration, k *Link, from wire.Lane) {
	if k.overheard < s.search.alarm {
		s.touch(now)
	}
	k.overheard, k.Lanes = now, k.Lanes|from.Mask()
}

// Unheard reports that the relay may have died a while ago without our knowing: all that has come from it is old, and it is not merely idle.
func (y *Relay) Unheard(now time.Duration) bool {
	return !y.anyLink(func(k *Link) bool { return now < k.Fresh+deafAfter }) &&
		y.anyLink(func(k *Link) bool {
			return k.asked != 0 && now > k.asked+k.least+deafAfter/4 || k.Heard > k.Fresh+deafAfter/2
		})
}
