// Package public is what a node shows to browsers, which cannot be told to trust the cluster's own CA.
package public

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/sys/textfile"
)

const (
	// rereadEvery picks up a renewed certificate without a restart.
	rereadEvery = 10 * time.Second
	// ACME clients renew with a third of a certificate's life left. With a sixth, or mostNotice, that has long been failing.
	noticeShare, mostNotice = 6, 14 * 24 * time.Hour
)

// A Certificate names the PEM files of a certificate that browsers trust, and of its key.
// Without one a node speaks plain HTTP, which will do on loopback.
type Certificate struct{ Cert, Key string }

// A Served is a certificate in use, which follows its files. A nil one is none. It is safe for concurrent use.
type Served struct {
	files Certificate

	mu      sync.Mutex
	current *tls.Certificate // nil until the files could be read
	read    time.Time
	// unread is why the last reading failed. It is stuck if the one before did too, and so was not just of files half written.
	unread error
	stuck  bool
}

// Open returns nil if no certificate is named. Files that this user may not read are a Trouble and no error:
// a renewal can leave them so, and the node's next restart must not take it from its other callers too.
func (c Certificate) Open() (*Served, error) {
	if c.Cert == "" && c.Key == "" {
		return nil, nil
	} else if c.Cert == "" || c.Key == "" {
		return nil, errors.New("a public certificate needs both --web-cert and --web-key")
	}
	s := &Served{files: c}
	if s.reread(); s.unread != nil && !errors.Is(s.unread, fs.ErrPermission) {
		return nil, fmt.Errorf("the public certificate: %w", s.unread)
	}
	s.stuck = s.unread != nil
	return s, nil
}

// reread needs the lock.
func (s *Served) reread() {
	if time.Since(s.read) < rereadEvery {
		return
	}
	pair, err := textfile.KeyPair(s.files.Cert, s.files.Key)
	if s.read, s.unread, s.stuck = time.Now(), err, err != nil && s.unread != nil; err == nil {
		s.current = &pair
	}
}

func (s *Served) get() (_ *tls.Certificate, stuck error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.reread(); s.stuck {
		stuck = s.unread
	}
	return s.current, stuck
}

// TLS returns nil for no certificate.
func (s *Served) TLS() *tls.Config {
	if s == nil {
		return nil
	}
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		current, stuck := s.get()
		if current == nil {
			return nil, stuck
		}
		return current, nil
	}}
}

// SecondsLeft is how long browsers will go on taking it. With no certificate, that is for ever.
func (s *Served) SecondsLeft() float64 {
	if s == nil {
		return math.Inf(1)
	} else if current, _ := s.get(); current != nil {
		return time.Until(current.Leaf.NotAfter).Seconds()
	}
	return 0
}

// Trouble says why browsers refuse the certificate or soon will, if so. Host is the name that they dial, if that is known.
// The words stay the same for as long as the trouble does.
func (s *Served) Trouble(host string) string {
	if s == nil {
		return ""
	}
	current, stuck := s.get()
	if current == nil {
		return fmt.Sprintf("browsers are turned away, since the public certificate cannot be read: %v", stuck)
	}
	leaf := current.Leaf
	end, left := leaf.NotAfter.UTC().Format(time.RFC3339), time.Until(leaf.NotAfter)
	switch {
	case stuck != nil:
		return fmt.Sprintf("the public certificate cannot be renewed, and browsers refuse the one in use from %s: %v", end, stuck)
	case left < 0:
		return fmt.Sprintf("browsers are turned away, since the public certificate %s expired at %s", s.files.Cert, end)
	case time.Until(leaf.NotBefore) > time.Minute:
		return fmt.Sprintf("the public certificate %s is not valid until %s: check this machine's date", s.files.Cert, leaf.NotBefore.UTC().Format(time.RFC3339))
	case host != "" && leaf.VerifyHostname(host) != nil:
		return fmt.Sprintf("browsers are turned away, since the public certificate %s is not for %s", s.files.Cert, host)
	case left < min(leaf.NotAfter.Sub(leaf.NotBefore)/noticeShare, mostNotice):
		return fmt.Sprintf("the public certificate %s expires at %s, and has not been renewed", s.files.Cert, end)
	}
	return ""
}
