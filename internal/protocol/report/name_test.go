package report

import (
	"net/url"
	"strings"
	"testing"
)

var signInIDs = []string{
	"tech", "auth0|5f7c8ec7c33c6c004bbafe82", "samlp|clinic|anna+work@example.org", "o'brien@example.ie", "user:42",
	"urn:uuid:f81d4fae-7dec-11d0-a765-00a0c91e6bf6", "https://id.example.org/~anna/../?a=1&b=%2F#me", "q83v/+8=", "/a//", "%41", "a~1-b",
	"001234.5f7c8ec7c33c6c004bbafe825f7c8ec7.0912", "AAAAAAAAAAAAAAAAAAAAAIkzqFVrSaSaFHy782bbtaQ", "anna_example.org#EXT#@clinic.onmicrosoft.com",
	strings.Repeat("|", MaxParty),
}

func TestWhichPartiesAreAccepted(t *testing.T) {
	for _, party := range signInIDs {
		if err := CheckParty("sub", party); err != nil {
			t.Error(err)
		}
	}
	for _, party := range []string{"", "..", "/", "Dr Anna", "José", "a\n", "<b>", `a\b`, "tech~1-0123456789abcdef", strings.Repeat("a", MaxParty+1), strings.Repeat("&", 43)} {
		if CheckParty("sub", party) == nil {
			t.Errorf("%q was accepted", party)
		}
	}
}

func FuzzAPartyComesBackFromItsIDAndURL(f *testing.F) {
	for _, party := range signInIDs {
		f.Add(party)
	}
	f.Fuzz(func(t *testing.T, party string) {
		if CheckParty("sub", party) != nil {
			return
		}
		for _, r := range []Report{{}, {Stay: StayName(7), Issued: 9}, {Stay: StayName(7), Issued: 9, Part: 2}} {
			r.Call, r.Party = "c1", party
			u, err := url.Parse("/" + r.ID())
			if err != nil {
				t.Fatal(err)
			}
			if got := IDIn("c1", strings.TrimPrefix(u.Path, "/c1/")); got != r.ID() {
				t.Errorf("%q came back from a URL as %q", r.ID(), got)
			}
			if _, got := Split(r.ID()); got != party || !Owns("c1", party, 9, r.ID()) || Owns("c1", party[1:], 9, r.ID()) {
				t.Errorf("%q is taken to be %q's", r.ID(), got)
			}
		}
	})
}
