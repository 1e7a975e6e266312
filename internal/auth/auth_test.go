package auth

import (
	"crypto/tls"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

var noon = time.Unix(1_800_000_000, 0)

func newKeys(t testing.TB) (dir string, k *Keys) {
	dir = t.TempDir()
	if err := Generate(dir); err != nil {
		t.Fatal(err)
	}
	return dir, load(t, dir, Coordinator)
}

func load(t testing.TB, dir string, role Role) *Keys {
	k, err := Load(dir, role)
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func TestATokenNamesOnePartyUntilItExpires(t *testing.T) {
	_, k := newKeys(t)
	token, _ := k.JoinToken("c1", "tech", 2, noon, time.Hour)
	c, err := k.Verify(token, noon.Add(59*time.Minute))
	if err != nil || c.Call != "c1" || c.Party != "tech" || c.Slot != 2 || c.Operator {
		t.Errorf("got %+v, %v", c, err)
	}
	if _, err := k.Verify(token, noon.Add(time.Hour)); err != ErrExpired {
		t.Errorf("after an hour: %v", err)
	}
	if _, err := k.JoinToken("c1", "../tech", 0, noon, time.Hour); err == nil {
		t.Error("a party's name may hold a path")
	}
	if _, err := k.JoinToken("c1", "tech", 4, noon, time.Hour); err == nil {
		t.Error("a call may have a fifth slot")
	}
}

func TestOnlyCoordinatorsCanMakeTokens(t *testing.T) {
	dir, k := newKeys(t)
	_, other := newKeys(t)
	relay := load(t, dir, Relay)
	if g := relay.Current(); g.Token != nil || g.Call != nil {
		t.Error("a relay holds the coordinators' secrets")
	}
	if _, err := Load(dir+"/relay", Coordinator); err == nil {
		t.Error("a relay's folder passes for a coordinator's")
	}

	foreign, _ := other.OperatorToken(noon, time.Hour)
	party, _ := k.JoinToken("c1", "tech", 0, noon, time.Hour)
	parts, claims := strings.Split(party, "."), jwt.MapClaims{"operator": true, "ca": k.Pin, "iat": 1, "exp": 4e9}
	signed := func(method jwt.SigningMethod, kid string, key any) string {
		token := jwt.NewWithClaims(method, claims)
		token.Header["kid"] = kid
		s, _ := token.SignedString(key)
		return s
	}
	for name, token := range map[string]string{
		"another cluster's": foreign,
		"swapped claims":    parts[0] + "." + strings.Split(foreign, ".")[1] + "." + parts[2],
		"unsigned":          signed(jwt.SigningMethodNone, "1", jwt.UnsafeAllowNoneSignatureType),
		"the fleet key's":   signed(jwt.SigningMethodHS256, "1", relay.Current().Fleet),
		"an empty key's":    signed(jwt.SigningMethodHS256, "9", []byte{}),
	} {
		if _, err := k.Verify(token, noon); err != ErrForged && err != ErrMalformed {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestRotationNeverRefusesATokenFromTheStepBefore(t *testing.T) {
	dir, first := newKeys(t)
	step := func(edit func(string) (Ring, error)) *Keys {
		if _, err := edit(dir); err != nil {
			t.Fatal(err)
		}
		return load(t, dir, Coordinator)
	}
	accepts := func(checker, signer *Keys) bool {
		token, _ := signer.OperatorToken(noon, time.Hour)
		_, err := checker.Verify(token, noon)
		return err == nil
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
	if err := Generate(dir); !errors.Is(err, fs.ErrExist) {
		t.Errorf("making keys over old ones: %v", err)
	}
}

func TestNewKeysNeverReplaceARelaysOwn(t *testing.T) {
	dir, _ := newKeys(t)
	if err := os.RemoveAll(filepath.Join(dir, "coordinator")); err != nil {
		t.Fatal(err)
	}
	for _, dir := range []string{dir, filepath.Join(dir, "relay")} {
		if err := Generate(dir); !errors.Is(err, fs.ErrExist) {
			t.Errorf("in %s: %v", dir, err)
		}
	}
}

func TestTLSProvesTheClusterAndTheRole(t *testing.T) {
	dir, k := newKeys(t)
	_, other := newKeys(t)
	relay := load(t, dir, Relay)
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
		if role, err := handshake(t, c.server.ServerTLS(), c.client); (err == nil) != c.ok || role != c.role {
			t.Errorf("%s: role %q, %v", name, role, err)
		}
	}
}

func handshake(t *testing.T, server, client *tls.Config) (Role, error) {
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
	return PeerRole(new(conn.ConnectionState())), err
}

func FuzzToken(f *testing.F) {
	_, k := newKeys(f)
	token, _ := k.JoinToken("c1", "tech", 1, noon, time.Hour)
	f.Add(token)
	f.Add("..")
	f.Fuzz(func(t *testing.T, s string) {
		Peek(s)
		if c, err := k.Verify(s, noon); err == nil && (c.Call != "c1" || c.Party != "tech" || c.Slot != 1 || c.Operator) {
			t.Errorf("accepted %+v", c)
		}
	})
}
