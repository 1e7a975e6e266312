package auth

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/textfile"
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
	slips                        []string
	// text is the files as they were read.
	text [4]string
	// seen goes with it, so that a key which is taken out vouches for nothing more.
	seen seen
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

func readTrust(dir string) (*trust, error) {
	t := new(trust)
	lists := map[string]*[]publicKey{backendsFile: &t.backends, operatorsFile: &t.operators, retiredFile: &t.retired}
	for i, name := range []string{backendsFile, operatorsFile, revokedFile, retiredFile} {
		b, err := textfile.Read(filepath.Join(dir, name))
		if name == retiredFile && errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		file := trustFile{name: name}
		if t.text[i] = string(b); name == revokedFile {
			t.revoked = file.relayIDs(t.text[i])
		} else if *lists[name], err = file.publicKeys(t.text[i]); err != nil {
			return nil, err
		}
		t.slips = append(t.slips, file.slips[:min(len(file.slips), 1)]...)
	}
	return t, nil
}

// Slips names the first line of each trust file that may not do what its writer meant.
func (k *Keys) Slips() []string { return k.trust.Load().slips }

// TrustDigest is the same at two coordinators if they trust the same keys and relays, in whatever order or form.
func (k *Keys) TrustDigest() string {
	t, sum := k.trust.Load(), sha256.New()
	for _, list := range [][]string{fingerprints(t.backends), fingerprints(t.operators), fingerprints(t.retired), t.revoked} {
		fmt.Fprintf(sum, "%q", slices.Compact(slices.Sorted(slices.Values(list))))
	}
	return hex.EncodeToString(sum.Sum(nil)[:6])
}

func fingerprints(keys []publicKey) (all []string) {
	for _, key := range keys {
		all = append(all, key.fingerprint)
	}
	return all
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
func (k *Keys) Backends() []string { return fingerprints(k.trust.Load().backends) }

// Revoked lists the ids that no relay may use.
func (k *Keys) Revoked() []string { return k.trust.Load().revoked }

// Revoke bars a relay's id for good, at every coordinator that is then given the folder.
func Revoke(dir, relay string) error {
	k, err := Load(dir, Coordinator)
	if err != nil || slices.Contains(k.Revoked(), relay) {
		return err
	}
	notes := strings.TrimSpace(k.trust.Load().text[2])
	return durable.WriteFile(filepath.Join(k.dir, revokedFile), []byte(strings.TrimSpace(notes+"\n"+idLine(relay))+"\n"))
}
