//go:build unix && !linux

package transport

import (
	"net/netip"
	"syscall"
)

// send drops the packet if the socket is full, where package net would wait:
// one stalled interface must not hold up the others.
func (p *port) send(to netip.AddrPort, data []byte) (err error) {
	var addr syscall.Sockaddr
	if to.Addr().Is4() {
		addr = &syscall.SockaddrInet4{Addr: to.Addr().As4(), Port: int(to.Port())}
	} else {
		addr = &syscall.SockaddrInet6{Addr: to.Addr().As16(), Port: int(to.Port())}
	}
	p.raw.Control(func(fd uintptr) { err = syscall.Sendto(int(fd), data, 0, addr) })
	return err
}
