package auth

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
)

// internal/coordinator/upgrade files that release's own outbox.
func TestATokenOfTheFirstReleaseOnlyFilesItsReport(t *testing.T) {
	secret, now := newSecret(), time.Now()
	k := &Keys{Ring: Ring{FirstSecrets: [][]byte{newSecret(), secret}}}
	sign := func(call string, secret []byte) string {
		claims := firstClaims{Call: call, RegisteredClaims: jwt.RegisteredClaims{Subject: "tech", IssuedAt: jwt.NewNumericDate(now)}}
		return must(jwt.NewWithClaims(jwt.SigningMethodHS256, claims).SignedString(secret))
	}
	if c, err := k.VerifyStub(sign("c1", secret), now); err != nil || c.Call != "c1" || c.Party != "tech" {
		t.Errorf("got %+v, %v", c, err)
	}
	_, joins := k.Verify(sign("c1", secret), now)
	_, forged := k.VerifyStub(sign("c1", newSecret()), now)
	_, operator := k.VerifyStub(sign("", secret), now)
	_, elsewhere := new(Keys).VerifyStub(sign("c1", secret), now)
	for what, err := range map[string]error{"to join": joins, "forged": forged, "an operator's": operator, "without the secret": elsewhere} {
		if err == nil {
			t.Errorf("it is taken: %s", what)
		}
	}
}

func TestKeysOfALaterFormatAreRefusedByName(t *testing.T) {
	dir := t.TempDir()
	text := must(json.Marshal(map[string]any{"format": keysFormat + 1, "secret": 7}))
	if err := os.WriteFile(filepath.Join(dir, ringFile), text, 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := readRing(dir); !strings.Contains(fmt.Sprint(err), fmt.Sprint("format ", keysFormat+1)) {
		t.Error(err)
	}
}
