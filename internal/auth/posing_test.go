package auth

import (
	"crypto/x509"
	"testing"
	"time"
)

// A backend checks a coordinator as any HTTP client does: by ca.pem, and by one of the names in docs/backend.md and docs/openapi.yaml.
func TestARelayCannotPoseAsACoordinatorToABackend(t *testing.T) {
	_, coordinator := newKeys(t)
	relay := must(coordinator.Enrol(grant, time.Now()))
	ca := x509.NewCertPool()
	ca.AddCert(coordinator.ca)
	for _, name := range []string{"coordinator.harborline", "localhost", "127.0.0.1"} {
		if _, err := coordinator.cert.Leaf.Verify(x509.VerifyOptions{Roots: ca, DNSName: name}); err != nil {
			t.Errorf("a coordinator does not pass for %s: %v", name, err)
		}
		if _, err := relay.cert.Leaf.Verify(x509.VerifyOptions{Roots: ca, DNSName: name}); err == nil {
			t.Errorf("a relay passes for %s", name)
		}
	}
}
