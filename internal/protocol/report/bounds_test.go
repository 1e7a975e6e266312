package report

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAReportPastTheBoundsIsRefusedAndIfStoredCountsInNothing(t *testing.T) {
	long := strings.Repeat("x", 300)
	cases := map[string]Report{
		"unmet":  {Unmet: slices.Repeat([]Ledger{{From: "a"}}, mostStreams+1)},
		"kind":   {Ledgers: []Ledger{{From: "a", To: "b", Kind: long}}},
		"party":  {Ledgers: []Ledger{{From: "a", To: long}}},
		"track":  {Streams: []Stream{{Track: long}}},
		"path":   {Moves: []Move{{Path: long}}},
		"others": {Others: []string{long}},
	}
	if math.MaxInt > mostCount {
		cases["frames"] = Report{Ledgers: []Ledger{{From: "a", To: "b", Captured: math.MaxInt}}}
		cases["seconds"] = Report{Streams: []Stream{{Seconds: math.MaxInt}}}
	}
	cases[""] = Report{Unmet: cases["unmet"].Unmet[1:], Region: long}
	for name, r := range cases {
		r.Call, r.Party, r.Stay, r.Format, r.Started = "c", "a", StayName(1), Format, time.Unix(1, 0)
		c, sound := Reconcile("c", []Report{r}), name == ""
		if err := r.Check(); (err == nil) != sound {
			t.Errorf("%q: %v", name, err)
		}
		if counted := c.Reconciled || len(c.Accounts)+len(Resolve(c.Reports)) > 0; counted != sound || len(c.Reports) != 1 {
			t.Errorf("%q: %+v", name, c)
		}
	}
}

func TestStaysThatNameEachOtherMakeABoundedAnswer(t *testing.T) {
	const stays = 100
	var reports []Report
	for i := range uint32(stays) {
		wide := Report{Party: "a", Stay: StayName(uint64(i) << 32), Format: Format}
		narrow := Report{Party: "b", Stay: StayName(uint64(stays+i) << 32), Format: Format}
		for kind := range mostStreams {
			wide.Unmet = append(wide.Unmet, Ledger{From: "a", Kind: fmt.Sprint(i, kind), Unheard: 1})
		}
		for other := range uint32(stays) {
			narrow.Ledgers = append(narrow.Ledgers, Ledger{From: "b", To: "a", Meeting: other ^ (stays + i)})
		}
		reports = append(reports, wide, narrow)
	}
	if c := Reconcile("c", reports); len(c.Accounts) > stays*stays || c.Reconciled {
		t.Errorf("%d accounts, and reconciled is %v", len(c.Accounts), c.Reconciled)
	}
}
