package deploy_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net/http"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
)

// expiredCertificate writes one with its key.
func (h host) expiredCertificate() (path string) {
	private, _ := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"localhost"}, NotBefore: time.Now().Add(-time.Hour), NotAfter: time.Now().Add(-time.Minute)}
	cert, _ := x509.CreateCertificate(rand.Reader, template, template, private.Public(), private)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	return h.write("web.pem", string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}))+string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})))
}

func (h host) awaitMatch(pattern string, ask func() []byte) {
	h.Helper()
	for limit := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		if text := ask(); regexp.MustCompile(pattern).Match(text) {
			return
		} else if time.Now().After(limit) {
			h.Fatalf("nothing matches %s in:\n%s", pattern, text)
		}
	}
}

func metricsAt(addr string) func() []byte {
	return func() (text []byte) {
		if answer, err := http.Get("http://" + addr + "/metrics"); err == nil {
			defer answer.Body.Close()
			text, _ = io.ReadAll(answer.Body)
		}
		return text
	}
}

func TestACertificateThatBrowsersRefuseIsSeenOnEveryKindOfNode(t *testing.T) {
	h := newHost(t)
	keys, cert, api, web := filepath.Join(h.dir, "keys"), h.expiredCertificate(), localtest.SpareAddr(t), localtest.SpareAddr(t)
	h.run(h.binary, "keys", "new", "--keys", keys)
	coordinator, _ := h.startRole("coordinator", "--web", web, "--web-cert", cert, "--web-key", cert,
		"--peers", api, "--listen", api, "--bootstrap", "--data", t.TempDir(), "--distances", "distances.yaml")
	relay, _ := h.startRole("relay", "--web-host", "localhost", "--web-cert", cert, "--web-key", cert,
		"--id", "eu-1", "--region", "eu", "--listen", "127.0.0.1:0", "--web-port", "0", "--url", api, "--path", "portable")

	failingStatus := func() []byte {
		if said, err := exec.Command(h.binary, "status", "--url", api, "--keys", keys).CombinedOutput(); err != nil {
			return said
		}
		return nil
	}
	h.awaitMatch(`relay "eu-1" says: browsers are turned away.* expired`, failingStatus)
	h.awaitMatch(`(?m)^[^"]*browsers are turned away.* expired`, failingStatus)
	h.awaitMatch(`harborline_coordinator_troubles [2-9]`, metricsAt(coordinator))
	h.awaitMatch(`harborline_coordinator_certificate_left_seconds -`, metricsAt(coordinator))
	h.awaitMatch(`harborline_relay_certificate_left_seconds -`, metricsAt(relay))
	h.awaitMatch(`result="certificate_refused",route="handshake"} [1-9]`, func() []byte {
		tls.Dial("tcp", web, &tls.Config{ServerName: "localhost", RootCAs: x509.NewCertPool()})
		return metricsAt(coordinator)()
	})
}
