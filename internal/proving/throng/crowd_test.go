//go:build unix

package throng_test

import (
	"errors"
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

// play has 60 calls hang up or be ended within seconds, and about as many begin. If deaf, the receiver takes the first webhook and forgets it.
func play(t *testing.T, deaf bool) (string, error) {
	need.TimeOrCI(t)
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	var receiver atomic.Pointer[throng.Receiver]
	var came atomic.Int64
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if came.Add(1) > 1 || !deaf {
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
