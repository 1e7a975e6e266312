package backend_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// An app is a backend, which has only its own folder of keys.
type app struct {
	*testing.T
	localtest.Cluster
	signer *backend.Signer
	secret backend.WebhookSecret

	mu     sync.Mutex
	events map[string]backend.Event
	// awake is closed when the receiver stops hanging.
	awake chan struct{}
}

func startApp(t *testing.T) *app {
	a := &app{T: t, events: map[string]backend.Event{}, awake: make(chan struct{})}
	receiver := httptest.NewUnstartedServer(a)
	t.Cleanup(receiver.Close)
	t.Setenv("HARBORLINE_WEBHOOK", "http://"+receiver.Listener.Addr().String())
	a.Cluster = localtest.Start(t, "r1")
	folder := filepath.Join(a.KeysDir(), "backend")
	a.signer, a.secret = must(backend.Load(folder)), backend.WebhookSecret(must(os.ReadFile(filepath.Join(folder, "webhook-secret.txt"))))
	receiver.Start()
	return a
}

func (a *app) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	e, err := a.secret.Read(r)
	select {
	case <-a.awake:
	case <-r.Context().Done():
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if err == nil {
		a.events[e.ID] = e
	}
}

func (a *app) eventually(what string, done func() bool) {
	a.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			a.Fatalf("waited in vain for %s; the events were %q", what, a.told())
		}
	}
}

func (a *app) told() (all []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, e := range a.events {
		all = append(all, e.Type+" "+e.Data.Party)
	}
	slices.Sort(all)
	return all
}

// ask returns the status, or 0 if none came.
func (a *app) ask(node *local.Process, method, path string, answer any) int {
	req := must(http.NewRequestWithContext(a.Context(), method, "https://"+node.Addr+path, nil))
	req.Header.Set("Authorization", "Bearer "+must(a.signer.CallsToken("scheduler", time.Minute)))
	req.Close = true
	resp, err := (&http.Transport{TLSClientConfig: a.Keys.Pin.ClientTLS(auth.Coordinator)}).RoundTrip(req)
	if err != nil {
		return 0
	}
	defer resp.Body.Close()
	json.Unmarshal(must(io.ReadAll(resp.Body)), answer)
	return resp.StatusCode
}

// remove asks until it is acknowledged, as docs/backend.md says to.
func (a *app) remove(node *local.Process, what string) { a.removeAsOf(node, what, time.Now()) }

func (a *app) removeAsOf(node *local.Process, what string, asOf time.Time) {
	a.Helper()
	stored := http.StatusNoContent
	if time.Until(asOf) > 30*time.Second {
		stored = http.StatusAccepted
	}
	a.eventually("the removal of "+what, func() bool {
		status := a.ask(node, "DELETE", fmt.Sprint("/v1/live/", what, "?as_of=", asOf.Unix()), nil)
		if status != stored && status != http.StatusServiceUnavailable {
			a.Fatal("removing gave", status)
		}
		return status == stored
	})
}

func (a *app) live(node *local.Process) (names []string) {
	var page backend.LivePage
	a.ask(node, "GET", "/v1/live", &page)
	for _, c := range page.Calls {
		for _, p := range c.Parties {
			names = append(names, c.Call+"/"+p.Party)
		}
	}
	slices.Sort(names)
	return names
}

func (a *app) awaitEnd(call *harborline.Call, want error) {
	a.Helper()
	ctx, cancel := context.WithTimeout(a.Context(), patience)
	defer cancel()
	var err error
	for began := time.Now(); err == nil; {
		if _, err = call.Read(ctx); err != nil {
			a.Logf("%q after %v", err, time.Since(began).Round(time.Millisecond))
		}
	}
	if _, reportErr := call.Hangup(ctx); !errors.Is(err, want) || reportErr != nil {
		a.Errorf("it ended with %v, and its report with %v", err, reportErr)
	}
}

func (a *app) restart(node *local.Process) {
	if err := a.Restart(node); err != nil {
		a.Fatal(err)
	}
}

func (a *app) refusal(node *local.Process, token string) meet.Refusal {
	w, _ := a.Client.Hello(a.Context(), node.Addr, token, meet.Hello{})
	return w.Refused
}

func TestABackendFollowsACallRemovesAPartyAndEndsIt(t *testing.T) {
	need.TimeOrCI(t)
	a := startApp(t)
	close(a.awake)
	calls := map[string]*harborline.Call{}
	for _, name := range []string{"doctor", "guest", "nurse", "patient"} {
		calls[name] = join(t, a.Cluster, must(a.signer.JoinToken("c1", name, time.Hour)))
	}
	lists := func(want ...string) {
		t.Helper()
		for _, node := range a.Coordinators {
			a.eventually(fmt.Sprint(node.Name, " to list ", want), func() bool { return slices.Equal(a.live(node), want) })
		}
	}
	lists("c1/doctor", "c1/guest", "c1/nurse", "c1/patient")
	for _, call := range calls {
		hear(t, call)
	}
	a.restart(a.Coordinators[0])
	lists("c1/doctor", "c1/guest", "c1/nurse", "c1/patient")
	must(calls["nurse"].Hangup(t.Context()))
	a.remove(a.Coordinators[1], "c1/guest")
	a.awaitEnd(calls["guest"], harborline.ErrRemoved)
	lists("c1/doctor", "c1/patient")
	a.remove(a.Coordinators[2], "c1")
	a.awaitEnd(calls["doctor"], harborline.ErrCallEnded)
	a.awaitEnd(calls["patient"], harborline.ErrCallEnded)
	lists()
	if status := a.ask(a.Coordinators[0], "GET", "/v1/live/c1", nil); status != http.StatusNotFound {
		t.Error("an ended call gave", status)
	}
	a.eventually("a join, a leave and a report for each", func() bool { return len(slices.Compact(a.told())) == 12 })
	if told := a.told(); len(told) != 12 {
		t.Errorf("some event came under two ids: %q", told)
	}
}

func TestWebhooksOutlastAHungReceiverAndEveryCoordinator(t *testing.T) {
	need.TimeOrCI(t)
	a := startApp(t)
	tech, clinic := join(t, a.Cluster, a.Token("c1", "tech")), join(t, a.Cluster, a.Token("c1", "clinic"))
	hear(t, tech)
	go clinic.Hangup(t.Context())
	must(tech.Hangup(t.Context()))
	a.eventually("both to leave", func() bool { return len(a.live(a.Coordinators[1]))+len(a.live(a.Coordinators[2])) == 0 })
	for _, node := range a.Coordinators {
		node.Kill()
	}
	close(a.awake)
	os.RemoveAll(filepath.Join(filepath.Dir(a.KeysDir()), a.Coordinators[0].Name, "roster"))
	for _, node := range a.Coordinators {
		a.restart(node)
	}
	a.eventually("a join, a leave and a report for each", func() bool { return len(slices.Compact(a.told())) == 6 })
}

func TestARemovalOutlastsTheCoordinatorThatTookIt(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	a := &app{T: t, Cluster: localtest.Start(t)}
	a.signer = must(backend.Load(filepath.Join(a.KeysDir(), "backend")))
	nodes, guest := a.Coordinators, a.Token("c1", "guest")
	ahead := must(a.Keys.JoinToken("c1", "early", time.Now().Add(time.Minute), time.Hour))
	a.refusal(nodes[0], ahead)
	nodes[2].Kill()
	a.remove(nodes[0], "c1/guest")
	a.removeAsOf(nodes[0], "c1/early", time.Now().Add(time.Minute))
	nodes[0].Kill()
	a.restart(nodes[1])
	a.eventually("a restart", func() bool { return a.ask(nodes[1], "GET", "/v1/status", nil) == http.StatusOK })
	if w, _ := a.Client.Hello(t.Context(), nodes[1].Addr, guest, meet.Hello{}); w.Ticket != nil {
		t.Error("the only coordinator lets it in")
	}
	if status := a.ask(nodes[1], "DELETE", fmt.Sprint("/v1/live/c2?as_of=", time.Now().Unix()), nil); status != http.StatusServiceUnavailable {
		t.Error("ending a call with no majority gave", status)
	}
	a.restart(nodes[2])
	a.eventually("one that was down to catch up", func() bool {
		return a.refusal(nodes[2], guest) == meet.Removed && a.refusal(nodes[2], ahead) == meet.Removed
	})
	old := must(a.Keys.JoinToken("c3", "guest", time.Now().AddDate(0, 0, -32), 365*24*time.Hour))
	if _, err := a.Client.Hello(t.Context(), nodes[2].Addr, old, meet.Hello{}); err == nil {
		t.Error("a token outlasts the memory of its removal")
	}
}

func TestALeaveIsToldAfterEveryCoordinatorHasRestarted(t *testing.T) {
	need.TimeOrCI(t)
	a := startApp(t)
	close(a.awake)
	tech, clinic := join(t, a.Cluster, a.Token("c1", "tech")), join(t, a.Cluster, a.Token("c1", "clinic"))
	hear(t, tech)
	a.eventually("both joins", func() bool { return len(a.told()) == 2 })
	for _, node := range a.Coordinators {
		a.restart(node)
	}
	a.eventually("the store", func() bool { return a.ask(a.Coordinators[0], "GET", "/readyz", nil) == http.StatusOK })
	go clinic.Hangup(t.Context())
	must(tech.Hangup(t.Context()))
	a.eventually("a join, a leave and a report for each", func() bool { return len(slices.Compact(a.told())) == 6 })
}
