package ledger

import (
	"testing"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/event"
)

// A peer that had lost sight of us wrote its report, and then met us again while it lingered.
func TestNothingIsConfirmedWithAPeerWhoseReportIsWrittenAlready(t *testing.T) {
	var a Account
	a.Close(0, body.Counts{100, 60})
	a.Hear(0, body.Tally{Captured: body.Counts{50, 30}, Unfiled: true, Ruled: true, First: body.Counts{98, 59}, Lost: body.Counts{2, 1}})
	a.Rule(body.Counts{}, body.Counts{40, 20}, body.Counts{10, 10})
	if sent, received := a.Sent("us", "them", event.Audio), a.Received("us", "them", event.Audio); sent.Confirmed || received.Confirmed || received.Played != 40 {
		t.Errorf("got %+v and %+v", sent, received)
	}
}
