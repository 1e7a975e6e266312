// Package auth holds a cluster's secrets and all that is proved with them:
// join tokens, operators' tokens, and TLS between parties and nodes.
//
// Generate writes one folder for each role, holding only what that role needs:
//
//	DIR/coordinator   token key, call secret, fleet key, certificate
//	DIR/relay         fleet key, certificate
//	DIR/ca-key.pem    signs certificates; no running node reads it
package auth

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/harborline/harborline/internal/durable"
)

// A Role is what a node's certificate says that it is.
type Role string

// The roles, which are also the names of their folders.
const (
	Coordinator Role = "coordinator"
	Relay       Role = "relay"
)

const (
	// secretSize is 256 bits, the size of the hash that the secrets key.
	secretSize = 32
	ringFile   = "keys.json"
	certFile   = "cert.pem"
	keyFile    = "key.pem"
	caFile     = "ca.pem"
	caKeyFile  = "ca-key.pem"
)

// A Generation is a set of secrets that are made and retired together.
type Generation struct {
	ID uint8 `json:"id"`
	// Fleet authenticates tickets. Relays hold only this.
	Fleet []byte `json:"fleet"`
	// Token signs tokens.
	Token []byte `json:"token,omitempty"`
	// Call is what a call's key and seat are derived from.
	Call []byte `json:"call,omitempty"`
}

// A Ring is the generations that a node accepts, oldest first.
type Ring struct {
	// CurrentID names the one that signs.
	CurrentID   uint8        `json:"current"`
	Generations []Generation `json:"generations"`
}

// Generation finds a generation by its id.
func (r Ring) Generation(id uint8) (Generation, bool) {
	for _, g := range r.Generations {
		if g.ID == id {
			return g, true
		}
	}
	return Generation{}, false
}

// Current returns the generation that signs.
func (r Ring) Current() Generation {
	g, _ := r.Generation(r.CurrentID)
	return g
}

// Keys are one role's secrets. They never change, and are safe for concurrent use.
type Keys struct {
	Ring
	// Pin identifies the cluster.
	Pin  Pin
	cert tls.Certificate
	ca   *x509.CertPool
}

// Generate makes a new cluster's keys in dir. If dir already has some, it
// leaves them alone and returns an error that wraps fs.ErrExist.
func Generate(dir string) error {
	for _, folder := range []Role{Coordinator, Relay, ""} { // dir may itself be a role's folder
		if _, err := os.Stat(filepath.Join(dir, string(folder), ringFile)); err == nil {
			return fmt.Errorf("keys in %s: %w", dir, fs.ErrExist)
		}
	}
	if err := writeCertificates(dir); err != nil {
		return err
	}
	return writeRing(dir, Ring{CurrentID: 1, Generations: []Generation{newGeneration(1)}})
}

// Load reads a role's keys. dir is Generate's folder, or a copy of the role's own.
func Load(dir string, role Role) (*Keys, error) {
	if _, err := os.Stat(filepath.Join(dir, string(role), ringFile)); err == nil {
		dir = filepath.Join(dir, string(role))
	}
	ring, err := readRing(dir, role)
	if err != nil {
		return nil, err
	}
	k := &Keys{Ring: ring}
	if err := k.loadCertificates(dir, role); err != nil {
		return nil, fmt.Errorf("keys in %s: %w", dir, err)
	}
	return k, nil
}

func newGeneration(id uint8) Generation {
	secret := func() []byte {
		b := make([]byte, secretSize)
		rand.Read(b)
		return b
	}
	return Generation{ID: id, Fleet: secret(), Token: secret(), Call: secret()}
}

func readRing(dir string, role Role) (Ring, error) {
	path := filepath.Join(dir, ringFile)
	b, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return Ring{}, fmt.Errorf("no %s keys in %s: make them with `harborline keys new`", role, dir)
	} else if err != nil {
		return Ring{}, err
	}
	var r Ring
	if err := json.Unmarshal(b, &r); err != nil {
		return Ring{}, fmt.Errorf("%s: %w", path, err)
	}
	if _, ok := r.Generation(r.CurrentID); !ok {
		return Ring{}, fmt.Errorf("%s: the current generation, %d, is missing", path, r.CurrentID)
	}
	for _, g := range r.Generations {
		if len(g.Fleet) != secretSize || role == Coordinator && (len(g.Token) != secretSize || len(g.Call) != secretSize) {
			return Ring{}, fmt.Errorf("%s: generation %d lacks a secret that a %s needs", path, g.ID, role)
		}
	}
	return r, nil
}

// writeRing writes the relays' ring first, so that a crash never leaves coordinators signing with a key that relays lack.
func writeRing(dir string, full Ring) error {
	write := func(role Role, r Ring) error {
		b, err := json.MarshalIndent(r, "", "  ")
		if err != nil {
			return err
		}
		return durable.WriteFile(filepath.Join(dir, string(role), ringFile), append(b, '\n'))
	}
	relays := Ring{CurrentID: full.CurrentID}
	for _, g := range full.Generations {
		relays.Generations = append(relays.Generations, Generation{ID: g.ID, Fleet: g.Fleet})
	}
	if err := write(Relay, relays); err != nil {
		return err
	}
	return write(Coordinator, full)
}
