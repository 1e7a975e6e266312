package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"math/rand/v2"
	"slices"
	"testing"
)

// everyWidth returns a key for each of 512 bits, 256 and Go's cipher, or the next that this processor has.
func everyWidth(key [16]byte) (all [3]Key) {
	for i := range all {
		all[i], _ = newKey(key, wide && i < 1, half && i < 2)
	}
	return all
}

func openInPlace(k *Key, nonce *[12]byte, sealed, extra []byte) []byte {
	return k.Open(sealed, nonce, sealed, extra)
}

func agree(t *testing.T, secret [28]byte, plain, extra []byte, bit uint) {
	for _, ours := range everyWidth([16]byte(secret[:])) {
		agreeBy(t, &ours, secret, plain, extra, bit)
	}
}

// agreeBy holds one packet against Go's cipher, and then spoils the given bit of it.
func agreeBy(t *testing.T, ours *Key, secret [28]byte, plain, extra []byte, bit uint) {
	key, nonce := [16]byte(secret[:]), (*[12]byte)(secret[16:])
	c, _ := aes.NewCipher(key[:])
	theirs, _ := cipher.NewGCM(c)
	want := theirs.Seal(slices.Clone(extra), nonce[:], plain, extra)

	fence := bytes.Repeat([]byte{0xa5}, 64)
	room := slices.Concat(extra, make([]byte, len(plain)+TagSize), fence)
	got := ours.Seal(room[:len(extra)], nonce, plain, extra)
	if !bytes.Equal(got, want) {
		t.Fatalf("%d and %d bytes were sealed as %x, want %x", len(extra), len(plain), got, want)
	}
	apart := slices.Concat(make([]byte, len(plain)+TagSize), fence)
	if opened := ours.Open(apart, nonce, got[len(extra):], extra); !bytes.Equal(opened, plain) || !bytes.Equal(got, want) || !bytes.HasSuffix(apart, fence) {
		t.Fatalf("%x opened elsewhere as %x", plain, apart)
	}
	if again := ours.Seal(apart[:0], nonce, apart[:len(plain)], extra); !bytes.Equal(again, want[len(extra):]) {
		t.Fatalf("%x was sealed in place as %x", plain, again)
	}
	if opened := openInPlace(ours, nonce, got[len(extra):], extra); opened == nil || !bytes.Equal(opened, plain) {
		t.Fatalf("%x opened as %x", plain, opened)
	}
	if !bytes.HasPrefix(room, extra) || !bytes.HasSuffix(room, fence) {
		t.Fatalf("with %d and %d bytes, it wrote outside the packet", len(extra), len(plain))
	}
	want[bit/8%uint(len(want))] ^= 1 << (bit % 8)
	if openInPlace(ours, nonce, want[len(extra):], want[:len(extra)]) != nil || openInPlace(ours, nonce, slices.Clone(plain), extra) != nil {
		t.Fatalf("with %d and %d bytes, a forgery opened", len(extra), len(plain))
	}
}

func TestEveryLengthAgreesWithGo(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	for size := range 1600 {
		for _, extra := range []int{0, 12, 16, 64, size % 150, 1600 - size} {
			b := make([]byte, 28+size+extra)
			random.Read(b)
			agree(t, [28]byte(b), b[28:28+size], b[28+size:], uint(random.Uint64()))
		}
	}
}

func FuzzAgreesWithGo(f *testing.F) {
	f.Add([]byte("key"), []byte("packet"), []byte("header"), uint(7))
	f.Fuzz(func(t *testing.T, key, plain, extra []byte, bit uint) {
		var secret [28]byte
		copy(secret[:], key)
		agree(t, secret, plain, extra, bit)
	})
}

// A browser chooses the length of an envelope's header.
func TestALongHeaderAllocatesNothing(t *testing.T) {
	room, nonce := make([]byte, 1600), new([12]byte)
	for i, key := range everyWidth([16]byte{1}) {
		if n := testing.AllocsPerRun(10, func() {
			openInPlace(&key, nonce, key.Seal(room[1000:1000], nonce, room[:500], room[:1000]), room[:1000])
		}); n > 0 {
			t.Errorf("key %d took %v allocations", i, n)
		}
	}
}

func BenchmarkSealAndOpen(b *testing.B) {
	for i, key := range everyWidth([16]byte{1}) {
		b.Run([]string{"512", "256", "go"}[i], func(b *testing.B) {
			packet, header, room, nonce := make([]byte, 1082), make([]byte, 12), make([]byte, 0, 1200), new([12]byte)
			for b.Loop() {
				openInPlace(&key, nonce, key.Seal(room, nonce, packet, header), header)
			}
		})
	}
}
