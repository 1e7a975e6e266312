package strip

import (
	"bytes"
	"crypto/elliptic"
	"math/big"
	"slices"
)

// p256Callers begin the names of the only functions by which a program can use that curve.
var p256Callers = []string{"crypto/ecdh.(*nistCurve)", "crypto/ecdsa.", "crypto/elliptic."}

// dropP256 zeroes the multiples of P-256's generator if nothing can use them. X25519's package links them in, and they do not compress.
func dropP256(memory []byte) {
	const size = 43 * 32 * 64
	if slices.ContainsFunc(p256Callers, func(name string) bool { return bytes.Contains(memory, []byte(name)) }) {
		return
	}
	curve := elliptic.P256().Params()
	x := new(big.Int).Lsh(curve.Gx, 256) // in Montgomery's form
	first := x.Mod(x, curve.P).Bytes()
	slices.Reverse(first)
	if bytes.Count(memory, first) == 1 {
		clear(memory[bytes.Index(memory, first):][:size])
	}
}
