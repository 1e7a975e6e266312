package ring

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"golang.org/x/sys/cpu"
)

// A processor with AVX-512 would not otherwise run it.
func TestTheSumOf256BitsIsRight(t *testing.T) {
	if !cpu.X86.HasAVX2 {
		t.Skip("this processor has no AVX2")
	}
	random := make([]byte, 1504)
	rand.NewChaCha8([32]byte{}).Read(random)
	for _, b := range [][]byte{random, bytes.Repeat([]byte{0xff}, len(random))} {
		for n := 32; n <= len(b); n += 32 {
			if uint32(sum256(b[:n])<<8%0xffff) != onesSum(b[:n]) {
				t.Fatalf("the sum of %d bytes is wrong", n)
			}
		}
	}
}
