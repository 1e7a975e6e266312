package public

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const day = 24 * time.Hour

// issue writes a certificate for c0.test that begins now.
func (c Certificate) issue(t *testing.T, life time.Duration) {
	public, private, _ := ed25519.GenerateKey(nil)
	template := &x509.Certificate{DNSNames: []string{"c0.test"}, NotBefore: time.Now(), NotAfter: time.Now().Add(life)}
	cert, _ := x509.CreateCertificate(rand.Reader, template, template, public, private)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	for path, block := range map[string]*pem.Block{c.Cert: {Type: "CERTIFICATE", Bytes: cert}, c.Key: {Type: "PRIVATE KEY", Bytes: key}} {
		if err := os.WriteFile(path, pem.EncodeToMemory(block), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestEachWayThatARenewalFailsIsATroubleUntilItIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		files := Certificate{filepath.Join(dir, "cert.pem"), filepath.Join(dir, "key.pem")}
		files.issue(t, 90*day)
		s, err := files.Open()
		if err != nil {
			t.Fatal(err)
		}
		after := func(wait time.Duration, want string) {
			t.Helper()
			time.Sleep(wait)
			if got := s.Trouble("c0.test"); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("it says %q, want %q", got, want)
			}
		}
		after(61*day, "")
		after(16*day, "has not been renewed")
		if after(14*day, "expired at"); s.SecondsLeft() > 0 {
			t.Error("it has time left")
		}
		files.issue(t, 6*day)
		after(rereadEvery, "")
		if !strings.Contains(s.Trouble("c1.test"), "not for c1.test") {
			t.Error("another name's is taken")
		}
		os.Remove(files.Key)
		after(rereadEvery, "") // it may be half written
		after(rereadEvery, "cannot be renewed")
		if served, _ := s.TLS().GetCertificate(nil); served == nil {
			t.Error("the one in use was given up")
		}
		files.issue(t, 6*day)
		after(rereadEvery, "")
	})
}
