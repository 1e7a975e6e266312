package receive

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
)

// confirmWithin is what is left of any deadline, and time for a busy application to say what became of the frame.
const confirmWithin = time.Second

// A handed frame has been read.
type handed struct {
	of              event.Stream
	number, skipped uint32
	bytes           int
	at, captured    time.Duration
	// assumed says that only a declaration shows it to be in time.
	sated, assumed, secondhand bool
}

// Confirm gives the verdict on a frame that was read, unless it has one: played if lost is empty.
func (r *Receiver) Confirm(now time.Duration, of event.Stream, number uint32, lost string) bool {
	i := slices.IndexFunc(r.unconfirmed, func(h handed) bool { return h.of == of && h.number == number })
	if i >= 0 {
		r.rule(now, r.unconfirmed[i], lost)
		r.unconfirmed = slices.Delete(r.unconfirmed, i, i+1)
	}
	return i >= 0
}

// Awaits reports whether any frame has yet to be confirmed. Until none has, Counts are not final.
func (r *Receiver) Awaits() bool { return len(r.unconfirmed) > 0 }

// DropUnconfirmed waits no longer, and rules that those frames are lost.
func (r *Receiver) DropUnconfirmed(now time.Duration) { r.dropReadBy(now, now) }

func (r *Receiver) dropReadBy(now, by time.Duration) {
	for ; r.Awaits() && r.unconfirmed[0].at <= by; r.unconfirmed = r.unconfirmed[1:] {
		r.rule(now, r.unconfirmed[0], event.Late)
	}
}

func (r *Receiver) rule(now time.Duration, h handed, lost string) {
	r.Blame.Confirmed(h.at, now, lost)
	if r.advance(now); lost != "" {
		r.tracks[h.of].Retract(h.number, lost)
	} else {
		r.score(now, h)
	}
}
