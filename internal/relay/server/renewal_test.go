package server

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
)

// renewer answers renewals as a coordinator does, with a date that is wrong by so much.
func (r *rig) renewer(ahead time.Duration) (addr string) {
	now := func() time.Time { return time.Now().Add(ahead) }
	s := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		var asked client.Renewal
		grant, err := r.keys.PeerRelay(req.TLS, now())
		if err != nil || json.NewDecoder(req.Body).Decode(&asked) != nil {
			http.Error(w, "forbidden", http.StatusForbidden)
			return
		}
		credentials, _ := r.keys.Certify(grant, asked.PublicKey, now())
		json.NewEncoder(w).Encode(credentials)
	}))
	s.TLS, s.Config.ErrorLog = r.keys.ServerTLS(), slog.NewLogLogger(slog.DiscardHandler, 0)
	s.TLS.Time = now
	s.StartTLS()
	r.Cleanup(s.Close)
	return s.Listener.Addr().String()
}

// enrolled makes new keys, and the folder of one relay.
func enrolled(t *testing.T) (*rig, auth.Grant, string) {
	r := &rig{TB: t, keysDir: t.TempDir()}
	r.must(auth.Generate(r.keysDir))
	var err error
	r.keys, err = auth.Load(r.keysDir, auth.Coordinator)
	r.must(err)
	grant := auth.Grant{ID: "a", Addr: netip.MustParseAddrPort("127.0.0.1:9"), Capacity: 300}
	folder, err := auth.EnrolIn(r.keysDir, grant)
	r.must(err)
	return r, grant, folder
}

func TestOneCoordinatorWhoseDateIsBehindCostsNoRelayItsIdentity(t *testing.T) {
	t.Parallel()
	r, grant, folder := enrolled(t)
	boot := func() (*Server, error) {
		keys, err := auth.Load(folder, auth.Relay)
		r.must(err)
		c := testConfig(keys, Plain, netip.MustParseAddrPort("127.0.0.1:0"))
		c.Relay.Addr = grant.Addr
		s, err := Listen(c)
		if err == nil {
			done := make(chan struct{})
			go func() { defer close(done); s.Run(t.Context()) }()
			t.Cleanup(func() { <-done })
		}
		return s, err
	}
	s, err := boot()
	r.must(err)
	right, behind := r.renewer(0), r.renewer(-25*time.Hour)
	r.must(s.renew(t.Context(), right))

	s.renew(t.Context(), behind) // its turn comes once in three minutes
	if err := s.renew(t.Context(), right); err != nil {
		t.Errorf("a coordinator whose date is right no longer renews the relay: %v", err)
	}
	if _, err := boot(); err != nil {
		t.Errorf("the relay no longer starts: %v", err)
	}
}

func TestARelayWhoseIdentityHasExpiredTakesANewOneFromItsFolder(t *testing.T) {
	t.Parallel()
	r, grant, folder := enrolled(t)
	keys, err := auth.Load(folder, auth.Relay)
	r.must(err)
	keys, err = keys.Renew(func(key []byte) (auth.Credentials, error) {
		return r.keys.Certify(grant, key, time.Now().Add(-3*auth.IdentityLife))
	})
	r.must(err)
	c := testConfig(keys, Plain, netip.MustParseAddrPort("127.0.0.1:0"))
	c.Relay.Addr, c.Coordinators = grant.Addr, []string{r.renewer(0)}
	s, err := Listen(c)
	r.must(err)
	done := make(chan struct{})
	go func() { defer close(done); s.Run(t.Context()) }()
	t.Cleanup(func() { <-done })
	r.eventually("it to take the one in its folder", func() bool { return time.Now().Before(s.identity.Load().Expires()) })
}
