package relaybench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"slices"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
)

// A network is the relay's namespace and the parties', with a veth pair between them and no way out.
type network struct {
	relay, parties *plumb.Space
	// addr is where the relay listens.
	addr netip.AddrPort
	// plain leaves the veth as it is, and has its far end work in long turns. That costs far less, but measures nothing.
	plain bool
	// farEnd is the index of the parties' device.
	farEnd int
}

func newNetwork(c cores) (_ *network, err error) {
	n := &network{addr: relayAddr}
	if n.relay, err = plumb.NewSpace(); errors.Is(err, plumb.ErrPrivilege) {
		return nil, errors.New("the relay benchmark makes network namespaces, which needs root: run it with sudo")
	} else if err != nil {
		return nil, err
	}
	if n.parties, err = plumb.NewSpace(); err != nil {
		n.relay.Close()
		return nil, err
	}
	if err := n.connect(c); err != nil {
		n.close()
		return nil, fmt.Errorf("joining the namespaces: %w", err)
	}
	return n, nil
}

func (n *network) connect(c cores) error {
	var there *os.File
	if err := n.parties.Do(func() (err error) {
		there, err = os.Open("/proc/thread-self/ns/net")
		return err
	}); err != nil {
		return err
	}
	defer there.Close()
	// The far end's name is unique, as its threads are found by it.
	far := fmt.Sprintf("h%06x", rand.N(1<<24))
	near := &netlink.Veth{LinkAttrs: netlink.NewLinkAttrs(), PeerName: far, PeerNamespace: netlink.NsFd(there.Fd())}
	queues := slices.Max(c.generators) + 1 // a raw socket picks the queue with its core's number
	near.Name, near.HardwareAddr, near.NumRxQueues, near.NumTxQueues, near.TxQLen = "card0", relayMAC, queues, queues, sendQueue
	if err := n.relay.Do(func() error {
		if err := netlink.LinkAdd(near); err != nil {
			return err
		}
		if !n.plain {
			if err := imitateCard(near, c); err != nil {
				return err
			}
		}
		return addressRelay(near, n.addr.Addr())
	}); err != nil {
		return err
	}
	return n.parties.Do(func() error {
		link, err := netlink.LinkByName(far)
		if err != nil {
			return err
		}
		n.farEnd = link.Attrs().Index
		if err := errors.Join(netlink.AddrAdd(link, onLink(hostIP)), netlink.LinkSetUp(link)); err != nil || n.plain {
			return err
		}
		return imitateWire(far, c.sinks)
	})
}

// addressRelay puts the relay behind a gateway, like any host.
func addressRelay(eth netlink.Link, addr netip.Addr) error {
	route := func(parties string) error {
		_, to, _ := net.ParseCIDR(parties)
		return netlink.RouteAdd(&netlink.Route{LinkIndex: eth.Attrs().Index, Dst: to, Gw: gatewayIP.AsSlice()})
	}
	return errors.Join(
		netlink.AddrAdd(eth, &netlink.Addr{IPNet: netlink.NewIPNet(addr.AsSlice()), Peer: onLink(gatewayIP).IPNet, Broadcast: net.IPv4zero}),
		netlink.LinkSetUp(eth),
		netlink.NeighAdd(&netlink.Neigh{LinkIndex: eth.Attrs().Index, State: netlink.NUD_PERMANENT,
			IP: gatewayIP.AsSlice(), HardwareAddr: gatewayMAC}),
		route("198.18.128.0/17"), route("198.19.0.0/16"))
}

// rest is how long the far end sleeps when nothing is due.
func (n *network) rest() time.Duration {
	if n.plain {
		return 2 * time.Millisecond
	}
	return rest
}

func onLink(a netip.Addr) *netlink.Addr {
	return &netlink.Addr{IPNet: &net.IPNet{IP: a.AsSlice(), Mask: net.CIDRMask(29, 32)}}
}

func (n *network) close() {
	n.relay.Close()
	n.parties.Close()
}

// packetSocket opens a raw socket on the parties' device. With protocol 0 it only sends.
func (n *network) packetSocket(protocol uint16, configure func(fd int) error) (fd int, err error) {
	err = n.parties.Do(func() (err error) {
		fd, err = unix.Socket(unix.AF_PACKET, unix.SOCK_RAW|unix.SOCK_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return 0, err
	}
	swapped := protocol<<8 | protocol>>8
	if err := errors.Join(unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: swapped, Ifindex: n.farEnd}), configure(fd)); err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}
