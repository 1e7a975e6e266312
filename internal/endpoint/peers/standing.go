package peers

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A former party still has the call key, and can greet as anyone. But no coordinator passes on a note of its, and once it is
// removed no relay carries it. So a greeting has a standing: one for being of the run in the slot's note, and one for coming
// by a relay. Both can be forged, so once anybody has been put out, a greeting ends in a proof that only the writers of the two
// notes can make. Those of one standing use up nothing of another's, and give way to a higher if the handshake is slow.
type standing int

const (
	notedAndRelayed standing = 2 + iota
	proved
	standings
)

// withProof is added to the step of a greeting that ends in one.
const withProof, proofSize = 0x80, 8

// A door is what a slot's greetings of one standing have done.
type door struct {
	// They have come with no long break from since to HeardAt. shookAt is when a handshake message was last worked on.
	since, heardAt, shookAt time.Duration
}

// standingOf also returns the greeting without its proof.
func (m *Members) standingOf(d wire.Datagram, h wire.Header) (s standing, packet []byte) {
	slot, packet := h.From.Slot(), d.Data
	if n := len(packet) - proofSize; n > stepAt && packet[stepAt]&withProof != 0 {
		packet = packet[:n]
		if key := m.proofKey(slot); key != nil && proof(key, h, packet) == binary.BigEndian.Uint64(d.Data[n:]) {
			return proved, packet
		}
	}
	if binary.BigEndian.Uint64(packet[wire.HeaderSize:]) == m.notes.runs[slot] {
		s++
	}
	if m.router.IsRelay(d.Addr) {
		s++
	}
	return s, packet
}

// proofKey returns nil until somebody has been put out, and for a slot with no note.
func (m *Members) proofKey(slot wire.Slot) *wire.Key {
	n := &m.notes
	if !m.trust.AnyPutOut() || n.read[slot].Key == nil {
		return nil
	}
	if n.proofKeys[slot] == nil {
		n.proofKeys[slot] = m.identity.With(n.read[slot].Key)
	}
	return n.proofKeys[slot]
}

// proof covers all that a relay leaves as it is.
func proof(key *wire.Key, h wire.Header, packet []byte) uint64 {
	return key.Derive(byte(h.From), append(binary.BigEndian.AppendUint32(nil, h.Counter), packet[wire.HeaderSize:]...))[0]
}

func (d *door) hear(now time.Duration) {
	if d.heardAt == 0 || now-d.heardAt > Unreachable {
		d.since = now
	}
	d.heardAt = now
}

// outranked reports that greetings of a higher standing have been coming for longer than a handshake takes.
func (p *Peer) outranked(now time.Duration, s standing) bool {
	for _, d := range p.doors[s+1:] {
		if d.heardAt-d.since >= answerFor && now-d.heardAt <= Unreachable {
			return true
		}
	}
	return false
}
