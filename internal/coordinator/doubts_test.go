package coordinator

import (
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestATokenThatHasExpiredByOneOfTwoClocksReadsNothing(t *testing.T) {
	s := withTwoClocks(t)
	expired, _ := s.keys.OperatorToken("test", time.Now().Add(-2*time.Hour), time.Hour)
	if status, body := s.ask("GET /v1/relays", expired, ""); status != http.StatusServiceUnavailable || !strings.Contains(body, "has expired") {
		t.Errorf("it gets %d %s", status, body)
	}
}

func TestACallIsPartialWhileARelayOfAnotherProtocolRuns(t *testing.T) {
	s := &server{troubles: newTroubles(slog.New(slog.DiscardHandler)), cell: newCell(newSite(t, 1, time.Hour).configs[0])}
	before := s.cell.Untold("c1").Partial
	if s.misfitRelay("old", 0); before || !s.cell.Untold("c1").Partial {
		t.Error("it is partial without one, or not with it")
	}
}
