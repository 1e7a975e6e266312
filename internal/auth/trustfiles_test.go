package auth

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"golang.org/x/text/encoding/unicode"

	"github.com/harborline/harborline/backend"
)

const byteOrderMark = "\ufeff"

func utf16(text string) string {
	return must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text))
}

// saved returns the keys of a coordinator that starts with one of its files replaced.
func saved(t *testing.T, name, text string) (*Keys, error) {
	dir, _ := newKeys(t)
	if err := os.WriteFile(filepath.Join(dir, "coordinator", name), []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return Load(dir, Coordinator)
}

func TestAnEditedListOfKeysCountsAsMeantOrSaysWhy(t *testing.T) {
	a, b := string(asPEM("PUBLIC KEY", publicDER(newKey()))), string(asPEM("PUBLIC KEY", publicDER(newKey())))
	both := must(saved(t, backendsFile, a+b)).Backends()
	eachLine := func(prefix, text string) string { return prefix + strings.ReplaceAll(text, "\n", "\n"+prefix) }
	for name, c := range map[string]struct {
		text          string
		keys          int
		slip, refusal string
	}{
		"byte-order mark":       {text: byteOrderMark + a + b, keys: 2},
		"UTF-16":                {text: utf16(a + b), keys: 2},
		"CRLF":                  {text: strings.ReplaceAll(a+b, "\n", "\r\n"), keys: 2},
		"CR":                    {text: strings.ReplaceAll(a+b, "\n", "\r"), keys: 2},
		"indented":              {text: eachLine("  ", a) + b, keys: 2},
		"on one line":           {text: strings.ReplaceAll(a+b, "\n", " "), keys: 2},
		"appended, no newline":  {text: strings.TrimSpace(a) + b, keys: 2},
		"commented out":         {text: a + eachLine("#", b), keys: 1},
		"deleted, with a note":  {text: a + "# the second was stolen\n", keys: 1},
		"a note with no #":      {text: a + "the second was stolen\n", keys: 1, slip: "line 5"},
		"only BEGIN commented":  {text: a + "# " + b, keys: 1, slip: "line 6"},
		"in a block comment":    {text: a + "/*\n" + b + "*/\n", keys: 2, slip: "line 5"},
		"commented out with //": {text: a + eachLine("// ", b), refusal: "line 5"},
		"renamed":               {text: a + strings.ReplaceAll(b, "PUBLIC", "REVOKED PUBLIC"), keys: 2, slip: "line 5"},
		"cut short":             {text: a + b[:60], refusal: "line 5"},
		"no END between":        {text: a[:strings.Index(a, "-----END")] + b, refusal: "line 1"},
		"a private key":         {text: a + string(asPEM("PRIVATE KEY", privateDER(newKey()))), refusal: "not a public key"},
	} {
		k, err := saved(t, backendsFile, c.text)
		if c.refusal != "" || err != nil {
			if c.refusal == "" || err == nil || !strings.Contains(err.Error(), c.refusal) {
				t.Errorf("%s: got %v, want %q", name, err, c.refusal)
			}
			continue
		}
		if !slices.Equal(k.Backends(), both[:c.keys]) {
			t.Errorf("%s: trusts %v, want %v", name, k.Backends(), both[:c.keys])
		}
		if slips := strings.Join(k.Slips(), ""); (slips == "") != (c.slip == "") || !strings.Contains(slips, c.slip) {
			t.Errorf("%s: the slips are %q, want %q", name, slips, c.slip)
		}
	}
}

func TestAnEditedListOfRelaysCountsAsMeantOrSaysWhy(t *testing.T) {
	want := []string{"r0", "r1"}
	for _, text := range []string{"r0\nr1", byteOrderMark + "r0\nr1\n", utf16("r0\r\nr1\r\n"), "# stolen\n\n r0  # in May\n\"r1\"\n# r2\n"} {
		if k := must(saved(t, revokedFile, text)); !slices.Equal(k.Revoked(), want) || k.Slips() != nil {
			t.Errorf("%q revokes %q, with slips %q", text, k.Revoked(), k.Slips())
		}
	}
	for _, text := range []string{"r0 stolen", "r0, r1", "r0#stolen", "- r0", "r0;", "r\x000\x00"} {
		if k := must(saved(t, revokedFile, text)); k.Slips() == nil {
			t.Errorf("%q revokes %q, and nobody is told", text, k.Revoked())
		}
	}
}

func TestRevokingKeepsNotesAndTakesAnyID(t *testing.T) {
	dir := filepath.Dir(must(saved(t, revokedFile, utf16("r0 # stolen"))).dir)
	if err := errors.Join(Revoke(dir, "r1"), Revoke(dir, "rack #2")); err != nil {
		t.Fatal(err)
	}
	k := must(Load(dir, Coordinator))
	if !slices.Equal(k.Revoked(), []string{"r0", "r1", "rack #2"}) || k.Slips() != nil || !strings.Contains(k.trust.Load().text[2], "# stolen") {
		t.Errorf("the file is %q, with slips %q", k.trust.Load().text[2], k.Slips())
	}
}

func TestABackendsFolderOpensAsWindowsSavesIt(t *testing.T) {
	dir, _ := newKeys(t)
	for _, file := range []string{"backend/" + keyFile, "backend/" + pinFile, "coordinator/" + webhookFile, "coordinator/" + certFile} {
		path := filepath.Join(dir, file)
		if err := os.WriteFile(path, []byte(utf16(strings.ReplaceAll(string(must(os.ReadFile(path)))+"\n", "\n", "\r\n"))), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	token := must(must(Load(filepath.Join(dir, "backend"), Backend)).JoinToken("c1", "tech", noon, time.Hour))
	k := must(Load(dir, Coordinator))
	if _, err := k.Verify(token, noon); err != nil || !strings.HasPrefix(k.WebhookSecret, "whsec_") {
		t.Errorf("got %v, and a secret of %q", err, k.WebhookSecret)
	}
}

func TestATokenForAnotherAudienceOnlyFilesItsReport(t *testing.T) {
	_, k := newKeys(t)
	for audience, joins := range map[string]bool{"billing": false, "billing harborline": true, "": true} {
		c := backend.Claims{Call: "c1", RegisteredClaims: jwt.RegisteredClaims{Audience: strings.Fields(audience)}}
		token := must(k.Sign(c, "tech", noon, time.Hour))
		if _, err := k.Verify(token, noon); (err == nil) != joins {
			t.Errorf("with an aud of %q, a join got %v", audience, err)
		}
		if _, err := k.VerifyStub(token, noon); err != nil {
			t.Errorf("with an aud of %q, a report got %v", audience, err)
		}
	}
}

func TestASignersClockMayBeAheadForNotBeforeToo(t *testing.T) {
	_, k := newKeys(t)
	for ahead, want := range map[time.Duration]error{2 * time.Second: nil, mostSkew + time.Second: ErrEarly} {
		c := backend.Claims{Call: "c1", RegisteredClaims: jwt.RegisteredClaims{NotBefore: jwt.NewNumericDate(noon.Add(ahead))}}
		if _, err := k.Verify(must(k.Sign(c, "tech", noon, time.Hour)), noon); err != want {
			t.Errorf("%v ahead: got %v, want %v", ahead, err, want)
		}
	}
}
