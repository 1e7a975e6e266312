package wire

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"

	"github.com/dchest/siphash"
)

// A packet for several receivers is encrypted once, with AES-CTR under a key that they all hold. One tag under
// that key would let any of them pose as the sender, so it has a tag for each, under a key that the others lack.

const (
	// groupTagSize makes two tags no longer than one TagSize. A forgery is one chance in 2^48, and can be tried only on the wire.
	groupTagSize = 6
	// MostTags is the most that a packet's tags take among the main places.
	MostTags = (MainPlaces - 1) * groupTagSize
)

type groupCipher struct {
	block  cipher.Block
	iv     [aes.BlockSize]byte
	tagged []byte
}

// crypt appends in, encrypted or decrypted with the nonce of a packet's header.
func (c *groupCipher) crypt(dst, header, in []byte) []byte {
	c.iv[0] = header[0]
	copy(c.iv[8:], header[counterOffset:macOffset])
	dst = append(dst, in...)
	out := dst[len(dst)-len(in):]
	cipher.NewCTR(c.block, c.iv[:]).XORKeyStream(out, out)
	return dst
}

// gather sets aside what tags cover: all of a packet but what a relay may stamp.
func (c *groupCipher) gather(packet []byte) {
	c.tagged = append(append(append(c.tagged[:0], packet[:newsOffset]...), packet[counterOffset:macOffset]...), packet[HeaderSize:]...)
}

func (c *groupCipher) tag(k Key) (tag [8]byte) {
	binary.BigEndian.PutUint64(tag[:], siphash.Hash(k[0], k[1], c.tagged))
	return tag
}

// A GroupSealer seals packets for one set of receivers. It is not safe for concurrent use.
type GroupSealer struct {
	groupCipher
	tags []Key
}

// NewGroupSealer takes the key that the receivers share, and each one's own, in order of slot.
func NewGroupSealer(key []byte, tags []Key) *GroupSealer {
	return &GroupSealer{groupCipher{block: must(aes.NewCipher(key))}, tags}
}

// Seal appends the sealed body to packet, which holds a header and perhaps a prefix.
func (s *GroupSealer) Seal(packet, body []byte) []byte {
	packet = s.crypt(packet, packet, body)
	s.gather(packet)
	for _, k := range s.tags {
		tag := s.tag(k)
		packet = append(packet, tag[:groupTagSize]...)
	}
	return packet
}

// A GroupOpener is one receiver's side of a GroupSealer. It is not safe for concurrent use.
type GroupOpener struct {
	groupCipher
	own       Key
	place, of int
}

// NewGroupOpener is for the receiver whose tag has the given place, from 0, among so many.
func NewGroupOpener(key []byte, own Key, place, of int) *GroupOpener {
	return &GroupOpener{groupCipher{block: must(aes.NewCipher(key))}, own, place, of}
}

// Open appends to dst the body that is sealed in packet from offset on.
func (o *GroupOpener) Open(dst, packet []byte, offset int) ([]byte, error) {
	end := len(packet) - o.of*groupTagSize
	if end < offset {
		return nil, ErrMalformed
	}
	o.gather(packet[:end])
	if tag := o.tag(o.own); subtle.ConstantTimeCompare(tag[:groupTagSize], packet[end+o.place*groupTagSize:][:groupTagSize]) == 0 {
		return nil, ErrForged
	}
	return o.crypt(dst, packet, packet[offset:end]), nil
}
