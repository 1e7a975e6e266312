//go:build !unix

package transport

import (
	"net/netip"
	"time"
)

// send gives up on a full socket: one stalled interface must not hold up the others.
func (p *port) send(to netip.AddrPort, data []byte) error {
	p.SetWriteDeadline(time.Now().Add(5 * time.Millisecond))
	_, err := p.WriteToUDPAddrPort(data, to)
	return err
}
