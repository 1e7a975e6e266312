//go:build !linux

package datapath

import (
	"errors"
	"net/netip"

	"github.com/harborline/harborline/internal/relay/kernel"
)

// ListenBatched is ListenPlain here.
func ListenBatched(addr netip.AddrPort, _ int, browsers bool) (Port, error) {
	return ListenPlain(addr, browsers)
}

// rings exist only on Linux, with the kernel's program.
type rings struct{}

// OpenRings always fails.
func (*Plane) OpenRings(*kernel.Forwarder, int) error { return errors.ErrUnsupported }

// FollowSpread does nothing.
func (*Plane) FollowSpread() {}

func (*rings) release() {}
