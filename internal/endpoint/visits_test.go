package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

// visits has a clinic stay in its room while 43 patients come and go. The first is cut off throughout its hang-up. The clinic's report is the last.
func visits(t *testing.T) []report.Report {
	w := newWorld(t, 1)
	clinic := w.gather("clinic")[0]
	var patients []*device
	for n := range 43 {
		d := w.gather(fmt.Sprint("patient", n))[0]
		if patients = append(patients, d); n == 0 {
			w.isolate(d)
		}
		if d.Hangup(d.now()); n == 0 {
			w.run(25 * time.Second)
			w.loss = 0
		}
		w.run(2 * time.Second)
	}
	clinic.Hangup(clinic.now())
	return w.filed(25*time.Second, append(patients, clinic)...)
}

func TestACallOfManyVisitsReconcilesOnlyWithEveryReport(t *testing.T) {
	need.Time(t)
	t.Parallel()
	reports := visits(t)
	if c := report.Reconcile("c", reports); !c.Reconciled || len(c.Accounts) < 4*43 {
		t.Errorf("of %d accounts these are unconfirmed: %+v", len(c.Accounts), slices.DeleteFunc(c.Accounts, func(a report.Account) bool { return a.Confirmed }))
	}
	for i := range reports {
		// Only the ledgers are to show that the report is missing.
		rest := slices.Delete(slices.Clone(reports), i, i+1)
		for j := range rest {
			rest[j].Others = nil
		}
		if report.Reconcile("c", rest).Reconciled {
			t.Errorf("the call reconciles without %s", reports[i].Party)
		}
	}
}

func TestAReportHasEveryStayThatItsPartyMet(t *testing.T) {
	need.Time(t)
	t.Parallel()
	if r := visits(t)[43]; len(r.Ledgers) != 4*43 || len(r.Streams) != 43 {
		t.Errorf("it has %d ledgers and %d streams of 43 stays", len(r.Ledgers), len(r.Streams))
	}
}
