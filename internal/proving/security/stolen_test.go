package security

import (
	"bytes"
	"crypto/tls"
	"math"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/proving/need"
)

func relayKeys(c localtest.Cluster, id string) *auth.Keys {
	return must(auth.Load(filepath.Join(c.KeysDir(), "relays", id), auth.Relay))
}

// offered returns the relays that a new call is told of.
func offered(t *testing.T, c localtest.Cluster) map[string]table.Entry {
	all := map[string]table.Entry{}
	for _, e := range welcome(t, c.Client, c.Coordinators[0].Addr, c.Token(time.Now().Format("c150405.000000"), "p"), meet.Hello{}).Relays {
		all[e.ID] = e
	}
	return all
}

func TestOneRelaysKeysSpeakForNoOtherAndCanBeRevoked(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1", "r2")
	stolen, addr, truth := relayKeys(c, "r1"), c.Coordinators[0].Addr, offered(t, c)
	thief := client.ForNode(stolen, nil)
	defer thief.End()
	for name, lie := range map[string]func(*table.Entry){
		"that another is full":       func(e *table.Entry) { *e = truth["r2"]; e.Calls = e.Capacity },
		"that it is a new one":       func(e *table.Entry) { e.ID = "r3" },
		"that it has moved":          func(e *table.Entry) { e.Addr = netip.MustParseAddrPort("127.0.0.1:9") },
		"that it is elsewhere":       func(e *table.Entry) { e.Region = "other" },
		"that it squeezes in many":   func(e *table.Entry) { e.Squeezed = 60_000 },
		"that it is very large":      func(e *table.Entry) { e.Capacity = 60_000 },
		"a long fingerprint":         func(e *table.Entry) { e.Web = &table.Web{Fingerprint: strings.Repeat("A", 3000), Port: 443, Seats: 10} },
		"that it has another's name": func(e *table.Entry) { e.Web = &table.Web{Host: "victim.example.org", Port: 443, Seats: 10} },
	} {
		e := truth["r1"]
		lie(&e)
		e.Boot = math.MaxUint64
		if _, err := thief.Publish(t.Context(), addr, client.Publication{Entry: e}); !client.Final(err) {
			t.Errorf("saying %s: %v", name, err)
		}
	}
	if _, err := thief.Publish(t.Context(), addr, client.Publication{Entry: truth["r1"]}); err != nil {
		t.Fatal("the test shows nothing:", err)
	}
	asRelay := newAsker(t, stolen.ClientTLS(auth.Coordinator), addr)
	for _, path := range []string{"/peer/propose", "/peer/standing"} {
		if got := asRelay.ask(t.Context(), "POST", path, "", nil); got != http.StatusForbidden {
			t.Errorf("%s gave a relay %d", path, got)
		}
	}

	if err := auth.Revoke(c.KeysDir(), "r1"); err != nil {
		t.Fatal(err)
	}
	eventually(t, "r1 to be offered no more", func() bool {
		now := offered(t, c)
		return len(now) == 1 && now["r2"].Addr == truth["r2"].Addr
	})
	_, publishing := thief.Publish(t.Context(), addr, client.Publication{Entry: truth["r1"]})
	_, renewing := stolen.Renew(func(key []byte) (auth.Credentials, error) { return thief.Renew(t.Context(), addr, key) })
	if !client.Final(publishing) || !client.Final(renewing) {
		t.Errorf("once revoked, publishing gave %v and renewing %v", publishing, renewing)
	}
}

func TestARelayRenewsItsIdentityAsItRunsAndTakesNewFleetKeys(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t, "r1")
	r1 := c.Relay("r1")
	r1.Kill()
	old := relayKeys(c, "r1")
	must(auth.Stage(c.KeysDir()))
	for _, p := range append(slices.Clone(c.Coordinators), r1) {
		if err := c.Restart(p); err != nil {
			t.Fatal(err)
		}
	}
	eventually(t, "a renewal", func() bool { return len(relayKeys(c, "r1").Tickets) == 2 })
	certificate := func(k *auth.Keys) []byte { return k.ServerTLS().Certificates[0].Certificate[0] }
	conn := must(tls.Dial("tcp", r1.Addr, c.Keys.Pin.ClientTLS(auth.Relay)))
	defer conn.Close()
	shown := conn.ConnectionState().PeerCertificates[0]
	if bytes.Equal(shown.Raw, certificate(old)) || !bytes.Equal(shown.Raw, certificate(relayKeys(c, "r1"))) || time.Until(shown.NotAfter) > 24*time.Hour {
		t.Errorf("the relay does not show a new certificate of a day: it lasts until %v", shown.NotAfter)
	}
	for _, p := range c.Coordinators { // one of them renews it, and another that is stopped before its program begins does not exit cleanly
		eventually(t, p.Name+" to be back", func() bool { _, err := c.Client.Status(t.Context(), p.Addr); return err == nil })
	}
}

func TestTheBackendsKeysNeitherReadNorEraseTheStore(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	if err := honest(t, c, "c"); err != nil {
		t.Fatal(err)
	}
	folder := filepath.Join(c.KeysDir(), "backend")
	if _, err := auth.Load(folder, auth.Coordinator); err == nil {
		t.Error("the backend's folder passes for a coordinator's")
	}
	signer, a := must(backend.Load(folder)), anyone(t, c)
	for _, scope := range []backend.Scope{backend.Join, backend.Calls, backend.Operator} {
		claims := backend.Claims{Scope: scope, Call: "c"}
		claims.Subject = "p"
		token := must(signer.Sign(claims, time.Now(), time.Hour))
		for _, request := range []string{"POST /peer/propose", "POST /v1/relays", "POST /v1/relays/renew", "GET /v1/reports", "GET /v1/reports/c/p", "GET /v1/calls/c", "GET /v1/backup"} {
			method, path, _ := strings.Cut(request, " ")
			if got := a.ask(t.Context(), method, path, token, nil); got != http.StatusUnauthorized && got != http.StatusForbidden {
				t.Errorf("%s with scope %q gave %d", request, scope, got)
			}
		}
	}
}

func TestEveryReadOfReportsIsLoggedUnderAName(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	c := localtest.Start(t)
	if err := honest(t, c, "c"); err != nil {
		t.Fatal(err)
	}
	a, token := anyone(t, c), must(c.Keys.OperatorToken("anna", time.Now(), time.Hour))
	for _, path := range []string{"/v1/reports", "/v1/reports/c/p", "/v1/calls/c", "/v1/backup"} {
		status := a.ask(t.Context(), "GET", path, token, nil)
		lines := strings.Split(string(must(os.ReadFile(c.Coordinators[0].Log))), "\n")
		if status != http.StatusOK || !slices.ContainsFunc(lines, func(l string) bool { return strings.Contains(l, "who=anna") && strings.HasSuffix(l, "what="+path) }) {
			t.Errorf("%s gave %d, and the log says %q", path, status, lines)
		}
	}
}
