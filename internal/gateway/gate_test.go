package gateway

import (
	"net"
	"net/netip"
	"slices"
	"testing"
)

type outlets struct {
	net.PacketConn
	sentTo []string
}

func (o *outlets) WriteTo(b []byte, to net.Addr) (int, error) {
	o.sentTo = append(o.sentTo, to.String())
	return len(b), nil
}

func TestMediaGoesOnlyToThisMachineAndToClientsThatHaveProvedTheirAddress(t *testing.T) {
	socket := new(outlets)
	g := newGate(socket)
	g.open(netip.MustParseAddr("203.0.113.1"))
	for _, to := range []string{"127.0.0.1:9", "203.0.113.1:9", "203.0.113.2:9"} {
		g.WriteTo([]byte{0}, net.UDPAddrFromAddrPort(netip.MustParseAddrPort(to)))
	}
	if want := []string{"127.0.0.1:9", "203.0.113.1:9"}; !slices.Equal(socket.sentTo, want) {
		t.Errorf("it sent to %v, want %v", socket.sentTo, want)
	}
}
