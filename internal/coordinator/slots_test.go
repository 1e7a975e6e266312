package coordinator

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestOnlyAFewListingsWorkAtOnceAndNoneForAClientThatHasGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &server{queue: idleQueue()}
		var working, most, done atomic.Int32
		work := func(http.ResponseWriter, *http.Request) (any, *refusal) {
			most.Store(max(most.Load(), working.Add(1)))
			time.Sleep(time.Second)
			working.Add(-1)
			return done.Add(1), nil
		}
		slots := semaphore.NewWeighted(2)
		ctx, cancel := context.WithTimeout(context.WithValue(t.Context(), visitKey{}, new(visit)), 2500*time.Millisecond)
		defer cancel()
		var listing sync.WaitGroup
		for range 250 {
			listing.Go(func() { s.inSlot(slots, nil, new(http.Request).WithContext(ctx), work) })
		}
		if listing.Wait(); most.Load() > 2 || done.Load() != 6 {
			t.Errorf("%d worked at once, and %d in all", most.Load(), done.Load())
		}
	})
}

// withStore returns a server that has only that, and is not listening.
func withStore(t *testing.T) *server {
	c := newSite(t, 1, time.Hour).configs[0]
	c.Store.TLS, c.Store.Log = c.Keys.ClientTLS(auth.Coordinator), c.Log
	store, err := reports.Open(c.Store)
	must(t, err)
	t.Cleanup(func() { store.Close() })
	(&site{fixture: &fixture{t: t}}).within(time.Minute, "the store is shut", func() bool { return store.Status().Err == nil })
	return &server{store: store, limits: newLimits(), queue: idleQueue()}
}

func TestAListingOfReportsWaitsForASlot(t *testing.T) {
	need.TimeOrCI(t)
	s := withStore(t)
	for s.limits.listings.TryAcquire(1) {
	}
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	if _, refused := s.listReports(nil, httptest.NewRequestWithContext(ctx, "GET", "/v1/reports?full=true", nil)); refused == nil || refused.Reason != "busy" {
		t.Errorf("it got %v", refused)
	}
}

func TestReadersThatWaitForALargeCallHoldNoCopyOfIt(t *testing.T) {
	need.TimeOrCI(t)
	s := withStore(t)
	body := fmt.Appendf(nil, `{"call":%q}`, strings.Repeat("x", 50_000))
	for n := range 100 {
		for call, wanted := range map[string]bool{"large": true, "small": n == 0} {
			for wanted {
				_, err := s.store.SubmitSince(t.Context(), archive.Submission{ID: fmt.Sprint(call, "/p", n), Born: time.Now().UnixMilli(), Body: body}, 0)
				wanted = err != nil && t.Context().Err() == nil
			}
		}
	}
	if records, _, err := s.store.CallWithin(t.Context(), "large", largeCall); err != archive.ErrLarge || records != nil {
		t.Fatalf("the store read %d reports, and gave %v", len(records), err)
	}
	must(t, s.limits.largeCalls.Acquire(t.Context(), largeCallsAtOnce))
	if records, _, err := s.readCall(t.Context(), "small"); len(records) != 1 {
		t.Errorf("a small call has %d reports: %v", len(records), err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if records, _, err := s.readCall(ctx, "large"); len(records) > 0 || err == nil {
		t.Errorf("with no turn, it read %d reports", len(records))
	}
	s.limits.largeCalls.Release(1)
	if records, _, err := s.readCall(t.Context(), "large"); len(records) != 100 {
		t.Errorf("with one, it read %d reports: %v", len(records), err)
	}
}
