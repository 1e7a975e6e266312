package reports

import (
	"bytes"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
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
	_, _, call := node.Call(t.Context(), "call")
	_, add := node.Submit(t.Context(), submission("call/new"))
	if get != nil || call != nil || add != nil {
		t.Errorf("one report: %v\nthe call: %v\na new report: %v", get, call, add)
	}
}

// A standing room has had 600 visits. Reading all of it takes long, and holds up nothing else.
func TestACallWithHundredsOfSealedReportsIsReadAndAddedTo(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const stays, roundTrip = 600, 120 * time.Millisecond
	r, storage := newRig(t, 1), s3test.Start(t, nil)
	r.useStorage(storage, time.Hour)
	page := archive.Page{Summary: archive.Summary{Cluster: 1, Applied: 10, Sealed: stays, Last: stays}}
	for n := range stays {
		draft, id := sealed.NewDraft(), fmt.Sprint("call/", n)
		r.must(draft.Add(archive.Record{Position: archive.Position(n + 1), Stored: time.Now().UnixMilli(), ID: id, Body: []byte(id)}))
		file, err := r.configs[0].Bucket.Put(t.Context(), draft, 1)
		r.must(err)
		page.Files = append(page.Files, file)
	}
	_, err := Restore(r.configs[0].Dir, 1, bytes.NewReader(page.Encode()))
	r.must(err)
	r.start(0)
	node := r.node(r.leader())
	storage.Harm(func(w http.ResponseWriter, req *http.Request, next http.Handler) {
		time.Sleep(roundTrip)
		next.ServeHTTP(w, req)
	})
	var reading sync.WaitGroup
	defer reading.Wait()
	reading.Go(func() {
		if bodies, _, err := node.Call(t.Context(), "call"); len(bodies) < stays {
			t.Errorf("the call: %d reports, %v", len(bodies), err)
		}
	})
	body, get := node.Get(t.Context(), "call/300")
	again, repeat := node.Submit(t.Context(), submission("call/400"))
	fresh, add := node.Submit(t.Context(), submission("call/new"))
	if string(body) != "call/300" || again != archive.Repeated || fresh != archive.Stored {
		t.Errorf("one report: %q, %v\na repeat: %d, %v\na new report: %d, %v", body, get, again, repeat, fresh, add)
	}
}
