package bundle

import (
	"iter"
	"time"
)

// step is the resolution of the delays.
const step = 2 * time.Millisecond

// A delayLine holds packets for a time, in slots of step. Its zero value is ready.
type delayLine struct {
	// slots begin with the one that is due at next.
	slots [][]byte
	next  time.Duration
}

// add counts the delay from the last call of due.
func (l *delayLine) add(delay time.Duration, p Packet) {
	slot := max(int(delay/step)-1, 0)
	for len(l.slots) <= slot {
		l.slots = append(l.slots, nil)
	}
	l.slots[slot] = p.Append(l.slots[slot])
}

func (l *delayLine) due(now time.Duration) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for ; l.next <= now; l.next += step {
			if len(l.slots) == 0 {
				continue
			}
			slot := l.slots[0]
			l.slots = append(l.slots[1:], slot[:0])
			for p := range Packets(slot) {
				if !yield(p) {
					return
				}
			}
		}
	}
}
