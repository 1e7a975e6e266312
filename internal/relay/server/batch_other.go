//go:build !linux

package server

import (
	"errors"
	"net/netip"
)

func listenBatched(addr netip.AddrPort, _ int, browsers bool) (port, error) {
	return listenPlain(addr, browsers)
}

// rings exist only on Linux, with the kernel's program.
type rings struct{}

func (*Server) openRings() error { return errors.ErrUnsupported }
func (*rings) release()          {}
