package endpoint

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
func (e *Endpoint) hearFrom(now time.Duration, p *peer) {
	if p.placeless {
		e.checkIns.AskSoon(now)
		p.returnsBy = cmp.Or(p.returnsBy, now+returnTakes)
	}
	p.heardAt, p.placeless = now, false
}

// takePlaceless is for the answer to a Hello that was made at some time.
func (e *Endpoint) takePlaceless(now, asked time.Duration, w meet.Welcome) {
	for _, p := range e.peers {
		if !p.present() {
			continue
		}
		p.placeless = p.placeless || slices.Contains(w.Placeless, p.Granted)
		if !slices.Contains(w.Forgotten, p.Granted) {
			p.returnsBy = 0
		} else if p.returnsBy != 0 && asked >= p.returnsBy {
			e.trust.List(now, meet.Welcome{Over: []meet.Version{p.Granted}})
		}
	}
}
