package auth

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"strconv"
	"strings"
	"time"
)

// A stub is a join token with a coordinator's mark in place of its signature. It files that token's reports and
// does nothing else, so an outbox that holds it lets nobody into the call. It is good while the token's key is trusted, or only retired.

// A mark has a part for the token and then one for the stay that was given it. Their sizes are beyond guessing, and in whole groups of base64.
const tokenMarkSize, stayMarkSize = 24, 12

// Stub returns the stub of a token, given its mark. With no mark, it returns the token.
func Stub(token, mark string) string {
	if mark == "" {
		return token
	}
	return signedPart(token) + "." + mark
}

// StubMark returns the mark for one stay of a join token that Verify found to be signed by a key.
func (k *Keys) StubMark(token, signer string, stay uint64) string {
	return k.stubMark("place", token, signer, stay)
}

func (k *Keys) stubMark(kind, token, signer string, stay uint64) string {
	return k.mark("stub", signer, token)[:tokenMarkSize] + k.mark(kind, strconv.FormatUint(stay, 16), token)[:stayMarkSize]
}

func (k *Keys) mark(kind, of, token string) string {
	mac := hmac.New(sha256.New, k.Secret)
	mac.Write([]byte("harborline " + kind + "\x00" + of + "\x00" + signedPart(token)))
	return base64.RawURLEncoding.EncodeToString(mac.Sum(nil))
}

// VerifyStub is Verify, but takes a stub as well, or a token of the first release.
func (k *Keys) VerifyStub(token string, now time.Time) (Claims, error) {
	if c, ok := k.verifyFirst(token); ok {
		return c, nil
	}
	if mark := markOf(token); len(mark) == tokenMarkSize+stayMarkSize {
		for _, signer := range k.Backends() {
			if hmac.Equal([]byte(mark[:tokenMarkSize]), []byte(k.StubMark(token, signer, 0)[:tokenMarkSize])) {
				c, err := Peek(token)
				c.Signer, c.Foreign = signer, false // a coordinator once took it
				return c, err
			}
		}
	}
	return k.verifyAnyAudience(token, now) // the caller must see that a Foreign one's stay had a place
}

// IsStubOf reports whether a token is a stub that was given to a stay, which therefore had a place.
func (k *Keys) IsStubOf(token, signer string, stay uint64) bool {
	return hmac.Equal([]byte(markOf(token)), []byte(k.StubMark(token, signer, stay))) || k.IsKeylessStubOf(token, signer, stay)
}

// IsKeylessStubOf is IsStubOf for a stub from before stays signed their reports. No coordinator gives one now.
func (k *Keys) IsKeylessStubOf(token, signer string, stay uint64) bool {
	return hmac.Equal([]byte(markOf(token)), []byte(k.stubMark("stay", token, signer, stay)))
}

func markOf(token string) string { return token[strings.LastIndexByte(token, '.')+1:] }

func signedPart(token string) string { return token[:max(strings.LastIndexByte(token, '.'), 0)] }
