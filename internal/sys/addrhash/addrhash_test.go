package addrhash

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
)

func TestNeighbouringAddressesAndPortsSpreadEvenly(t *testing.T) {
	const buckets, each = 1024, 16
	random := rand.New(rand.NewPCG(1, 2))
	for name, nth := range map[string]func(n int) netip.AddrPort{
		"ports": func(n int) netip.AddrPort { return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10}), uint16(n)) },
		"ipv4": func(n int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(n >> 8), byte(n)}), 9)
		},
		"ipv6": func(n int) netip.AddrPort {
			return netip.AddrPortFrom(netip.AddrFrom16([16]byte{6: byte(n >> 8), byte(n)}), 9)
		},
	} {
		for range 20 {
			seed, counts := Seed{random.Uint64(), random.Uint64(), random.Uint64(), random.Uint64()}, make([]int, buckets)
			for n := range buckets * each {
				counts[seed.Hash(nth(n))%buckets]++
			}
			if most := slices.Max(counts); most > 3*each {
				t.Errorf("%s: a bucket has %d, where the mean is %d", name, most, each)
			}
		}
	}
}
