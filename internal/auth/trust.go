package auth

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
)

// Whom a coordinator trusts is in plain files, which an operator may change while it runs.
const (
	backendsFile  = "backends.pem"
	operatorsFile = "operators.pem"
	revokedFile   = "revoked.txt"
	// retiredFile has those of the backends' keys that open nothing new. It need not exist.
	retiredFile = "retired.pem"
)

type trust struct {
	backends, operators, retired []publicKey
	revoked                      []string
	// text is the files as they were read.
	text [4]string
}

type publicKey struct {
	key         any
	fingerprint string
}

// signer returns the fingerprint of the key that made a signature, or "" if none that may sign this scope did.
func (t *trust) signer(scope backend.Scope, method jwt.SigningMethod, signed string, signature []byte) string {
	if t == nil {
		return ""
	}
	keys := t.backends
	if scope == backend.Operator {
		keys = t.operators
	} else if scope == backend.Calls {
		keys = slices.Concat(t.backends, t.operators)
	}
	for _, k := range keys {
		if method.Verify(signed, signature, k.key) == nil {
			return k.fingerprint
		}
	}
	return ""
}

func readTrust(dir string) (t *trust, err error) {
	t = new(trust)
	for i, name := range []string{backendsFile, operatorsFile, revokedFile, retiredFile} {
		b, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil && !(name == retiredFile && errors.Is(err, fs.ErrNotExist)) {
			return nil, err
		}
		t.text[i] = string(b)
	}
	if t.backends, err = parsePublicKeys(backendsFile, t.text[0]); err != nil {
		return nil, err
	}
	if t.operators, err = parsePublicKeys(operatorsFile, t.text[1]); err != nil {
		return nil, err
	}
	if t.retired, err = parsePublicKeys(retiredFile, t.text[3]); err != nil {
		return nil, err
	}
	for id := range strings.Lines(t.text[2]) {
		t.revoked = append(t.revoked, strings.TrimSpace(id))
	}
	return t, nil
}

func parsePublicKeys(file, text string) (keys []publicKey, _ error) {
	for rest := []byte(text); len(bytes.TrimSpace(rest)) > 0; {
		var block *pem.Block
		if block, rest = pem.Decode(rest); block == nil {
			return nil, fmt.Errorf("%s: key %d is not PEM", file, len(keys)+1)
		}
		key, _ := x509.ParsePKIXPublicKey(block.Bytes)
		_, edwards := key.(ed25519.PublicKey)
		if ec, ok := key.(*ecdsa.PublicKey); !edwards && (!ok || ec.Curve != elliptic.P256()) {
			return nil, fmt.Errorf("%s: key %d is not a public key of P-256 or Ed25519", file, len(keys)+1)
		}
		sum := sha256.Sum256(block.Bytes)
		keys = append(keys, publicKey{key, hex.EncodeToString(sum[:6])})
	}
	return keys, nil
}

// Reload reads again whom a coordinator trusts. A change counts once two calls running have
// seen it, since a file that is being copied would refuse good tokens. Call it from one goroutine.
func (k *Keys) Reload() (changed bool, _ error) {
	t, err := readTrust(k.dir)
	if err != nil {
		return false, err
	}
	changed = t.text == k.lastRead && t.text != k.trust.Load().text
	if k.lastRead = t.text; changed {
		k.trust.Store(t)
	}
	return changed, nil
}

func (t *trust) isRetired(fingerprint string) bool {
	return slices.ContainsFunc(t.retired, func(k publicKey) bool { return k.fingerprint == fingerprint })
}

// Signers lists those of Backends that may sign a new join token.
func (k *Keys) Signers() []string { return slices.DeleteFunc(k.Backends(), k.trust.Load().isRetired) }

// Backends lists the fingerprints of the backends' keys, the retired ones too.
func (k *Keys) Backends() (fingerprints []string) {
	for _, key := range k.trust.Load().backends {
		fingerprints = append(fingerprints, key.fingerprint)
	}
	return fingerprints
}

// Revoked lists the ids that no relay may use.
func (k *Keys) Revoked() []string { return k.trust.Load().revoked }

// Revoke bars a relay's id for good, at every coordinator that is then given the folder.
func Revoke(dir, relay string) error {
	k, err := Load(dir, Coordinator)
	if err != nil || slices.Contains(k.Revoked(), relay) {
		return err
	}
	return durable.WriteFile(filepath.Join(k.dir, revokedFile), []byte(strings.Join(append(k.Revoked(), relay), "\n")+"\n"))
}
