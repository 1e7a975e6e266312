package plumb

import (
	"errors"
	"net/netip"

	"github.com/vishvananda/netlink"
)

// gateway6 is the next hop on every cable.
var gateway6 = netip.MustParseAddr("fe80::1")

// enable6 turns IPv6 on for a device, whose addresses then serve at once.
func (s *Space) enable6(device string) error {
	return s.Do(func() error {
		return errors.Join(sysctl("ipv6/conf/"+device+"/accept_dad", "0"), sysctl("ipv6/conf/"+device+"/disable_ipv6", "0"))
	})
}

// AddIPv6 gives the interface that NewTap made a default route for IPv6, and the address if that is valid.
func (s *Space) AddIPv6(addr netip.Addr) error {
	dev, err := s.netlink.LinkByName("eth0")
	if err != nil {
		return err
	}
	index := dev.Attrs().Index
	err = errors.Join(s.enable6("eth0"),
		s.netlink.NeighAdd(&netlink.Neigh{LinkIndex: index, State: netlink.NUD_PERMANENT, IP: gateway6.AsSlice(), HardwareAddr: gatewayMAC}),
		s.netlink.RouteAdd(&netlink.Route{LinkIndex: index, Gw: gateway6.AsSlice()}))
	if err == nil && addr.IsValid() {
		err = s.netlink.AddrAdd(dev, &netlink.Addr{IPNet: alone(addr)})
	}
	return err
}

// AddIPv6 gives the party's interface a public IPv6 address from the next Up. With only, it has no other.
func (r *Router) AddIPv6(addr netip.Addr, only bool) error {
	inside, err := r.own.netlink.LinkByName("inside")
	if err != nil {
		return err
	}
	if only {
		r.addrs = nil
	}
	return errors.Join(r.party.enable6(r.dev.Attrs().Name), r.own.enable6("inside"), r.own.enable6("default"), r.own.AddIPv6(netip.Addr{}),
		r.own.Do(func() error { return sysctl("ipv6/conf/all/forwarding", "1") }), r.assign(inside, addr))
}
