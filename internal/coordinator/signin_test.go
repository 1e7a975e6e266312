package coordinator

import (
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/report"
)

func TestWebhooksSpellOutASignInID(t *testing.T) {
	const anna = "samlp|https://id.example.org/~anna+1?a=%2F"
	s, r := hookedSite(t, 1)
	token := s.token(anna, 0)
	s.admits(0, token)
	must(t, s.Deliver(t.Context(), s.addrs, token, client.WithToken(report.Report{Call: "c1", Party: anna, Stay: report.StayName(0), Started: time.Now()}, token)))
	r.open.Store(true)
	for _, kind := range []string{backend.PartyJoined + anna + report.StayName(0), backend.ReportStored + anna} {
		s.within(time.Minute, kind+" has not come", func() bool { _, ok := r.told.Load(kind); return ok })
	}
}
