package telephone

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/ops/local"
	"github.com/harborline/harborline/internal/ops/local/localtest"
)

// offline has keys and an API, and neither a cluster nor a trunk.
func offline(t *testing.T) site {
	dir := filepath.Join(t.TempDir(), "keys")
	must(t, auth.Generate(dir))
	keys, err := auth.Load(dir, auth.Coordinator)
	must(t, err)
	g := &Gateway{config: Config{Key: backendKey, Accept: []netip.Prefix{netip.PrefixFrom(loopback, 32)}}, legs: newLegs(), ctx: t.Context()}
	return site{localtest.Cluster{Cluster: &local.Cluster{Keys: keys}}, g, t}
}

func TestABadRequestIsToldWhy(t *testing.T) {
	s := offline(t)
	token := s.phoneToken("c1")
	s.ask("PUT", "taken", Request{Token: token})
	old, err := s.Keys.Sign(backend.Claims{Call: "c1", Telephone: true}, "patient", time.Now().Add(-2*time.Hour), time.Hour)
	must(t, err)
	for _, c := range []struct {
		key, request string
		body         any
		status       int
		says         string
	}{
		{"", "PUT a", Request{Token: token, To: "100"}, 401, "key"},
		{token, "PUT a", Request{Token: token, To: "100"}, 401, "key"},
		{token, "GET taken", "", 401, "key"},
		{backendKey, "PUT a", Request{Token: s.token(backend.Claims{Call: "c1"}, "patient", time.Hour), To: "100"}, 400, "sealed end to end"},
		{backendKey, "PUT a", Request{Token: old, To: "100"}, 400, "expired"},
		{backendKey, "PUT a", Request{Token: "x", To: "100"}, 400, "token"},
		{backendKey, "PUT a", Request{Token: token, To: "100@elsewhere.invalid"}, 400, "digits"},
		{backendKey, "PUT a", Request{Token: token, To: "100\r\nVia: x"}, 400, "digits"},
		{backendKey, "PUT a", Request{Token: token, To: "100", Keys: "1x1"}, 400, "keys are"},
		{backendKey, "PUT a", Request{Token: token, PINSeconds: 86400}, 400, "at most 3600"},
		{backendKey, "PUT a", `{"token": "` + token + `", "number": "100"}`, 400, `"number"`},
		{backendKey, "PUT a", strings.Repeat(" ", 1<<20), 400, "too large"},
		{backendKey, "PUT a%20b", Request{Token: token}, 400, "id"},
		{backendKey, "PUT taken", Request{Token: token, PINSeconds: 5}, 409, "another body"},
		{backendKey, "PUT a", Request{Token: token, To: "100"}, 503, "every line"},
		{backendKey, "GET a", "", 404, "no such leg"},
		{backendKey, "POST taken/keys", `{"keys": "1"}`, 409, "not talking"},
	} {
		method, path, _ := strings.Cut(c.request, " ")
		if status, _, why := s.askAs(c.key, method, path, c.body); status != c.status || !strings.Contains(why, c.says) {
			t.Errorf("%s with %.200v gets %d: %s", c.request, c.body, status, why)
		}
	}
}

func TestAPINEndsOnTimeWithItsTokenOrWhenItIsWithdrawn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := offline(t)
		short := s.token(backend.Claims{Call: "c1", Telephone: true}, "patient", time.Minute)
		pins := map[string]string{}
		for id, asked := range map[string]Request{"timed": {Token: s.phoneToken("c1"), PINSeconds: 60}, "token": {Token: short}, "deleted": {Token: s.phoneToken("c1")}, "kept": {Token: s.phoneToken("c1")}} {
			if pins[id] = s.ask("PUT", id, asked).PIN; len(pins[id]) != pinDigits || s.ask("PUT", id, asked).PIN != pins[id] {
				t.Errorf("%s has the PIN %q, or another when it is asked for again", id, pins[id])
			}
		}
		s.ask("DELETE", "deleted", "")
		time.Sleep(time.Minute)
		for id, pin := range pins {
			if _, err := s.legs.claim(id, pin); (err == nil) != (id == "kept") {
				t.Errorf("%s: %v", id, err)
			}
		}
		time.Sleep(2 * keptFor)
		if status, _, _ := s.askAs(backendKey, "GET", "timed", ""); status != 404 {
			t.Errorf("an old leg gets %d", status)
		}
	})
}

func TestGuessesAreLimitedForEachCallerAndForAll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := offline(t)
		pin := s.ask("PUT", "leg", Request{Token: s.phoneToken("c1")}).PIN
		guesses := func(caller func(int) string) (n int) {
			for i := range 1000 {
				if _, err := s.legs.claim(caller(i), "0"); errors.Is(err, errWrongPIN) {
					n++
				}
			}
			return n
		}
		one, many := guesses(func(int) string { return "eve" }), guesses(func(i int) string { return fmt.Sprint(i) })
		if one != callerBurst || one+many != guessBurst {
			t.Errorf("one caller had %d guesses, and a thousand %d", one, many)
		}
		if _, err := s.legs.claim("patient", pin); !errors.Is(err, errGuessing) {
			t.Errorf("with no guess left, the right PIN gets %v", err)
		}
		time.Sleep(guessEvery)
		if _, err := s.legs.claim("patient", pin); err != nil {
			t.Errorf("a moment later it gets %v", err)
		}
	})
}
