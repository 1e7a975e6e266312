//go:build !purego

package gcm

import (
	"crypto/fips140"
	"slices"

	"golang.org/x/sys/cpu"
)

var wide = !fips140.Enabled() && !slices.Contains([]bool{
	cpu.X86.HasAES, cpu.X86.HasBMI2, cpu.X86.HasAVX512F, cpu.X86.HasAVX512BW, cpu.X86.HasAVX512VAES, cpu.X86.HasAVX512VPCLMULQDQ,
}, false)

// expand is AES-128's key schedule.
//
//go:noescape
func expand(rounds *[11]block, key *block)

// count is counter mode, from the given block on. dst has room for src, and is either src itself or apart from it.
//
//go:noescape
func count(rounds *[11]block, nonce *[12]byte, first uint32, dst *byte, src []byte)

// raise fills in the other powers from the last.
//
//go:noescape
func raise(powers *[5]block)

// hash is GHASH.
//
//go:noescape
func hash(powers *[5]block, sum *block, extra, encrypted []byte)
