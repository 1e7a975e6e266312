package meet

import (
	"crypto/ed25519"
	"slices"
	"strings"
	"testing"
)

func TestACertificateVouchesForAProfileOnlyWithItsName(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	p, err := NewProfile("a/b 李", "nurse", nil, true)
	if err != nil || p.Sends.Allow("camera") {
		t.Fatalf("got %+v, %v", p, err)
	}
	certificate := Certificate{Party: "ann", Profile: p}
	signed := certificate.Sign(key, Wearer{})
	if got, err := ReadCertificate(signed, public, Wearer{}); got != certificate {
		t.Errorf("got %+v, %v", got, err)
	}
	if _, err := ReadCertificate(signed[:certificateFields+ed25519.SignatureSize+len("ann")], public, Wearer{}); err == nil {
		t.Error("took a badge whose rights were cut off")
	}
	if got, err := ReadCertificate(certificate.Nameless().Sign(key, Wearer{}), public, Wearer{}); err != nil || got != (Certificate{}) {
		t.Errorf("a nameless badge says %+v, %v", got, err)
	}
}

func TestAProfileThatCannotBeCarriedIsRefused(t *testing.T) {
	for _, c := range []struct {
		name, role string
		sends      []string
		recorder   bool
	}{
		{name: strings.Repeat("李", 33)}, {name: "a\nb"}, {name: "\xff"}, {role: "a/b"}, {role: strings.Repeat("r", 33)},
		{sends: []string{"a,camera"}}, {sends: []string{""}}, {sends: slices.Repeat([]string{"screen"}, 20)},
		{sends: []string{"microphone"}, recorder: true},
	} {
		if _, err := NewProfile(c.name, c.role, c.sends, c.recorder); err == nil {
			t.Errorf("took %+v", c)
		}
	}
}
