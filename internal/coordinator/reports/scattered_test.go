package reports

import (
	"net/http"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/proving/need"
)

// At a fleet's rate a part is under a second of reports, so each stay's is in another. Here each is in a file of its own,
// which takes one request to read. A real file takes two or more.
func TestACallWithManySealedReportsIsReadAndAddedToFromAnotherRegion(t *testing.T) {
	need.TimeOrCI(t)
	const stays, roundTrip = 28, 120 * time.Millisecond
	r, storage := sealing(t, time.Hour)
	for range stays {
		r.submit(0, 1)
		time.Sleep(r.configs[0].SealAfter)
	}
	r.allSealed(storage)
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		time.Sleep(roundTrip)
		next.ServeHTTP(w, req)
	})
	node := r.node(1)
	_, get := node.Get(t.Context(), r.acked[0])
	_, call := node.Call(t.Context(), "call")
	_, add := node.Submit(t.Context(), submission("call/new"))
	if get != nil || call != nil || add != nil {
		t.Errorf("one report: %v\nthe call: %v\na new report: %v", get, call, add)
	}
}
