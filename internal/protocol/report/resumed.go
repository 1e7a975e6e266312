package report

import "slices"

// A party closes its ledgers with a stay when a namesake takes that one's place. If the stay comes back, the party
// writes new ones under the same meeting, from where they met again. The stay itself knows of no break, and writes one of each.

// resumed returns the ledger that carries on from a report's i-th, if there is one.
func (r Report) resumed(i int) (Ledger, bool) {
	l, later := r.Ledgers[i], r.Ledgers[i+1:]
	next := slices.IndexFunc(later, func(o Ledger) bool {
		return o.From == l.From && o.To == l.To && o.Kind == l.Kind && o.Meeting == l.Meeting
	})
	if next < 0 || l.Confirmed || l.Meeting == 0 || l.To == r.Party && later[next].First < l.First+l.Played+l.Lost {
		return Ledger{}, false
	}
	return later[next], true
}

// beforeBreaks returns the accounts of what was received before a stay came back. The receiver of what was sent then has counted it in one with the rest.
func beforeBreaks(reports []Report) (all []Account) {
	for _, r := range reports {
		for i, l := range r.Ledgers {
			if next, ok := r.resumed(i); ok && l.To == r.Party {
				captured, state := next.First-l.First, Settled
				if l.Unplaced {
					state = Waiting
				}
				all = append(all, Account{State: state, Ledger: Ledger{
					From: l.From, To: l.To, Kind: l.Kind, Meeting: l.Meeting, First: l.First, Captured: captured, Played: l.Played, Lost: captured - l.Played, Unplaced: l.Unplaced,
				}})
			}
		}
	}
	return all
}
