package coordinator

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/json"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// A coordinator that is cut off from the others may still hear relays that hear them. So relays carry each new
// removal from one coordinator to the rest, under a seal that only coordinators can make or open.

// carriedFor leaves out the old removals, which a relay that starts is told of too.
const carriedFor = 10 * time.Minute

func newSeal(secret []byte) cipher.AEAD {
	key, _ := hkdf.Key(sha256.New, secret, nil, "harborline carried removals", 32)
	block, _ := aes.NewCipher(key)
	seal, _ := cipher.NewGCMWithRandomNonce(block)
	return seal
}

func (s *server) sealRemovals(some []meet.Removal) (sealed [][]byte) {
	since := s.lobby.date().Add(-carriedFor).Unix()
	for _, r := range some {
		if r.At > since {
			text, _ := json.Marshal(r)
			sealed = append(sealed, s.seal.Seal(nil, nil, text, nil))
		}
	}
	return sealed
}

func (s *server) takeCarried(sealed [][]byte) {
	for _, b := range sealed {
		var r meet.Removal
		if text, err := s.seal.Open(nil, nil, b, nil); err == nil && json.Unmarshal(text, &r) == nil {
			s.removals.Add(r)
		}
	}
}
