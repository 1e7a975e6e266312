package transport

import (
	"errors"
	"net/netip"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// sendWhole sends no packet over wire.BaseDatagram in fragments, or a path would seem to pass it. If the system then
// refuses any packet, fragments are allowed again for the smaller ones, which on a very narrow link need them.
func (p *port) sendWhole(to netip.AddrPort, packet []byte) error {
	if len(packet) > wire.BaseDatagram && !p.whole.Load() {
		if err := p.keepWhole(to, true); err != nil {
			return err
		}
	}
	err := p.send(to, packet)
	if err != nil && p.whole.Load() {
		return errors.Join(err, p.keepWhole(to, false))
	}
	return err
}

func (p *port) keepWhole(to netip.AddrPort, whole bool) (err error) {
	p.raw.Control(func(fd uintptr) { err = forbidFragments(fd, to.Addr().Is6(), whole) })
	p.whole.Store(whole && err == nil)
	return err
}
