package relay

import (
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A relay that is behind drops pictures first. It cannot see into a packet, so it takes the sender's word for what is sound, but only
// within a share: a party gains nothing more by marking all that it sends. kernel/forward.c does the same.
const (
	// MostSmall is the largest packet that passes for sound with no mark: three frames of speech, or two of music.
	MostSmall = 400
	// SoundByteCost is 256 kbit/s, which is music with every frame sent three times.
	SoundByteCost = 31250 * time.Nanosecond
	// SoundLeastCost is 200 packets a second: a frame each 20 ms for each of three receivers, and a third more.
	SoundLeastCost = 5 * time.Millisecond
	// SmallBurst is how far ahead of that rate small packets may run.
	SmallBurst = 250 * time.Millisecond
	// MarkedBurst is longer, so that a party's small pictures do not use up the share before its sound.
	MarkedBurst = 2 * SmallBurst
)

// ClaimsSound reports whether a Media packet is marked as sound or, for the parties that do not mark, small.
func ClaimsSound(h wire.Header, size int) bool { return h.SoundAlone || size <= MostSmall }

// OverSoundShare charges a packet that ClaimsSound to its party, and reports whether that has had its share.
// A packet that Receive would drop costs the party nothing, and is not over.
func (r *Relay) OverSoundShare(now time.Duration, from Peer, h wire.Header, packet []byte) bool {
	s := r.seats.find(h.Seat)
	if s == nil || len(packet) < wire.HeaderSize+wire.TagSize {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	sender, p := s.lane(h.From), s.parties[h.From.Slot()]
	if sender == nil || sender.peer != from || !p.key.Signed(packet) {
		return false
	}
	if seen := sender.windows[0]; !seen.accept(h.Counter) {
		return false
	}
	burst := SmallBurst
	if h.SoundAlone {
		burst = MarkedBurst
	}
	if p.soundDue-now > burst {
		return true
	}
	p.soundDue = max(p.soundDue, now) + max(SoundLeastCost, time.Duration(len(packet))*SoundByteCost)
	return false
}
