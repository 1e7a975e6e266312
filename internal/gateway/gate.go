package gateway

import (
	"net"
	"net/netip"
	"sync"
)

// socketBuffer holds a few key frames, which arrive in one burst.
const socketBuffer = 2 << 20

// A gate is the media socket. ICE lite proves no address: it sends wherever a packet with the session's password claims to
// come from. So a gate sends only to this machine, and to those that have proved their address by TCP, with a good token.
type gate struct {
	net.PacketConn
	proven sync.Map // of netip.Addr
}

func newGate(socket net.PacketConn) *gate {
	if udp, ok := socket.(*net.UDPConn); ok {
		_ = udp.SetReadBuffer(socketBuffer) // the default will mostly do
	}
	return &gate{PacketConn: socket}
}

// open lets media go to a client, and to whichever addresses this machine has now.
func (g *gate) open(client netip.Addr) {
	g.proven.Store(client, true)
	own, _ := net.InterfaceAddrs() // without them there is still loopback
	for _, a := range own {
		if prefix, err := netip.ParsePrefix(a.String()); err == nil {
			g.proven.Store(prefix.Addr(), true)
		}
	}
}

func (g *gate) WriteTo(b []byte, to net.Addr) (int, error) {
	if udp, ok := to.(*net.UDPAddr); ok {
		addr := udp.AddrPort().Addr().Unmap().WithZone("")
		if _, proven := g.proven.Load(addr); proven || addr.IsLoopback() {
			return g.PacketConn.WriteTo(b, to)
		}
	}
	return len(b), nil
}
