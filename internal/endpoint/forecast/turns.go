package forecast

import (
	"time"
)

const (
	// A pace is compared with for paceLasts, and a hole fits it to within fitsWithin of its own length.
	paceLasts  = 150 * time.Millisecond
	fitsWithin = 0.3
	// The share of holes that fit starts at firstTaken, moves by turnStep of the way with each, and clears the queue
	// above mostlyTaken. It is forgotten after turnsLast. Chosen on a cliff with loss: see journal/floor.md.
	firstTaken, turnStep, mostlyTaken = 0.3, 0.5, 0.6
	turnsLast                         = time.Second
)

// turns tells, behind a queue, whether lost packets had their turn in the bottleneck. One that did leaves
// a hole of its own length between the arrivals. One that a full queue dropped leaves none.
type turns struct {
	// pace is the rate between the last two arrivals with no loss between them.
	pace   float64
	paceAt time.Duration
	// taken is the share of recent holes that fitted.
	taken   float64
	takenAt time.Duration
}

// add takes a packet that waited behind the last to arrive, and came gap after it.
func (t *turns) add(skipped []*Packet, p *Packet, gap time.Duration) {
	own, lost := float64(p.Size+p.Ahead), 0.0
	for _, s := range skipped {
		lost += float64(s.Size + s.Ahead)
	}
	switch {
	case gap <= 0:
	case lost == 0:
		t.pace, t.paceAt = own/gap.Seconds(), p.Arrival
	case p.Arrival-gap-t.paceAt < paceLasts && lost > own/2:
		fits := 0.0
		if hole := gap.Seconds()*t.pace - own; hole > (1-fitsWithin)*lost && hole < (1+fitsWithin)*lost {
			fits = 1
		}
		if p.Sent-t.takenAt > turnsLast {
			t.taken = firstTaken
		}
		t.taken, t.takenAt = t.taken+(fits-t.taken)*turnStep, p.Sent
	}
}

// innocent reports that the queue is not what is losing packets.
func (t *turns) innocent(sent time.Duration) bool {
	return t.taken > mostlyTaken && sent-t.takenAt < turnsLast
}
