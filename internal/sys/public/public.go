// Package public is what a node shows to browsers, which cannot be told to trust the cluster's own CA.
package public

import (
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/textfile"
)

// rereadEvery picks up a renewed certificate without a restart.
const rereadEvery = time.Minute

// A Certificate names the PEM files of a certificate that browsers trust, and of its key.
// Without one a node speaks plain HTTP, which will do on loopback.
type Certificate struct{ Cert, Key string }

// TLS returns nil if no certificate is named.
func (c Certificate) TLS() (*tls.Config, error) {
	if c.Cert == "" && c.Key == "" {
		return nil, nil
	} else if c.Cert == "" || c.Key == "" {
		return nil, errors.New("a public certificate needs both --web-cert and --web-key")
	}
	pair, err := textfile.KeyPair(c.Cert, c.Key)
	if err != nil {
		return nil, fmt.Errorf("the public certificate: %w", err)
	}
	var mu sync.Mutex
	current, read := &pair, time.Now()
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		mu.Lock()
		defer mu.Unlock()
		if time.Since(read) > rereadEvery {
			read = time.Now()
			if renewed, err := textfile.KeyPair(c.Cert, c.Key); err == nil { // or it is half written
				current = &renewed
			}
		}
		return current, nil
	}}, nil
}
