package backend_test

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// node runs one of the scripts that use npm's libraries and none of ours.
func node(t *testing.T, script string, args ...string) (string, error) {
	_, err := os.Stat("testdata/node/node_modules")
	need.That(t, err == nil, "`npm ci` in backend/testdata/node")
	out, err := exec.Command(need.Program(t, "node"), append([]string{"testdata/node/" + script}, args...)...).Output()
	return strings.TrimSpace(string(out)), err
}

func TestATokenFromAnNPMLibraryMakesACall(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	folder := filepath.Join(c.KeysDir(), "backend")
	theirs := must(node(t, "token.js", folder, `{"call": "c1", "sub": "nurse", "tenant": "a claim of the application's own"}`))
	nurse, tech := join(t, c, theirs), join(t, c, must(must(backend.Load(folder)).JoinToken("c1", "tech", time.Hour)))
	if a, b := hear(t, tech), hear(t, nurse); a != "nurse" || b != "tech" {
		t.Errorf("they heard %q and %q", a, b)
	}
}

func join(t *testing.T, c localtest.Cluster, token string) *harborline.Call {
	call := must(harborline.Join(t.Context(), c.URL(), token, harborline.Options{Outbox: t.TempDir()}))
	t.Cleanup(call.Close)
	go func() {
		for call.WriteAudio(time.Now(), []byte("hello")) == nil {
			time.Sleep(20 * time.Millisecond)
		}
	}()
	return call
}

// hear returns who a frame came from.
func hear(t *testing.T, call *harborline.Call) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	f, err := call.Read(ctx)
	if err != nil {
		t.Fatal(err)
	}
	return f.From
}

// patience is for what must happen, on a busy machine.
const patience = 30 * time.Second

func TestWebhooksAreCheckedAlikeByGoAndByAnNPMLibrary(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	folder, signed := filepath.Join(dir, "backend"), []byte(`{"type":"party.left"}`)
	secret := backend.WebhookSecret(must(os.ReadFile(filepath.Join(folder, "webhook-secret.txt"))))
	for name, c := range map[string]struct {
		by   backend.WebhookSecret
		age  time.Duration
		body []byte
		good bool
	}{
		"as sent":   {secret, 0, signed, true},
		"altered":   {secret, 0, []byte(`{"type":"party.joined"}`), false},
		"replayed":  {secret, time.Hour, signed, false},
		"another's": {"whsec_b3RoZXI=", 0, signed, false},
	} {
		r := httptest.NewRequest("POST", "/", bytes.NewReader(c.body))
		c.by.Sign(r.Header, "evt_1", time.Now().Add(-c.age), signed)
		if e, err := secret.Read(r); (err == nil) != c.good || c.good && e.Type != backend.PartyLeft {
			t.Errorf("%s: Go got %+v, %v", name, e, err)
		}
		headers := map[string]string{}
		for key := range r.Header {
			headers[key] = r.Header.Get(key)
		}
		if kind, err := node(t, "webhook.js", folder, string(must(json.Marshal(headers))), string(c.body)); (kind == backend.PartyLeft) != c.good {
			t.Errorf("%s: JavaScript got %q, %v", name, kind, err)
		}
	}
}
