package auth

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"strings"
	"testing"
)

// A file that is an error changes nothing, whereas one that counts as read without the key would end its calls.
func TestADamagedKeyIsNotTakenOut(t *testing.T) {
	der, err := x509.MarshalPKIXPublicKey(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)).Public())
	if err != nil {
		t.Fatal(err)
	}
	whole := string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}))
	for name, text := range map[string]string{
		"a lost dash":         whole[1:],
		"long dashes":         strings.ReplaceAll(whole, "-----", "—–"),
		"UTF-16 with no mark": strings.Join(strings.Split(whole, ""), "\x00") + "\x00",
	} {
		if _, err := new(trustFile).publicKeys(text); err == nil || !strings.Contains(err.Error(), "line 1") {
			t.Errorf("%s: %v, want an error at line 1", name, err)
		}
	}
	if keys, err := new(trustFile).publicKeys("# " + whole); err != nil || keys != nil {
		t.Errorf("with its first line commented out: %d keys and %v, want it taken out", len(keys), err)
	}
}
