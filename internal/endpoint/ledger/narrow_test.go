package ledger

import (
	"math"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/report"
)

// Run it with GOARCH=386 too. There, a count of 2³²−1 is −1, and the coordinators refuse a report that has one.
func TestNoTallyGetsAPartysReportRefused(t *testing.T) {
	for _, lie := range []body.Tally{
		{Ruled: true, Played: body.Counts{math.MaxUint32, math.MaxUint32}, Lost: body.Counts{101, 101}},
		{Ruled: true, First: body.Counts{math.MaxUint32, math.MaxUint32}, Played: body.Counts{101, 101}},
	} {
		var a Account
		a.Close(0, body.Counts{100, 100})
		a.Hear(0, lie)
		r := report.Report{Call: "c", Party: "phone", Started: time.Now(), Ledgers: []report.Ledger{a.Sent("phone", "mallory", event.Audio)}}
		if err := r.Check(); err != nil {
			t.Errorf("%v: %+v", err, r.Ledgers[0])
		}
	}
}
