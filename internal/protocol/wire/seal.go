package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"errors"
)

const (
	// TagSize is the length of a sealed body's authentication tag: the shortest that GCM allows.
	TagSize = 12
	// KeySize is that of AES-128.
	KeySize = 16
)

// ErrForged is returned for a packet that fails authentication.
var ErrForged = errors.New("packet failed authentication")

// A Sealer seals or opens the packets that one party sends under one key, with AES-GCM.
// It is not safe for concurrent use.
type Sealer struct {
	aead  cipher.AEAD
	nonce [12]byte
	clear []byte
}

// NewSealer takes a key of KeySize that only one run of one party seals with, so that its counters never repeat a nonce.
func NewSealer(key []byte) *Sealer {
	return &Sealer{aead: must(cipher.NewGCMWithTagSize(must(aes.NewCipher(key)), TagSize))}
}

// must is for constructors that fail only on a wrong key size.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// Seal appends the sealed body to packet, which holds a header and perhaps a prefix. The type, the lane, the
// counter and the prefix are authenticated. The rest of the header is for a relay to read and to stamp.
func (s *Sealer) Seal(packet, body []byte) []byte {
	return s.aead.Seal(packet, s.nonceOf(packet), body, s.clearOf(packet))
}

// Open appends to dst the body that is sealed in packet from offset on.
func (s *Sealer) Open(dst, packet []byte, offset int) ([]byte, error) {
	if len(packet) < offset+TagSize {
		return nil, ErrMalformed
	}
	body, err := s.aead.Open(dst, s.nonceOf(packet), packet[offset:], s.clearOf(packet[:offset]))
	if err != nil {
		return nil, ErrForged
	}
	return body, nil
}

func (s *Sealer) clearOf(packet []byte) []byte {
	s.clear = append(append(s.clear[:0], packet[:newsOffset]...), packet[HeaderSize:]...)
	return s.clear
}

func (s *Sealer) nonceOf(packet []byte) []byte {
	s.nonce[0] = packet[0]
	copy(s.nonce[8:], packet[counterOffset:macOffset])
	return s.nonce[:]
}

// MarkDirect sets or clears a bit of the lane that is never sent. A packet for a direct path is sealed with it set, and one that
// came from no relay is opened so. A copy of a relayed packet is then of no use from any other address.
func MarkDirect(packet []byte, direct bool) {
	if packet[1] &^= 0x80; direct {
		packet[1] |= 0x80
	}
}
