//go:build !linux

package server

import "net/netip"

func listenBatched(addr netip.AddrPort, _ int, browsers bool) (port, error) {
	return listenPlain(addr, browsers)
}
