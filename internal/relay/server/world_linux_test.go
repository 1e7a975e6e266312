package server

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/need"
)

// routedWorld is a relay with two interfaces that does not route, and on each a
// gateway with the parties behind it, whose hardware address it has yet to find.
//
// Checksums are computed and verified in software, except that side 1 leaves
// its own unfinished, as a container on the relay's host would.
func routedWorld(t *testing.T) world {
	need.Root(t)
	space := func() *plumb.Space {
		s, err := plumb.NewSpace()
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(s.Close)
		return s
	}
	w := world{relay: space().Do, v4: netip.MustParseAddr("198.18.0.1"), v6: netip.MustParseAddr("2001:db8:0::1")}
	for i := range w.sides {
		w.sides[i] = space().Do
		if err := w.connect(i); err != nil {
			t.Fatal(err)
		}
	}
	return w
}

func (w world) connect(i int) error {
	var side *os.File
	if err := w.sides[i](func() (err error) {
		side, err = os.Open("/proc/thread-self/ns/net")
		return err
	}); err != nil {
		return err
	}
	defer side.Close()
	name := fmt.Sprint("eth", i)
	ip := func(format string) *net.IPNet { return must(netlink.ParseIPNet(fmt.Sprintf(format, i))) }
	near, gateway := []*net.IPNet{ip("198.18.%d.1/24"), ip("2001:db8:%d::1/64")}, []*net.IPNet{ip("198.18.%d.2/24"), ip("2001:db8:%d::2/64")}
	parties := []*net.IPNet{ip("198.19.%d.9/32"), ip("2001:db8:f%d::9/128")}
	return errors.Join(w.relay(func() error {
		return errors.Join(
			netlink.LinkAdd(&netlink.Veth{LinkAttrs: netlink.LinkAttrs{Name: name, NumRxQueues: 3, NumTxQueues: 3}, PeerName: name, PeerNamespace: netlink.NsFd(side.Fd())}),
			bringUp(name, near), plumb.SetFeature(name, unix.ETHTOOL_STXCSUM, 0))
	}), w.sides[i](func() error {
		return errors.Join(bringUp(name, append(parties, gateway...)), plumb.SetFeature(name, unix.ETHTOOL_STXCSUM, uint32(i)),
			netlink.RouteAdd(&netlink.Route{Dst: must(netlink.ParseIPNet(w.v4.String() + "/32")), Gw: near[0].IP, Src: parties[0].IP}),
			netlink.RouteAdd(&netlink.Route{Dst: must(netlink.ParseIPNet(w.v6.String() + "/128")), Gw: near[1].IP, Src: parties[1].IP}))
	}), w.relay(func() error {
		return errors.Join(netlink.RouteAdd(&netlink.Route{Dst: parties[0], Gw: gateway[0].IP}), netlink.RouteAdd(&netlink.Route{Dst: parties[1], Gw: gateway[1].IP}))
	}))
}

func bringUp(name string, addrs []*net.IPNet) error {
	link, err := netlink.LinkByName(name)
	if err != nil {
		return err
	}
	for _, setting := range []string{"accept_dad", "disable_ipv6"} {
		err = errors.Join(err, os.WriteFile("/proc/sys/net/ipv6/conf/"+name+"/"+setting, []byte("0"), 0))
	}
	err = errors.Join(err, netlink.LinkSetUp(link))
	for _, a := range addrs {
		err = errors.Join(err, netlink.AddrAdd(link, &netlink.Addr{IPNet: a, Flags: unix.IFA_F_NODAD}))
	}
	return err
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestTheKernelPathFollowsAChangeOfNextHop(t *testing.T) {
	need.TimeOrCI(t)
	onEveryPath(t, func(r *rig) {
		if r.path != Kernel {
			return
		}
		r.start()
		a, b := r.seated(1, 0), r.seated(1, 1)
		a.reachInKernel(b)
		r.replaceGateway(net.HardwareAddr{2, 0, 0, 0, 0, 9})
		a.reachInKernel(b) // though b asks nothing, and so gets no reply to learn from
	})
}

// replaceGateway gives side 1 a new hardware address.
func (r *rig) replaceGateway(with net.HardwareAddr) {
	r.must(r.sides[1](func() error {
		return netlink.LinkSetHardwareAddr(must(netlink.LinkByName("eth1")), with)
	}))
	r.must(r.relay(func() error { // as its announcement would
		for _, n := range must(netlink.NeighList(must(netlink.LinkByName("eth1")).Attrs().Index, netlink.FAMILY_ALL)) {
			_ = netlink.NeighDel(&n)
		}
		return nil
	}))
}
