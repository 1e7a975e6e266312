//go:build !android

package transport

import (
	"errors"
	"net"
	"net/netip"
	"regexp"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// widest is the longest prefix that is taken for a piece of a default route, such as OpenVPN's two halves, or 2000::/3.
const widest = 8

// ask asks the kernel, which follows its policy rules too.
func (r *routes) ask(to netip.Addr) route {
	taken, err := lookUpRoute(to, netlink.RouteGetOptions{})
	switch {
	case errors.Is(err, unix.ENETUNREACH):
		return route{}
	case errors.Is(err, unix.EHOSTUNREACH), errors.Is(err, unix.EINVAL), errors.Is(err, unix.EACCES): // unreachable, blackhole, prohibit
		return route{barred: true}
	case err != nil:
		return r.askBySource(to)
	}
	found := route{index: taken.LinkIndex, home: taken.Type == unix.RTN_LOCAL}
	link, _ := netlink.LinkByIndex(found.index)
	if !found.home && leadsNowhere(link) {
		return route{barred: true}
	}
	found.from, _ = netip.AddrFromSlice(taken.Src)
	found.from = found.from.Unmap()
	if entry, err := lookUpRoute(to, netlink.RouteGetOptions{FIBMatch: true}); err == nil {
		found.bits = bitsOf(entry)
	}
	isHalf := found.bits > 0 && found.bits <= widest && !to.IsPrivate()
	overrides := taken.Table != unix.RT_TABLE_MAIN || isHalf
	found.tunnel = !found.home && (overrides || isTunnelLink(link))
	return found
}

// standsIn reports whether the interface has a route to an address that is as specific as the system's.
// With none, the kernel would still send a tied socket's packets, as if the address were next door.
func (i Interface) standsIn(to netip.Addr, system route) bool {
	has := func(from netip.Addr) bool {
		own, err := lookUpRoute(to, netlink.RouteGetOptions{FIBMatch: true, OifIndex: i.Index, SrcAddr: from.AsSlice()})
		isOwn := own.LinkIndex == i.Index || len(own.MultiPath) > 0
		return err == nil && isOwn && bitsOf(own) >= system.bits
	}
	return has(netip.Addr{}) || to.Is4() == i.Addr.Is4() && has(i.Addr) // a second network's routes may be in a table for its address
}

func lookUpRoute(to netip.Addr, ask netlink.RouteGetOptions) (netlink.Route, error) {
	found, err := netlink.RouteGetWithOptions(to.AsSlice(), &ask)
	if len(found) == 0 {
		return netlink.Route{}, errors.Join(err, errNoWay)
	}
	return found[0], nil
}

func bitsOf(r netlink.Route) (bits int) {
	if r.Dst != nil {
		bits, _ = r.Dst.Mask.Size()
	}
	return bits
}

// leadsNowhere is for a device that discards, where some VPNs' kill switches send the default route.
func leadsNowhere(link netlink.Link) bool {
	return link != nil && (link.Type() == "dummy" || link.Attrs().Flags&net.FlagLoopback != 0)
}

func isTunnel(i Interface) bool {
	link, err := netlink.LinkByIndex(i.Index)
	if err != nil {
		return namedAsTunnel(i.Name)
	}
	return isTunnelLink(link)
}

// isTunnelLink goes by the device's kind, or else its name.
func isTunnelLink(link netlink.Link) bool {
	if link == nil { // it has just gone
		return false
	}
	name := link.Attrs().Name
	return namedAsTunnel(name) || slices.Contains(tunnelKinds, link.Type()) && !plainName.MatchString(name)
}

// plainName is what systems call a container's network, a modem and 464XLAT, whose devices may be of a tunnel's kind.
// The whole name must match, since users name their VPNs as they like.
var plainName = regexp.MustCompile(`^((eth|wlan|wwan)\d+|clat\d*(-.*)?)$`)

var tunnelKinds = []string{"tuntap", "tun", "wireguard", "amneziawg", "ovpn", "ovpn-dco", "xfrm", "vti", "vti6", "ppp", "gre", "ip6gre", "ipip", "ip6tnl", "sit"}
