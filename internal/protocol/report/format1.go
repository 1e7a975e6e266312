package report

import (
	"maps"
	"slices"
)

// Reports with no Format are stored for as long as any others, and must give the accounts that they always have.
// In them a sender counts from frame 0, and the receiver alone says where a ledger starts.

// format1Accounts returns the accounts of such reports, and whether every ledger that they left out is in one.
func format1Accounts(reports []Report) (all []Account, whole bool) {
	omitted, found, streams := map[string]int{}, map[string]int{}, streams{}
	filed := map[string]bool{}
	for _, r := range reports {
		if filed[r.Party] = true; r.LedgersOmitted > 0 {
			omitted[r.Party] += r.LedgersOmitted
		}
		for i, l := range r.Ledgers {
			if _, ok := r.resumed(i); !ok {
				streams.add(r.Party, l)
			}
		}
	}
	for _, e := range streams {
		if l, other, ok := e.only(); ok && l.Confirmed && omitted[other] > 0 { // the two agreed on it, and the other had no room
			all = append(all, Account{Ledger: l, State: Settled})
			found[other]++
			continue
		}
		if len(e.sent) == 1 && len(e.received) == 1 {
			all = append(all, settleFormat1(e.sent[0], e.received[0]))
			continue
		}
		for _, l := range slices.Concat(e.sent, e.received) {
			if !l.Unanswered || !filed[l.From] || !filed[l.To] { // or the two never met
				all = append(all, Account{Ledger: l, State: Waiting})
			}
		}
	}
	return append(all, beforeBreaks(reports)...), maps.Equal(omitted, found)
}

// only returns a stream's ledger if it has just one, and the party that filed none.
func (e ends) only() (_ Ledger, other string, ok bool) {
	switch {
	case len(e.sent)+len(e.received) != 1:
		return Ledger{}, "", false
	case len(e.sent) == 1:
		return e.sent[0], e.sent[0].To, true
	}
	return e.received[0], e.received[0].From, true
}

// settleFormat1 takes what was captured from the sender and what was played from the
// receiver. Frames that the receiver never heard of were lost, unless it may have left before them.
func settleFormat1(sender, receiver Ledger) Account {
	a := Account{Ledger: receiver, State: Disputed}
	a.Captured, a.UntilMs, a.Unanswered = sender.First+sender.Captured-receiver.First, 0, false
	ruled := receiver.Played + receiver.Lost
	if a.Captured < ruled {
		return a
	}
	if !sender.Confirmed && !receiver.Confirmed && sender.UntilMs > receiver.UntilMs+together {
		a.Captured, a.Unheard = ruled, a.Captured-ruled
	}
	a.Lost, a.Confirmed = a.Captured-a.Played, true
	if a.State = stateOf(a.Ledger, sender, receiver); a.State != Disputed && receiver.Unplaced {
		a.State = Waiting
	}
	return a
}

// resumed returns the ledger that carries on from a report's i-th, if there is one. A party wrote a second
// for a stay that came back after a namesake had had its place. That stay knew of no break, and wrote one.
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
