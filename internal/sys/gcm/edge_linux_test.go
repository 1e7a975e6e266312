package gcm

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// It would crash if it touched a byte before or after a packet.
func TestAPacketMayLieAtEitherEdgeOfMemory(t *testing.T) {
	size := os.Getpagesize()
	pages, err := unix.Mmap(-1, 0, 3*size, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Munmap(pages)
	page := pages[size : 2*size]
	if err := unix.Mprotect(page, unix.PROT_READ|unix.PROT_WRITE); err != nil {
		t.Fatal(err)
	}
	keys := everyWidth([16]byte{1})
	for i := range 400 * len(keys) {
		key, n := &keys[i%len(keys)], i/len(keys)
		first, last, nonce := page[:n+TagSize], page[size-n-TagSize:], &[12]byte{byte(n)}
		for _, at := range [][2][]byte{{first, last[TagSize:]}, {last, first[:n]}} {
			if sealed := key.Seal(at[0][:0], nonce, at[1], at[1]); openInPlace(key, nonce, sealed, at[1]) == nil {
				t.Fatalf("%d bytes did not open", n)
			}
		}
	}
}
