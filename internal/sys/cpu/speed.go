package cpu

import (
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"math"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// reference is what one packet of the test takes on a virtual machine with AMD Zen 3 cores and Linux 7.3.
	reference = 3100 * time.Nanosecond
	// The best of many short rounds, on several cores, is one that nothing interrupted and that had its core to itself, however busy the machine.
	testFor, packetsInRound, mostCores = 25 * time.Millisecond, 10, 8
	// The test is only like a relay's work, so it is not believed far. To think a machine faster than it is costs the most.
	fastest, slowest = 0.7, 8
)

// Slowness returns how many times longer a core takes over a packet than one of the reference machine's, or 1 if it cannot tell.
// It seals packets and passes them through pairs of local sockets, for 25 ms.
func Slowness() float64 {
	took := make([]time.Duration, min(runtime.NumCPU(), mostCores))
	var testing sync.WaitGroup
	for i := range took {
		testing.Go(func() { took[i] = cmp.Or(fastestPacket(), reference) })
	}
	testing.Wait()
	return min(max(math.Round(100*float64(slices.Min(took))/float64(reference))/100, fastest), slowest)
}

// fastestPacket returns the time that one took in the best round, or 0 if the test could not be run.
func fastestPacket() (best time.Duration) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_DGRAM, 0)
	if err != nil {
		return 0
	}
	defer unix.Close(pair[0])
	defer unix.Close(pair[1])
	block, _ := aes.NewCipher(make([]byte, 16))
	gcm, err := cipher.NewGCM(block)
	if err != nil {
		return 0
	}
	nonce, packet := make([]byte, gcm.NonceSize()), make([]byte, 1000, 1000+gcm.Overhead())
	for end := time.Now().Add(testFor); time.Now().Before(end); {
		began := time.Now()
		for range packetsInRound {
			if _, err := unix.Write(pair[0], gcm.Seal(packet[:0], nonce, packet, nil)); err != nil {
				return 0
			}
			if _, err := unix.Read(pair[1], packet); err != nil {
				return 0
			}
		}
		took := time.Since(began) / packetsInRound
		best = min(cmp.Or(best, took), took)
	}
	return best
}
