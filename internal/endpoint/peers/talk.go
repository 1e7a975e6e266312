package peers

import (
	"time"

	"github.com/harborline/harborline/internal/endpoint/ledger"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// settleIn is how long a peer must have been heard for a party to count as talking.
const settleIn = 2 * time.Second

// A talk is a time in which some peer has been heard, with no break long enough for our place to have gone to another.
type talk struct {
	from, heard time.Duration
	// polled is when the party last ran. A phone does not while it sleeps.
	polled time.Duration
}

// hear reports whether there was a break.
func (t *talk) hear(at time.Duration) (broke bool) {
	if broke = t.heard != 0 && at-t.heard >= meet.FreeAfter; broke || t.heard == 0 {
		t.from = at
	}
	t.heard = at
	return broke
}

func (t talk) talking(now time.Duration) bool {
	return t.heard >= t.from+settleIn && now-t.heard < meet.FreeAfter
}

// KeepPlace notes whom we hear, and asks whether our place is still ours after a break in which it may have gone to another.
func (m *Members) KeepPlace(now time.Duration) {
	t := &m.place.talk
	if now-t.polled >= meet.FreeAfter {
		m.CheckIns.Ask()
	}
	t.polled = now
	for _, p := range m.Slots {
		if p.Present() {
			m.dropOver(now, p)
		}
		if !p.Present() || !p.Run.Acquainted || p.HeardAt <= t.heard {
			continue
		}
		if t.talking(p.HeardAt) {
			m.owner.Talked(p.HeardAt - t.heard)
		}
		if t.hear(p.HeardAt) {
			m.CheckIns.Ask()
		}
	}
}

// A party that is settling runs at least as often as it repeats a goodbye, so one that has not for FrozenFor was asleep.
const FrozenFor = 2 * ledger.RepeatAtLeast
