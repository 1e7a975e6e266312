//go:build !linux

package transport

import "net/netip"

func (p *port) receive(buf []byte) (int, netip.AddrPort, error) { return p.ReadFromUDPAddrPort(buf) }
