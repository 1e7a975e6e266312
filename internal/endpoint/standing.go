package endpoint

import (
	"encoding/binary"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// A former party still has the call key, and can greet as anyone. But no coordinator passes on a note of its, and once it is
// removed no relay carries it. So a greeting has a standing: one for being of the run in the slot's note, and one for coming
// by a relay. Those of one standing use up nothing of another's, and give way to a higher if the handshake is slow.
type standing int

const standings = 3

// A door is what a slot's greetings of one standing have done.
type door struct {
	// They have come with no long break from since to heardAt. shookAt is when a handshake message was last worked on.
	since, heardAt, shookAt time.Duration
}

func (e *Endpoint) standingOf(d wire.Datagram, h wire.Header) (s standing) {
	if binary.BigEndian.Uint64(d.Data[wire.HeaderSize:]) == e.notes.runs[h.From.Slot()] {
		s++
	}
	if e.router.IsRelay(d.Addr) {
		s++
	}
	return s
}

func (d *door) hear(now time.Duration) {
	if d.heardAt == 0 || now-d.heardAt > unreachable {
		d.since = now
	}
	d.heardAt = now
}

// outranked reports that greetings of a higher standing have been coming for longer than a handshake takes.
func (p *peer) outranked(now time.Duration, s standing) bool {
	for _, d := range p.doors[s+1:] {
		if d.heardAt-d.since >= answerFor && now-d.heardAt <= unreachable {
			return true
		}
	}
	return false
}
