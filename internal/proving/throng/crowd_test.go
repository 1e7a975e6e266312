//go:build unix

package throng_test

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/reportlab"
	"github.com/harborline/harborline/internal/proving/throng"
)

// play has 60 calls hang up or be ended within seconds, and about as many begin. If deaf, the receiver forgets every copy of the first join.
func play(t *testing.T, deaf bool) (string, error) {
	need.TimeOrCI(t)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var receiver atomic.Pointer[throng.Receiver]
	var lost atomic.Pointer[string]
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		id := r.Header.Get("Webhook-Id")
		if r.Body = io.NopCloser(bytes.NewReader(body)); deaf && bytes.Contains(body, []byte(`"party.joined"`)) {
			lost.CompareAndSwap(nil, &id)
		}
		if first := lost.Load(); first == nil || *first != id {
			receiver.Load().ServeHTTP(w, r)
		}
	}))
	defer app.Close()
	layout := reportlab.Layout{Size: 3, Flags: func(*reportlab.Cluster) []string { return []string{"--webhook", app.URL} }}
	cluster, err := layout.Form(t.Context(), localtest.Build(t, "harborlined", ""), t.TempDir())
	must(err)
	defer cluster.Close()
	receiver.Store(throng.NewReceiver(cluster.Keys.WebhookSecret, 0))
	plan := throng.Plan{
		Config: throng.Config{Coordinators: cluster.Addrs, Keys: cluster.Keys, Browsers: 0.3},
		Calls:  60, Rate: 10, Duration: 4 * time.Second, Length: time.Second, Wait: 200 * time.Millisecond, Ended: 0.5, Reused: 0.5, Herd: 20, Relays: 2,
	}
	crowd, err := throng.NewCrowd(plan)
	must(err)
	defer crowd.Close()
	backend, err := throng.NewBackend(plan.Config)
	must(err)
	defer backend.Close()
	var figures strings.Builder
	err = throng.Trial{Backend: backend, Players: []throng.Player{crowd}, Receiver: receiver.Load(), Duration: plan.Duration, Out: &figures}.Run(t.Context())
	return figures.String(), err
}

func TestEveryAnswerToACrowdIsRight(t *testing.T) {
	if figures, err := play(t, false); err != nil || strings.Contains(figures, "reports: 0,") {
		t.Errorf("%v\n%s", err, figures)
	}
}

func TestATrialFailsForOneWebhookThatIsLost(t *testing.T) {
	need.Time(t)
	if figures, err := play(t, true); !errors.Is(err, throng.ErrWrong) || !strings.Contains(figures, " 1 missing, 0 false") {
		t.Errorf("%v\n%s", err, figures)
	}
}
