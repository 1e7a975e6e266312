package envelope

import (
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Whatever follows a stranger's check, as another check, a handshake or an envelope, no packet comes of it, and the answers are within the limit.
func FuzzStranger(f *testing.F) {
	identity, err := Identity([]byte("relay"))
	if err != nil {
		f.Fatal(err)
	}
	check := checkFor(strings.Repeat("a", leastName))
	serverHello := append([]byte{22, 0xfe, 0xfd, 12: 50, 2, 16: 38, 24: 38, 0xfe, 0xfd, 60: 0xc0, 0x2b}, 0)
	f.Add(check, serverHello)
	f.Add(checkFor(strings.Repeat("b", mostName)), append([]byte{2 << 6}, make([]byte, 100)...))
	f.Fuzz(func(t *testing.T, second, third []byte) {
		synctest.Test(t, func(t *testing.T) {
			var answered atomic.Int64
			d := NewSessions(Config{Identity: identity, Write: func(_ netip.AddrPort, b []byte) { answered.Add(int64(len(b))) }})
			for _, datagram := range [][]byte{check, second, third} {
				d.Open(time.Hour, address(1), slices.Clone(datagram), func(_ netip.AddrPort, packet []byte) bool {
					t.Errorf("%x opened as %x", datagram, packet)
					return false
				})
				time.Sleep(time.Second)
			}
			d.Close()
			time.Sleep(time.Second)
			if sent := len(check) + len(second) + len(third); answered.Load() > int64(amplification*sent+sent) {
				t.Errorf("%d bytes were answered with %d", sent, answered.Load())
			}
		})
	})
}
