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
		if got, want := Reconcile("c", append(filed, twin)).Accounts, Reconcile("c", filed).Accounts; !slices.Equal(got, want) {
			t.Errorf("the accounts are %+v, and without the twin %+v", got, want)
		}
	}
}
