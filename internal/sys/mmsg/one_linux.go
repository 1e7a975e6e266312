package mmsg

import (
	"encoding/binary"
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SendTo is Send for one packet. The address must be of the socket's family.
func SendTo(fd int, to netip.AddrPort, data []byte) error {
	var m message
	m.name.Family, m.name.Addr = unix.AF_INET6, to.Addr().As16()
	if to.Addr().Is4() {
		m.name4().Family, m.name4().Addr = unix.AF_INET, to.Addr().As4()
	}
	binary.BigEndian.PutUint16(m.port(), to.Port())
	_, err := Send(fd, m.holding(data))
	return err
}

// ReceiveFrom is Receive for one packet, which is cut to fit.
func ReceiveFrom(fd int, data []byte) (n int, from netip.AddrPort, _ error) {
	var m message
	if _, err := Receive(fd, m.holding(data)); err != nil {
		return 0, from, err
	}
	ip := netip.AddrFrom16(m.name.Addr)
	if m.name.Family == unix.AF_INET {
		ip = netip.AddrFrom4(m.name4().Addr)
	}
	return int(m.header[0].Len), netip.AddrPortFrom(ip, binary.BigEndian.Uint16(m.port())), nil
}

// A message is a Header and all that it points to.
type message struct {
	header [1]Header
	data   unix.Iovec
	name   unix.RawSockaddrInet6
}

func (m *message) name4() *unix.RawSockaddrInet4 {
	return (*unix.RawSockaddrInet4)(unsafe.Pointer(&m.name))
}

// port is at the same place in both families.
func (m *message) port() []byte { return (*[2]byte)(unsafe.Pointer(&m.name.Port))[:] }

func (m *message) holding(data []byte) []Header {
	h := &m.header[0]
	m.data.Base, h.Iov, h.Name, h.Namelen = unsafe.SliceData(data), &m.data, (*byte)(unsafe.Pointer(&m.name)), unix.SizeofSockaddrInet6
	m.data.SetLen(len(data))
	h.SetIovlen(1)
	return m.header[:]
}
