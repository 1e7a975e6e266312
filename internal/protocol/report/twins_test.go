package report

import (
	"slices"
	"testing"
)

func TestAReportWithHalfOfAStaysIDDoesNotSpeakForIt(t *testing.T) {
	a, b := StayName(1<<32|signingMark), StayName(2<<32|signingMark)
	ledger := func(captured, played, lost int) []Ledger {
		return []Ledger{{From: "a", To: "b", Kind: "video", Meeting: 3, Captured: captured, Total: captured, Played: played, Lost: lost}}
	}
	honest := []Report{
		{Party: "a", Stay: a, Format: Format, Others: []string{b}, Ledgers: ledger(100, 0, 0)},
		{Party: "b", Stay: b, Format: Format, Others: []string{a}, Ledgers: ledger(0, 90, 10)},
	}
	twin := Report{Party: "b", Stay: StayName(2 << 32), Format: Format, Others: []string{a, StayName(2 << 32)}, Ledgers: ledger(0, 1, 99)}
	for _, filed := range [][]Report{honest[:1:1], honest} {
		want := Reconcile("c", filed).Accounts
		if len(filed) == 1 { // only a's word is against it, so its ledger is shown by itself
			want = append(want, Account{twin.Ledgers[0], Waiting})
		}
		if got := Reconcile("c", append(filed, twin)).Accounts; !slices.Equal(got, want) {
			t.Errorf("the accounts are %+v, and without the twin %+v", got, want)
		}
	}
}

func TestAPartyCannotHideAnothersLedgersByNamingItsTwin(t *testing.T) {
	anna, bob, twin := StayName(1<<32|1), StayName(2<<32), StayName(1<<32|2)
	lost := Ledger{From: "bob", To: "anna", Kind: "video", Meeting: 3, Played: 900, Lost: 900}
	reports := []Report{
		{Party: "anna", Stay: anna, Format: Format, Others: []string{bob}, Ledgers: []Ledger{lost}},
		{Party: "bob", Stay: bob, Format: Format, Others: []string{twin}},
		{Party: "bob", Stay: twin, Format: Format},
	}
	for _, filed := range [][]Report{reports[:2], reports} {
		if c := Reconcile("c", filed); c.Reconciled || len(c.Accounts) != 1 || c.Accounts[0].Lost != lost.Lost {
			t.Errorf("reconciled: %v, with %+v", c.Reconciled, c.Accounts)
		}
	}
}
