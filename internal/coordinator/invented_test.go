package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACopyOfATokenCannotSpoilACallWithAStayThatNeverHadAPlace(t *testing.T) {
	need.TimeOrCI(t)
	need.Fix(t, "K56")
	s := layOut(t, 1, time.Hour)
	s.startAll()
	s.visit()
	token := s.token("tech", 0)
	invented := stayOf(token, 99)
	invented.Ledgers = []report.Ledger{{From: "tech", To: "clinic", Kind: "audio", Captured: 100}}
	s.Deliver(t.Context(), s.addrs, token, invented) // to refuse it would do
	if !s.account(0).Reconciled {
		t.Error("the call is no longer reconciled")
	}
}
