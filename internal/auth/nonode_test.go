package auth

import (
	"crypto/elliptic"
	"crypto/x509"
	"errors"
	"strings"
	"testing"
)

func TestAPublicCertificateIsNotCalledAnotherClusters(t *testing.T) {
	curve := elliptic.P256().Params()
	pin := Pin(append(append([]byte{4}, curve.Gx.Bytes()...), curve.Gy.Bytes()...))
	for name, want := range map[string]string{"c0.example.com": "port for browsers", Coordinator.serverName(): "another cluster"} {
		err := pin.verify(&x509.Certificate{DNSNames: []string{name}}, Coordinator)
		if !errors.Is(err, ErrForeign) || !strings.Contains(err.Error(), want) {
			t.Errorf("a certificate for %s gives %v", name, err)
		}
	}
}
