package auth

import (
	"bytes"
	"crypto/sha256"
	"strings"
	"sync"

	"github.com/golang-jwt/jwt/v5"
)

// mostSeen is ten seconds of the tokens that one of five coordinators is shown at 300,000 calls. Twice that take 15 MB.
const mostSeen = 16_384

// A genuine token has been read, and its signature checked. Its dates have not.
type genuine struct {
	claims    Claims
	notBefore *jwt.NumericDate
}

// seen has the last few thousand by their hashes, since a party shows its token six times as it joins.
type seen struct {
	mu           sync.Mutex
	newer, older map[[sha256.Size]byte]*genuine
}

func (s *seen) get(hash [sha256.Size]byte) *genuine {
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.newer[hash]; g != nil {
		return g
	}
	return s.older[hash]
}

func (s *seen) put(hash [sha256.Size]byte, g *genuine) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.newer == nil || len(s.newer) >= mostSeen {
		s.newer, s.older = map[[sha256.Size]byte]*genuine{}, s.newer
	}
	s.newer[hash] = g
}

func (k *Keys) genuine(token string) (*genuine, error) {
	trusted, hash := k.trust.Load(), sha256.Sum256([]byte(token))
	if trusted == nil {
		trusted = new(trust)
	}
	if g := trusted.seen.get(hash); g != nil {
		return g, nil
	}
	c, t, err := parse(token)
	if err != nil {
		return nil, err
	}
	if bytes.Equal(c.Pin, k.Pin) {
		c.Signer = trusted.signer(c.Scope, t.Method, token[:strings.LastIndexByte(token, '.')], t.Signature)
	}
	if c.Signer == "" {
		return nil, ErrForged
	}
	g := &genuine{claims: c}
	g.notBefore, _ = t.Claims.GetNotBefore()
	trusted.seen.put(hash, g)
	return g, nil
}
