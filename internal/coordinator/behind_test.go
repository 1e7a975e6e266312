package coordinator

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The coordinator's clock is two minutes behind, so by it every token is made two minutes from now.
func TestACoordinatorWhoseClockIsBehindVoidsTheTokensMadeBeforeADelete(t *testing.T) {
	f, trueNow := start(t, 1), time.Now().Add(2*time.Minute)
	guest, err := f.keys.JoinToken("c1", "guest", trueNow.Add(-time.Minute), time.Hour)
	must(t, err)
	calls, err := f.keys.Sign(backend.Claims{Scope: backend.Calls}, "app", trueNow, time.Minute)
	must(t, err)
	if status, body := f.ask(deleting("c1/guest", trueNow), calls, ""); status != http.StatusAccepted {
		t.Fatal(status, body)
	}
	w, err := f.Hello(t.Context(), f.addr, guest, meet.Hello{Key: make([]byte, 32)})
	if must(t, err); len(w.Ticket) > 0 {
		t.Error("the DELETE was accepted, and a token made a minute before it joins")
	}
}
