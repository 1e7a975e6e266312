package transport

import (
	"net"
	"net/netip"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestALargerPacketThanUsualNeverLeavesInFragments(t *testing.T) {
	p, err := Interface{}.listen("udp6", netip.IPv6Loopback())
	if err != nil {
		t.Skip("this machine has no IPv6: ", err)
	}
	defer p.Close()
	self := p.LocalAddr().(*net.UDPAddr).AddrPort()
	if err := p.sendWhole(self, make([]byte, wire.MaxDatagram)); err != nil {
		t.Fatal(err)
	}
	p.raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.IPPROTO_IPV6, unix.IPV6_MTU, 1280) })
	if err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if p.sendWhole(self, make([]byte, wire.MaxDatagram)) == nil {
			t.Error("it passed an MTU of 1,280")
		}
		if err := p.sendWhole(self, make([]byte, wire.BaseDatagram)); err != nil {
			t.Error(err)
		}
	}
}
