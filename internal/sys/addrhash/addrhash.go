// Package addrhash hashes an address and port for a table that is read for every packet.
// It takes three of wyhash's folded multiplications, where hash/maphash must first have the key written out.
package addrhash

import (
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"net/netip"
)

// A Seed is secret, since strangers choose the addresses.
type Seed [4]uint64

// NewSeed draws one.
func NewSeed() Seed { return Seed{rand.Uint64(), rand.Uint64(), rand.Uint64(), rand.Uint64()} }

// Hash gives a number of which any bits may be used.
func (s *Seed) Hash(a netip.AddrPort) uint64 {
	ip := a.Addr().As16()
	h := mix(binary.NativeEndian.Uint64(ip[:])^s[0], binary.NativeEndian.Uint64(ip[8:])^s[1])
	return mix(mix(h^uint64(a.Port()), s[2]), s[3])
}

func mix(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return high ^ low
}
