package transport

import (
	"cmp"
	"net/netip"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/sys/mmsg"
)

// Neither call can block, so neither tells the scheduler. That would wake its monitor thread for each packet. See journal/party-cpu.md.

// send drops the packet if the socket is full: one stalled interface must not hold up the others.
func (p *port) send(to netip.AddrPort, data []byte) (err error) {
	p.raw.Control(func(fd uintptr) { err = mmsg.SendTo(int(fd), to, data) })
	return err
}

func (p *port) receive(buf []byte) (n int, from netip.AddrPort, err error) {
	closed := p.raw.Read(func(fd uintptr) bool {
		n, from, err = mmsg.ReceiveFrom(int(fd), buf)
		return err != unix.EAGAIN
	})
	return n, from, cmp.Or(closed, err)
}
