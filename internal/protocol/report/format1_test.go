package report

import "testing"

func TestLedgersWithNoFormatAreSettledFromBothReports(t *testing.T) {
	ledger := func(first, captured, played, lost int, confirmed bool) []Ledger {
		return []Ledger{{From: "a", To: "b", Kind: "video", First: first, Captured: captured, Played: played, Lost: lost, Confirmed: confirmed, Meeting: 7}}
	}
	agreed := ledger(0, 100, 90, 10, true)
	for name, c := range map[string]struct {
		sender, receiver, want []Ledger
		state                  State
	}{
		"both confirmed":            {agreed, agreed, agreed, Agreed},
		"the last frames never met": {ledger(0, 100, 0, 0, false), ledger(0, 0, 90, 4, false), agreed, Settled},
		"only one heard the other":  {ledger(0, 100, 0, 0, false), agreed, agreed, Settled},
		"a late joiner":             {ledger(0, 130, 0, 0, false), ledger(30, 0, 90, 0, false), ledger(30, 100, 90, 10, true), Settled},
		"one report missing":        {agreed, nil, nil, Waiting},
		"different meetings":        {agreed, []Ledger{{From: "a", To: "b", Kind: "video", Played: 50, Meeting: 8}}, nil, Waiting},
		"different counts":          {agreed, ledger(0, 100, 91, 9, true), nil, Disputed},
		"more played than captured": {ledger(0, 80, 0, 0, false), ledger(0, 0, 90, 0, false), nil, Disputed},
	} {
		call := Reconcile("c", []Report{{Party: "a", Ledgers: c.sender}, {Party: "b", Ledgers: c.receiver}})
		got := call.Accounts[0]
		if got.State != c.state || call.Reconciled != (c.want != nil) || c.want != nil && got.Ledger != c.want[0] {
			t.Errorf("%s: got %+v", name, call)
		}
	}
}

func TestAnUnplacedLedgerSettlesNothing(t *testing.T) {
	sent := Ledger{From: "a", To: "b", Kind: "video", Meeting: 7, Captured: 130}
	unplaced, resumed := sent, sent
	unplaced.First, unplaced.Captured, unplaced.Played, unplaced.Unplaced = 30, 0, 50, true
	resumed.First, resumed.Captured, resumed.Played = 100, 0, 30
	for _, received := range [][]Ledger{{unplaced}, {unplaced, resumed}} {
		if c := Reconcile("c", []Report{{Party: "a", Ledgers: []Ledger{sent}}, {Party: "b", Ledgers: received}}); c.Reconciled {
			t.Errorf("the accounts are %+v", c.Accounts)
		}
	}
}

// The tech's process died after playing 500 of the clinic's frames, came back, and played 390 more.
func TestACallWhosePartyDiedAndCameBackIsNotReconciled(t *testing.T) {
	tech := Report{Party: "tech", Ledgers: []Ledger{
		{From: "tech", To: "clinic", Kind: "video", Captured: 400},
		{From: "clinic", To: "tech", Kind: "video", First: 600, Played: 390, Lost: 10},
	}}
	clinic := Report{Party: "clinic", Ledgers: []Ledger{
		{From: "clinic", To: "tech", Kind: "video", Captured: 600},
		{From: "tech", To: "clinic", Kind: "video", Played: 500, Lost: 3},
		{From: "clinic", To: "tech", Kind: "video", Captured: 1000},
		{From: "tech", To: "clinic", Kind: "video", First: 5, Played: 395},
	}}
	if c := Reconcile("c", []Report{tech, clinic}); c.Reconciled {
		t.Errorf("the first stay, with 500 frames played each way, is in no account, and yet all is reconciled: %+v", c.Accounts)
	}
}
