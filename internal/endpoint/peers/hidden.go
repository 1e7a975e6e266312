package peers

import (
	"cmp"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A peer that has lost its place may talk on and never ask for another. The coordinators then list it again on our word.
// If they have forgotten it and so cannot, it has a while to ask for itself.

// returnTakes allows a party that wakes an election and a roll.
const returnTakes = 2 * meet.FreeAfter

// hearFrom takes a sign of life.
func (m *Members) hearFrom(now time.Duration, p *Peer) {
	if p.placeless {
		m.CheckIns.AskSoon(now)
		p.returnsBy = cmp.Or(p.returnsBy, now+returnTakes)
	}
	p.HeardAt, p.placeless = now, false
}

// takePlaceless is for the answer to a Hello that was made at some time.
func (m *Members) takePlaceless(now, asked time.Duration, w meet.Welcome) {
	for _, p := range m.Slots {
		if !p.Present() {
			continue
		}
		p.placeless = p.placeless || slices.Contains(w.Placeless, p.Granted)
		if !slices.Contains(w.Forgotten, p.Granted) {
			p.returnsBy = 0
		} else if p.returnsBy != 0 && asked >= p.returnsBy {
			m.trust.List(now, meet.Welcome{Over: []meet.Version{p.Granted}})
		}
	}
}
