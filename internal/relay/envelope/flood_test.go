package envelope

import (
	"crypto/rand"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

// A check of 88 bytes under a new name costs the worker that carries every browser's media 50 µs.
func TestStrangersOpenSessionsOnlySoFast(t *testing.T) {
	identity, err := Identity([]byte("relay"))
	if err != nil {
		t.Fatal(err)
	}
	d := NewSessions(Config{Identity: identity, Write: func(netip.AddrPort, []byte) {}})
	defer d.Close()
	opens := func(now time.Duration, from netip.AddrPort) bool {
		name := rand.Text()
		check := stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(name+":page"), stun.NewShortTermIntegrity(name))
		d.Open(time.Hour+now, from, check.Raw, nil)
		return d.byAddr.find(from) != nil
	}
	flood := func(from func(i int) netip.AddrPort) (opened int) {
		for i := range 8000 {
			if opens(0, from(i)) {
				opened++
			}
		}
		return opened
	}
	if n := flood(func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.MustParseAddr("198.51.100.1"), uint16(1+i))
	}); n > 1024 {
		t.Errorf("one address opened %d sessions at once", n)
	}
	if !opens(0, netip.MustParseAddrPort("198.51.100.2:1")) {
		t.Error("it kept another address out")
	}
	if n := flood(func(i int) netip.AddrPort {
		return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)}), 1)
	}); n > 4096 {
		t.Errorf("forged addresses opened %d sessions at once", n)
	}
	if !opens(time.Second, netip.MustParseAddrPort("198.51.100.1:9000")) {
		t.Error("the address was still kept out a second later")
	}
}
