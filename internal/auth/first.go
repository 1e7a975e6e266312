package auth

import (
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/golang-jwt/jwt/v5"

	"github.com/harborline/harborline/backend"
)

// The first release, 008c406, signed tokens with a secret that the coordinators shared. Reports in its outboxes hold such tokens,
// and are sent only to the CA that they name. So its cluster's next keys keep that CA, and those secrets for filing reports alone.

// GenerateFrom is Generate for a cluster of the first release, given the whole of its key folder. It does not change that.
func GenerateFrom(old, dir string) error {
	var ring struct{ Generations []struct{ Token []byte } }
	text, err := os.ReadFile(filepath.Join(old, string(Coordinator), ringFile))
	if err == nil {
		err = json.Unmarshal(text, &ring)
	}
	var secrets [][]byte
	for _, g := range ring.Generations {
		secrets = append(secrets, g.Token)
	}
	if err == nil && (len(secrets) == 0 || len(secrets[0]) != secretSize) {
		return fmt.Errorf("%s does not hold keys of 008c406. Those of later releases are used as they are", old)
	}
	files := map[string][]byte{}
	for name, folder := range map[string]Role{caKeyFile: "", caFile: Coordinator, certFile: Coordinator, keyFile: Coordinator} {
		var unread error
		files[name], unread = os.ReadFile(filepath.Join(old, string(folder), name))
		err = errors.Join(err, unread)
	}
	if err != nil {
		return err
	}
	var k Keys
	if ca, _ := pem.Decode(files[caFile]); ca == nil {
		return fmt.Errorf("%s in %s holds no certificate", caFile, old)
	} else if err := k.setCA(ca.Bytes); err != nil {
		return err
	}
	return generate(dir, files, k.Pin, secrets)
}

type firstClaims struct {
	Call string `json:"call"`
	Pin  []byte `json:"ca"`
	jwt.RegisteredClaims
}

// parseFirst reports false unless it is given a join token of the first release.
func parseFirst(token string) (_ Claims, signature []byte, ok bool) {
	var p firstClaims
	t, parts, err := parser.ParseUnverified(token[:min(len(token), maxTokenSize)], &p)
	if err != nil || t.Method != jwt.SigningMethodHS256 {
		return Claims{}, nil, false
	} else if p.Call == "" || p.IssuedAt == nil {
		return Claims{}, nil, false
	}
	signature, err = parser.DecodeSegment(parts[2])
	return Claims{Scope: backend.Join, Call: p.Call, Party: p.Subject, Issued: p.IssuedAt.Time, Pin: p.Pin}, signature, err == nil
}

// PeekStub is Peek for whatever VerifyStub takes.
func PeekStub(token string) (Claims, error) {
	if c, _, ok := parseFirst(token); ok {
		return c, nil
	}
	return Peek(token)
}

func (k *Keys) verifyFirst(token string) (Claims, bool) {
	if len(k.FirstSecrets) == 0 {
		return Claims{}, false
	}
	c, signature, ok := parseFirst(token)
	signs := func(secret []byte) bool {
		return len(secret) == secretSize && jwt.SigningMethodHS256.Verify(signedPart(token), signature, secret) == nil
	}
	return c, ok && slices.ContainsFunc(k.FirstSecrets, signs)
}
