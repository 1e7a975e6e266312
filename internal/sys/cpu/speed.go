package cpu

import (
	"crypto/aes"
	"crypto/cipher"
	"math"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reference is what one packet of the test takes on a virtual machine with AMD Zen 3 cores and Linux 7.3.
	reference = 2000 * time.Nanosecond
	// The best of many short rounds is one that nothing interrupted, however busy the machine.
	rounds, packetsInRound = 50, 50
	// The test is only like a relay's work, so it is not believed far. To think a machine faster than it is costs the most.
	fastest, slowest = 0.7, 8
)

// Slowness returns how many times longer a core takes over a packet than one of the reference machine's, or 1 if it cannot tell.
// It seals packets and passes them through a pair of local sockets, for about 5 ms.
func Slowness() float64 {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		return 1
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	block, _ := aes.NewCipher(make([]byte, 16))
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return 1
	}
	nonce, packet := make([]byte, gcm.NonceSize()), make([]byte, 1000, 1000+gcm.Overhead())
	best := time.Duration(math.MaxInt64)
	for range rounds {
		began := time.Now()
		for range packetsInRound {
			if _, err := unix.Write(pair[0], gcm.Seal(packet[:0], nonce, packet, nil)); err != nil {
				return 1
			}
			if _, err := unix.Read(pair[1], packet); err != nil {
				return 1
			}
		}
		best = min(best, time.Since(began)/packetsInRound)
	}
	return min(max(math.Round(100*float64(best)/float64(reference))/100, fastest), slowest)
}
