package gateway_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// RFC 9725, section 4.1, and RFC 9110, section 11.1.
func TestAGetSucceedsAndTheSchemeHasAnyCase(t *testing.T) {
	g, _ := staged(t)
	for _, path := range []string{"/whip", "/whep", "/sessions/x"} {
		if w := ask(g, "GET "+path, "", ""); w.Code != http.StatusNoContent {
			t.Errorf("GET %s got %d", path, w.Code)
		}
	}
	r, w := httptest.NewRequest(http.MethodPost, "/whip", strings.NewReader(publishersOffer(t))), httptest.NewRecorder()
	r.Header = http.Header{"Authorization": {"bearer token"}, "Content-Type": {"application/sdp"}}
	if g.ServeHTTP(w, r); w.Code != http.StatusCreated {
		t.Errorf("got %d: %s", w.Code, w.Body)
	}
}

// A tool that is always a second behind sends the very packets of one that is in time, so no tool's frame may claim an age.
func TestAToolsFramesSayThatNothingBoundsTheirAge(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "a")
	clinic, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token("c1", "clinic"), harborline.Options{Outbox: t.TempDir(), ReceiveOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(clinic.Close)
	defer time.AfterFunc(time.Minute, clinic.Close).Stop()
	server := httptest.NewServer(start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})))
	defer server.Close()
	speak(t, server.URL+"/whip", cluster.Token("c1", "tech"))
	for range 20 {
		if f, err := clinic.Read(t.Context()); err != nil || f.Assumed != harborline.Unbounded {
			t.Fatalf("a frame has %v assumed (%v)", f.Assumed, err)
		}
	}
	r, err := clinic.Hangup(t.Context())
	i := slices.IndexFunc(r.Ledgers, func(l harborline.Ledger) bool { return l.Kind == "audio" })
	if err != nil || i < 0 || r.Ledgers[i].Played < 20 || r.Ledgers[i].PlayedAssumed != r.Ledgers[i].Played {
		t.Errorf("the ledgers are %+v (%v)", r.Ledgers, err)
	}
}
