package report

import (
	"cmp"
	"maps"
	"slices"
)

// A Call is the reports of one call that have arrived, and what their ledgers say together.
type Call struct {
	Call    string   `json:"call"`
	Reports []Report `json:"reports"`
	// Reconciled is set when every account is Agreed or Settled, and every stay that a report names has its own.
	Reconciled bool `json:"reconciled"`
	// Partial says that it would be, but a coordinator did not answer, and may alone know of other stays.
	Partial  bool      `json:"partial,omitempty"`
	Accounts []Account `json:"accounts"`
}

// An Account is one ledger as both of its ends wrote it.
type Account struct {
	Ledger
	State State `json:"state"`
	// Unheard counts the frames after the ledger's last, from a sender that did not know that the receiver
	// had left. Nobody can say how many of them were captured before it did, so none counts as lost.
	Unheard int `json:"unheard,omitempty"`
}

// A State says how far an Account can be trusted.
type State string

// The states of an Account.
const (
	// Agreed: the two ends settled with each other, and wrote the same.
	Agreed State = "agreed"
	// Settled: an end could not reach the other, and their reports complete each other. Or one had no room for what they had agreed.
	Settled State = "settled"
	// Waiting: one end's ledger has not arrived, or died with its writer, or is Unplaced.
	Waiting State = "waiting"
	// Disputed: the two ends contradict each other.
	Disputed State = "disputed"
)

// Reconcile sets the two ledgers of each stream side by side. A party that
// rejoined has a stream for each meeting, and those that it died in stay waiting.
func Reconcile(call string, reports []Report) Call {
	c := Call{Call: call, Reports: reports, Reconciled: true, Accounts: []Account{}}
	omitted, found := map[string]int{}, map[string]int{}
	for _, r := range reports {
		if r.LedgersOmitted > 0 {
			omitted[r.Party] += r.LedgersOmitted
		}
	}
	for _, e := range streamsOf(reports) {
		if l, other, ok := e.only(); ok && l.Confirmed && omitted[other] > 0 { // the two agreed on it, and the other had no room
			c.Accounts = append(c.Accounts, Account{Ledger: l, State: Settled})
			found[other]++
			continue
		}
		if len(e.sent) == 1 && len(e.received) == 1 {
			c.Accounts = append(c.Accounts, settle(e.sent[0], e.received[0]))
			continue
		}
		for _, l := range slices.Concat(e.sent, e.received) { // which belong together would be a guess
			if !l.Unanswered || !filed(reports, l.From) || !filed(reports, l.To) { // or the two never met
				c.Accounts = append(c.Accounts, Account{Ledger: l, State: Waiting})
			}
		}
	}
	c.Accounts = append(c.Accounts, beforeBreaks(reports)...)
	for i, a := range c.Accounts {
		c.Accounts[i].Confirmed = a.State == Agreed || a.State == Settled
		c.Reconciled = c.Reconciled && c.Accounts[i].Confirmed
	}
	c.Reconciled = c.Reconciled && whole(reports) && maps.Equal(omitted, found)
	slices.SortStableFunc(c.Accounts, func(a, b Account) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Meeting, b.Meeting))
	})
	return c
}

// whole reports whether nothing shows that frames were sent which no ledger counts.
func whole(reports []Report) bool {
	filed := map[string]bool{}
	for _, r := range reports {
		filed[r.Stay] = true
	}
	return !slices.ContainsFunc(reports, func(r Report) bool {
		return r.Unfinished || slices.ContainsFunc(r.Others, func(stay string) bool { return !filed[stay] })
	})
}

func filed(reports []Report, party string) bool {
	return slices.ContainsFunc(reports, func(r Report) bool { return r.Party == party })
}

// ends are what the two ends of one stream wrote.
type ends struct{ sent, received []Ledger }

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

// streamsOf groups ledgers under their names, which are ledgers without counts.
func streamsOf(reports []Report) map[Ledger]ends {
	streams := map[Ledger]ends{}
	for _, r := range reports {
		for i, l := range r.Ledgers {
			if _, ok := r.resumed(i); ok {
				continue
			}
			name := Ledger{From: l.From, To: l.To, Kind: l.Kind, Meeting: l.Meeting}
			e := streams[name]
			if r.Party == l.From {
				e.sent = append(e.sent, l)
			} else {
				e.received = append(e.received, l)
			}
			streams[name] = e
		}
	}
	return streams
}

// together is how much later than its receiver a sender may stop counting, in milliseconds,
// and still have left with it: a party plays on for that long after it hangs up.
const together = 400

// settle takes what was captured from the sender and what was played from the
// receiver. Frames that the receiver never heard of were lost, unless it may have left before them.
func settle(sender, receiver Ledger) Account {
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
	switch {
	case sender.Confirmed && sender != a.Ledger, receiver.Confirmed && receiver != a.Ledger:
	case receiver.Unplaced:
		a.State = Waiting
	case sender.Confirmed && receiver.Confirmed:
		a.State = Agreed
	default:
		a.State = Settled
	}
	return a
}
