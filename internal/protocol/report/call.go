package report

import (
	"cmp"
	"slices"
)

// A Call is the reports of one call that have arrived, and what their ledgers say together.
type Call struct {
	Call    string   `json:"call"`
	Reports []Report `json:"reports"`
	// Reconciled is set when every account is Agreed or Settled.
	Reconciled bool      `json:"reconciled"`
	Accounts   []Account `json:"accounts"`
}

// An Account is one ledger as both of its ends wrote it.
type Account struct {
	Ledger
	State State `json:"state"`
}

// A State says how far an Account can be trusted.
type State string

// The states of an Account.
const (
	// Agreed: the two ends settled with each other, and wrote the same.
	Agreed State = "agreed"
	// Settled: an end could not reach the other, and their reports complete each other.
	Settled State = "settled"
	// Waiting: one end's ledger has not arrived, or died with its writer.
	Waiting State = "waiting"
	// Disputed: the two ends contradict each other.
	Disputed State = "disputed"
)

// Reconcile sets the two ledgers of each stream side by side. A party that
// rejoined has a stream for each meeting, and those that it died in stay waiting.
func Reconcile(call string, reports []Report) Call {
	c := Call{Call: call, Reports: reports, Reconciled: true, Accounts: []Account{}}
	for _, e := range streamsOf(reports) {
		if len(e.sent) == 1 && len(e.received) == 1 {
			c.Accounts = append(c.Accounts, settle(e.sent[0], e.received[0]))
			continue
		}
		for _, l := range slices.Concat(e.sent, e.received) { // which belong together would be a guess
			c.Accounts = append(c.Accounts, Account{l, Waiting})
		}
	}
	for i, a := range c.Accounts {
		c.Accounts[i].Confirmed = a.State == Agreed || a.State == Settled
		c.Reconciled = c.Reconciled && c.Accounts[i].Confirmed
	}
	for _, r := range reports { // a draft says whom it heard, and has no ledger for them
		for _, s := range r.Streams {
			c.Reconciled = c.Reconciled && slices.ContainsFunc(r.Ledgers, func(l Ledger) bool { return l.From == s.From })
		}
	}
	slices.SortStableFunc(c.Accounts, func(a, b Account) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Kind, b.Kind), cmp.Compare(a.Meeting, b.Meeting))
	})
	return c
}

// ends are what the two ends of one stream wrote.
type ends struct{ sent, received []Ledger }

// streamsOf groups ledgers under their names, which are ledgers without counts.
func streamsOf(reports []Report) map[Ledger]ends {
	streams := map[Ledger]ends{}
	for _, r := range reports {
		for _, l := range r.Ledgers {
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

// settle takes what was captured from the sender and what was played from the
// receiver. Frames that the receiver never heard of were lost.
func settle(sender, receiver Ledger) Account {
	joint := receiver
	joint.Captured = sender.First + sender.Captured - receiver.First
	if joint.Captured < receiver.Played+receiver.Lost {
		return Account{joint, Disputed}
	}
	joint.Lost, joint.Confirmed = joint.Captured-joint.Played, true
	switch {
	case sender.Confirmed && sender != joint, receiver.Confirmed && receiver != joint:
		return Account{joint, Disputed}
	case sender.Confirmed && receiver.Confirmed:
		return Account{joint, Agreed}
	}
	return Account{joint, Settled}
}
