package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"time"
)

// A stub is a join token with a coordinator's mark in place of its signature. It files that token's reports and
// does nothing else, so an outbox that holds it lets nobody into the call. It is good while the token's key is trusted, or only retired.

// stubMarkSize, in bytes, is beyond guessing.
const stubMarkSize = 16

// Stub returns the stub of a token, given its mark. With no mark, it returns the token.
func Stub(token, mark string) string {
	if mark == "" {
		return token
	}
	return signedPart(token) + "." + mark
}

// StubMark returns the mark for a join token that Verify found to be signed by a key.
func (k *Keys) StubMark(token, signer string) string {
	mac := hmac.New(sha256.New, k.Secret)
	mac.Write([]byte("harborline stub\x00" + signer + "\x00" + signedPart(token)))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil)[:stubMarkSize])
}

// VerifyStub is Verify, but takes a stub as well.
func (k *Keys) VerifyStub(token string, now time.Time) (Claims, error) {
	if IsStub(token) {
		for _, signer := range k.Backends() {
			if hmac.Equal([]byte(markOf(token)), []byte(k.StubMark(token, signer))) {
				c, err := Peek(token)
				c.Signer = signer
				return c, err
			}
		}
	}
	return k.Verify(token, now)
}

// IsStub reports whether a token that VerifyStub has taken is a stub.
func IsStub(token string) bool {
	return len(markOf(token)) == base64.RawURLEncoding.EncodedLen(stubMarkSize)
}

func markOf(token string) string { return token[strings.LastIndexByte(token, '.')+1:] }

func signedPart(token string) string { return token[:max(strings.LastIndexByte(token, '.'), 0)] }
