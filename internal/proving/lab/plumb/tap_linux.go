package plumb

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

const (
	// MTU is the largest IP packet that a node can send.
	MTU = 1500
	// ring is how many packets a device holds for its reader: enough that a late reader loses none.
	ring = 10000

	ethernetHeader = 14
)

// Every Tap has the same neighbour, which is the lab itself.
var (
	tapGateway = net.IPv4(169, 254, 0, 2)
	tapMAC     = net.HardwareAddr{2, 0, 0, 0, 0, 1}
	gatewayMAC = net.HardwareAddr{2, 0, 0, 0, 0, 2}
	inbound4   = slices.Concat(tapMAC, gatewayMAC, []byte{0x08, 0x00})
	inbound6   = slices.Concat(tapMAC, gatewayMAC, []byte{0x86, 0xdd})
)

// A Tap is the far end of a namespace's Ethernet cable. Being Ethernet, it
// looks to a relay's kernel path as a server's own interface does.
type Tap struct {
	fd    int
	frame [ethernetHeader + MTU]byte
}

// NewTap gives s an interface eth0 with its default route, and the address if that is valid.
func NewTap(s *Space, addr netip.Addr) (*Tap, error) {
	fd, dev, err := s.openTun("eth0", unix.IFF_TAP)
	if err != nil {
		return nil, err
	}
	index := dev.Attrs().Index
	err = errors.Join(
		s.netlink.LinkSetHardwareAddr(dev, tapMAC),
		s.netlink.LinkSetUp(dev),
		s.netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, IP: tapGateway, HardwareAddr: gatewayMAC}),
		s.netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: tapGateway, Flags: unix.RTNH_F_ONLINK}))
	if err == nil && addr.IsValid() {
		err = s.netlink.AddrAdd(dev, &netlink.Addr{IPNet: alone(addr)})
	}
	if err != nil {
		unix.Close(fd)
		return nil, fmt.Errorf("setting up an interface: %w", err)
	}
	return &Tap{fd: fd}, nil
}

// TapAt returns the Tap whose Fd another process has passed on.
func TapAt(fd int) *Tap { return &Tap{fd: fd} }

// Fd is readable when Read has something.
func (t *Tap) Fd() int { return t.fd }

// Read returns the next IP packet that the namespace sent, valid until the next Read, or nil.
func (t *Tap) Read() []byte {
	n, err := unix.Read(t.fd, t.frame[:])
	if err != nil || n < ethernetHeader {
		return nil
	}
	return t.frame[ethernetHeader:n]
}

// Write delivers an IP packet to the namespace. It is safe for concurrent use.
func (t *Tap) Write(packet []byte) error {
	inbound := inbound4
	if len(packet) > 0 && packet[0]>>4 == 6 {
		inbound = inbound6
	}
	_, err := unix.Writev(t.fd, [][]byte{inbound, packet})
	return err
}

// Close removes the interface.
func (t *Tap) Close() { unix.Close(t.fd) }

// openTun makes a TUN or TAP device that lasts as long as the descriptor.
func (s *Space) openTun(name string, kind uint16) (fd int, dev netlink.Link, err error) {
	request, err := unix.NewIfreq(name)
	if err != nil {
		return 0, nil, err
	}
	request.SetUint16(kind | unix.IFF_NO_PI)
	err = s.Do(func() (err error) {
		fd, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return 0, nil, fmt.Errorf("opening /dev/net/tun (try `modprobe tun`; in a container, --privileged): %w", err)
	}
	if err = unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err == nil {
		dev, err = s.netlink.LinkByName(request.Name())
	}
	if err == nil {
		err = s.netlink.LinkSetTxQLen(dev, ring)
	}
	if err != nil {
		unix.Close(fd)
		return 0, nil, fmt.Errorf("making device %s: %w", name, err)
	}
	return fd, dev, nil
}

// alone returns the network that holds only addr.
func alone(addr netip.Addr) *net.IPNet {
	return &net.IPNet{IP: addr.AsSlice(), Mask: net.CIDRMask(addr.BitLen(), addr.BitLen())}
}
