package auth

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

var (
	noon  = time.Unix(1_800_000_000, 0)
	grant = Grant{ID: "eu-1", Region: "eu & more", Addr: netip.MustParseAddrPort("[2001:db8::1]:7500"), Capacity: 10, WebHost: "eu-1.example.org"}
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newKeys(t testing.TB) (dir string, k *Keys) {
	dir = t.TempDir()
	if err := Generate(dir); err != nil {
		t.Fatal(err)
	}
	return dir, must(Load(dir, Coordinator))
}

func TestATokenNamesOnePartyUntilItExpires(t *testing.T) {
	_, k := newKeys(t)
	token, _ := k.JoinToken("c1", "tech", noon, time.Hour)
	c, err := k.Verify(token, noon.Add(59*time.Minute))
	if err != nil || c.Call != "c1" || c.Party != "tech" || c.Scope != backend.Join {
		t.Errorf("got %+v, %v", c, err)
	}
	if _, err := k.Verify(token, noon.Add(time.Hour)); err != ErrExpired {
		t.Errorf("after an hour: %v", err)
	}
	if _, err := k.JoinToken("c1", "../tech", noon, time.Hour); err == nil {
		t.Error("a party's name may hold a path")
	}
	if _, err := k.OperatorToken("", noon, time.Hour); err == nil {
		t.Error("an operator's token may name nobody")
	}
	later := backend.Claims{Call: "c1", RegisteredClaims: jwt.RegisteredClaims{NotBefore: jwt.NewNumericDate(noon.Add(mostSkew + time.Minute))}}
	if _, err := k.Verify(must(k.Sign(later, "tech", noon, time.Hour)), noon); err != ErrEarly {
		t.Errorf("before nbf: %v", err)
	}
}

func TestEachKeySignsOnlyItsOwnKindOfToken(t *testing.T) {
	dir, k := newKeys(t)
	ca := string(must(os.ReadFile(filepath.Join(dir, "backend", pinFile))))
	for file, may := range map[string][3]bool{
		"backend/key.pem":        {true, true, false},
		"operator/key.pem":       {false, true, true},
		"coordinator/key.pem":    {},
		"coordinator/ca-key.pem": {},
	} {
		signer := must(backend.NewSigner(must(os.ReadFile(filepath.Join(dir, file))), ca))
		for i, scope := range []backend.Scope{backend.Join, backend.Calls, backend.Operator} {
			c := backend.Claims{Scope: scope, Call: "c1", RegisteredClaims: jwt.RegisteredClaims{Subject: "anna"}}
			if _, err := k.Verify(must(signer.Sign(c, noon, time.Hour)), noon); (err == nil) != may[i] {
				t.Errorf("%s signing for scope %q: %v", file, scope, err)
			}
		}
	}
	for _, folder := range []string{dir + "/backend", dir + "/operator", must(EnrolIn(dir, grant))} {
		if _, err := Load(folder, Coordinator); err == nil {
			t.Errorf("%s passes for a coordinator's", folder)
		}
	}
}

func TestForgedTokensAreRefused(t *testing.T) {
	dir, k := newKeys(t)
	otherDir, other := newKeys(t)
	foreign, party := must(other.OperatorToken("anna", noon, time.Hour)), must(k.JoinToken("c1", "tech", noon, time.Hour))
	parts, claims := strings.Split(party, "."), jwt.MapClaims{"scope": "operator", "sub": "anna", "ca": k.Pin, "iat": 1, "exp": 4e9}
	elsewhere := must(backend.NewSigner(must(os.ReadFile(dir+"/backend/key.pem")), string(must(os.ReadFile(otherDir+"/backend/ca.txt")))))
	for name, token := range map[string]string{
		"another cluster's":          foreign,
		"meant for another cluster":  must(elsewhere.CallsToken("anna", time.Hour)),
		"swapped claims":             parts[0] + "." + strings.Split(foreign, ".")[1] + "." + parts[2],
		"unsigned":                   must(jwt.NewWithClaims(jwt.SigningMethodNone, claims).SignedString(jwt.UnsafeAllowNoneSignatureType)),
		"the public key as a secret": must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(must(os.ReadFile(dir + "/coordinator/operators.pem")))),
	} {
		if _, err := k.Verify(token, noon); err != ErrForged && !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestABackendsKeyIsWithdrawnWithoutARestart(t *testing.T) {
	dir, k := newKeys(t)
	token, file := must(k.JoinToken("c1", "tech", noon, time.Hour)), filepath.Join(dir, "coordinator", backendsFile)
	trusted := must(os.ReadFile(file))
	for i, step := range []struct {
		content []byte
		good    bool
	}{{nil, true}, {trusted[:40], true}, {trusted[:40], true}, {trusted, true}, {nil, true}, {nil, false}} {
		os.WriteFile(file, step.content, 0o600)
		k.Reload()
		if _, err := k.Verify(token, noon); (err == nil) != step.good {
			t.Errorf("step %d: %v", i, err)
		}
	}
}

func TestRotationNeverRefusesATicketFromTheStepBefore(t *testing.T) {
	dir, first := newKeys(t)
	step := func(edit func(string) (Ring, error)) *Keys {
		must(edit(dir))
		return must(Load(dir, Coordinator))
	}
	accepts := func(renewer, issuer *Keys) bool {
		return slices.Contains(must(renewer.Enrol(grant, noon)).Tickets, ticket.NewFleetKey(issuer.Current().Fleet).For(grant.ID))
	}
	steps := []*Keys{first, step(Stage), step(Promote), step(Retire)}
	for i := 1; i < len(steps); i++ {
		if !accepts(steps[i], steps[i-1]) || !accepts(steps[i-1], steps[i]) {
			t.Errorf("nodes before and after step %d disagree", i)
		}
	}
	if accepts(steps[3], first) {
		t.Error("a retired key still signs")
	}
}

func TestNewKeysNeverReplaceOldOnes(t *testing.T) {
	dir, _ := newKeys(t)
	for _, dir := range []string{dir, dir + "/coordinator", dir + "/backend", must(EnrolIn(dir, grant))} {
		if err := Generate(dir); !errors.Is(err, fs.ErrExist) {
			t.Errorf("in %s: %v", dir, err)
		}
	}
	// The coordinators' folder may have been moved to their machines.
	if err := errors.Join(os.RemoveAll(dir+"/coordinator"), Generate(dir)); !errors.Is(err, fs.ErrExist) {
		t.Errorf("with only the others' folders left: %v", err)
	}
}

func TestARelaysIdentityEndsWithItsDayOrItsRevocation(t *testing.T) {
	dir, k := newKeys(t)
	relay := must(Load(must(EnrolIn(dir, grant)), Relay))
	state, err := handshake(t, k.ServerTLS(), relay.ClientTLS(Coordinator))
	if got, peerErr := k.PeerRelay(state, time.Now()); got != grant || errors.Join(err, peerErr) != nil {
		t.Fatalf("got %+v, %v, %v", got, err, peerErr)
	}
	if _, err := k.PeerRelay(state, time.Now().Add(IdentityLife+time.Minute)); err == nil {
		t.Error("an open connection outlasts its certificate")
	}
	if _, err := relay.Enrol(grant, noon); err == nil {
		t.Error("a relay can enrol another")
	}
	Revoke(dir, grant.ID)
	k.Reload()
	k.Reload()
	if _, err := k.PeerRelay(state, time.Now()); err == nil {
		t.Error("an open connection outlasts its revocation")
	}
	if _, err := EnrolIn(dir, grant); err == nil {
		t.Error("a revoked id, whose ticket keys a thief may hold, was given out again")
	}
}

func TestTLSProvesTheClusterAndTheRole(t *testing.T) {
	_, k := newKeys(t)
	_, other := newKeys(t)
	relay := must(k.Enrol(grant, time.Now()))
	impostor := other.ClientTLS(Coordinator)
	impostor.VerifyConnection = nil
	for name, c := range map[string]struct {
		server *Keys
		client *tls.Config
		ok     bool
		role   Role
	}{
		"a party":                  {k, k.Pin.ClientTLS(Coordinator), true, ""},
		"a relay":                  {k, relay.ClientTLS(Coordinator), true, Relay},
		"a coordinator":            {k, k.ClientTLS(Coordinator), true, Coordinator},
		"a relay as a coordinator": {relay, k.Pin.ClientTLS(Coordinator), false, ""},
		"another cluster's server": {other, k.Pin.ClientTLS(Coordinator), false, ""},
		"another cluster's node":   {k, impostor, false, ""},
	} {
		if state, err := handshake(t, c.server.ServerTLS(), c.client); (err == nil) != c.ok || PeerRole(state) != c.role {
			t.Errorf("%s: role %q, %v", name, PeerRole(state), err)
		}
	}
}

func handshake(t *testing.T, server, client *tls.Config) (*tls.ConnectionState, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := tls.Dial("tcp", listener.Addr().String(), client); err == nil {
			conn.Read(make([]byte, 1))
			conn.Close()
		}
	}()
	raw, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	conn := tls.Server(raw, server)
	defer conn.Close()
	err = conn.Handshake()
	return new(conn.ConnectionState()), err
}

func FuzzToken(f *testing.F) {
	_, k := newKeys(f)
	token, _ := k.JoinToken("c1", "tech", noon, time.Hour)
	f.Add(token)
	f.Add("..")
	f.Fuzz(func(t *testing.T, s string) {
		Peek(s)
		if c, err := k.Verify(s, noon); err == nil && (c.Call != "c1" || c.Party != "tech" || c.Scope != backend.Join) {
			t.Errorf("accepted %+v", c)
		}
	})
}
