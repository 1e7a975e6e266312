package auth

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/textfile"
)

// A waiting report is sent only to a CA that some token has named. So that a device with no new token can still file,
// new keys may keep the old ones' certificate, and show it to a client that asks. Nothing else of them is kept, and nothing is trusted.
const formerDir = "former"

// Protocol is offered in a TLS handshake, and never chosen. It asks for this CA's certificate.
func (p Pin) Protocol() string {
	sum := sha256.Sum256(p)
	return fmt.Sprintf("ca-%x", sum[:4])
}

// Inherit gives the coordinators' keys in dir the certificate of those that they replace, and any that those had inherited.
func Inherit(dir, old string) error {
	k, err := Load(dir, Coordinator)
	if err != nil {
		return err
	}
	was, err := Load(old, Coordinator)
	if err != nil {
		return err
	} else if bytes.Equal(was.Pin, k.Pin) {
		return fmt.Errorf("%s and %s have the same CA: name the keys that were replaced", old, dir)
	}
	was.former[was.Pin.Protocol()] = was.cert
	for name, cert := range was.former {
		key, err := x509.MarshalPKCS8PrivateKey(cert.PrivateKey)
		if err == nil {
			err = durable.WriteFile(filepath.Join(k.dir, formerDir, name+".pem"), slices.Concat(asPEM("CERTIFICATE", cert.Certificate[0]), asPEM("PRIVATE KEY", key)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Former names the pins that these keys have inherited, each by its Protocol.
func (k *Keys) Former() []string { return slices.Sorted(maps.Keys(k.former)) }

func (k *Keys) loadFormer() error {
	k.former = map[string]tls.Certificate{}
	files, err := os.ReadDir(filepath.Join(k.dir, formerDir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, f := range files {
		if name, ok := strings.CutSuffix(f.Name(), ".pem"); ok && err == nil {
			path := filepath.Join(k.dir, formerDir, f.Name())
			k.former[name], err = textfile.KeyPair(path, path)
		}
	}
	return err
}

// formerCertificate returns nil for a client that is to get the present one.
func (k *Keys) formerCertificate(h *tls.ClientHelloInfo) (*tls.Certificate, error) {
	for _, name := range h.SupportedProtos {
		if cert, ok := k.former[name]; ok {
			return &cert, nil
		}
	}
	return nil, nil
}
