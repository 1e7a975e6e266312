package networks

import (
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline"
)

// Each script sends everything by the link DEV, whose router is VIA. That link stands in for a VPN's tunnel.
var fullTunnels = map[string]struct{ device, script string }{
	"a default route": {"tun0", "ip route add default via VIA metric 0"},
	"two halves":      {"corp", "ip route add 0.0.0.0/1 via VIA; ip route add 128.0.0.0/1 via VIA"},
	"policy rules": {"corp", `ip route add default via VIA table 51820
		ip rule add not fwmark 51820 table 51820; ip rule add table main suppress_prefixlength 0`},
}

// A tunnelled is a party's host with a bare network of both families, and a link that has no route until a script gives it one.
type tunnelled struct {
	*host
	bare, tunnel link
}

func (n *internet) tunnelled(t *testing.T, device string) tunnelled {
	h, bare := n.home(t, both)
	tunnel := n.plug(h, device, ipv4)
	h.sh("ip route del default dev %s", device)
	return tunnelled{h, bare, tunnel}
}

func (h tunnelled) reroute(script string) {
	h.t.Helper()
	h.sh("%s", strings.ReplaceAll(script, "VIA", strings.TrimSuffix(h.tunnel.ip4, "2")+"1"))
}

// neighbour is a host that the parties on these links can reach directly.
func (n *internet) neighbour(t *testing.T, of ...link) (*host, link) {
	h, own := n.home(t, both)
	for _, l := range of {
		n.route(t, "ip rule add pref 10 from %s to %s lookup main; ip rule add pref 10 from %[2]s to %[1]s lookup main", l.ip4, own.ip4)
	}
	return h, own
}

// destinations leaves out what the kernel sends for sockets that have closed: ICMP, and TCP that carries nothing.
func destinations(packets [][]byte) (all []string) {
	for _, p := range packets {
		to, protocol, length, head := netip.AddrFrom4([4]byte(p[16:])), p[9], int(p[2])<<8+int(p[3])-20, p[20:]
		if p[0]>>4 == 6 {
			to, protocol, length, head = netip.AddrFrom16([16]byte(p[24:])), p[6], int(p[4])<<8|int(p[5]), p[40:]
		}
		const syn = 2
		speaks := protocol == unix.IPPROTO_TCP && (head[13]&syn != 0 || length > int(head[12]>>4)*4)
		if (protocol == unix.IPPROTO_UDP || speaks) && !slices.Contains(all, to.String()) {
			all = append(all, to.String())
		}
	}
	return all
}

func TestACallStaysInsideItsVPN(t *testing.T) {
	t.Parallel()
	n := newInternet(t, both)
	for name, vpn := range fullTunnels {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours := n.tunnelled(t, vpn.device)
			n.plug(ours.host, "wwan0", both)
			ours.reroute(vpn.script)
			theirs, _ := n.neighbour(t, ours.bare, ours.tunnel)
			first, second, told := ours.watch("eth0"), ours.watch("wwan0"), theirs.watch("eth0")
			n.call(ours.host, plan{}, theirs).hangUp()
			if to := destinations(append(first(), second()...)); len(to) > 0 {
				t.Errorf("it went around the VPN to %v", to)
			}
			if slices.Contains(destinations(told()), ours.bare.ip4) {
				t.Error("the other party was told the bare address")
			}
		})
		t.Run(name+", from the middle of the call", func(t *testing.T) {
			t.Parallel()
			ours := n.tunnelled(t, vpn.device)
			theirs, _ := n.neighbour(t, ours.bare, ours.tunnel)
			parties := n.call(ours.host, plan{}, theirs)
			ours.reroute(vpn.script)
			parties.play()
			sent := ours.watch("eth0")
			parties.play()
			parties.hangUp()
			// TCP may repeat what it sent before, to servers that have seen the address.
			sentAfter := slices.DeleteFunc(sent(), func(p []byte) bool { return p[9] == unix.IPPROTO_TCP && p[33]&2 == 0 })
			if to := destinations(sentAfter); len(to) > 0 {
				t.Errorf("it went around the VPN to %v", to)
			}
		})
	}
}

func TestAServerOutsideTheVPNGivesAwayNoAddress(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	ours := n.tunnelled(t, "tun0")
	theirs, at := n.neighbour(t, ours.bare, ours.tunnel)
	gateway := strings.TrimSuffix(ours.bare.ip4, "2") + "1"
	ours.reroute(fullTunnels["two halves"].script + "; ip route add " + servers4 + " via " + gateway + "; ip route add " + at.ip4 + " via " + gateway)
	sent, told := ours.watch("eth0"), theirs.watch("eth0")
	n.call(ours.host, plan{}, theirs).hangUp()
	if to := destinations(sent()); !slices.Equal(to, []string{servers4}) {
		t.Errorf("the bare network led to %v, want only the servers", to)
	}
	if slices.Contains(destinations(told()), ours.bare.ip4) {
		t.Error("the other party was told the bare address")
	}
}

func TestAPartyUnderAVPNReachesAClusterOnItsOwnMachine(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	ours := tunnelled{host: n.servers, tunnel: n.plug(n.servers, "tun0", ipv4)}
	ours.reroute(fullTunnels["two halves"].script)
	n.call(ours.host, plan{URL: byIPv4}, ours.host).hangUp()
}

func TestASplitTunnelCarriesWhatIsRoutedIntoItAndNothingElse(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	for _, device := range []string{"tun0", "corp"} {
		for _, inside := range []string{"the servers", "the other party"} {
			t.Run(device+" with "+inside, func(t *testing.T) {
				t.Parallel()
				ours := n.tunnelled(t, device)
				theirs, at := n.neighbour(t, ours.bare, ours.tunnel)
				routed := map[string]string{"the servers": servers4, "the other party": at.ip4}[inside]
				ours.reroute("ip route add " + routed + " via VIA")
				bare, tunnel := ours.watch("eth0"), ours.watch(device)
				n.call(ours.host, plan{URL: byIPv4}, theirs).hangUp()
				if slices.Contains(destinations(bare()), routed) {
					t.Errorf("it went around the tunnel to %s", inside)
				}
				if to := destinations(tunnel()); slices.ContainsFunc(to, func(a string) bool { return a != routed }) {
					t.Errorf("the tunnel is for %s, and carried packets to %v", routed, to)
				}
			})
		}
	}
}

func TestAVPNThatIsDownStillBarsTheBareNetwork(t *testing.T) {
	t.Parallel()
	n := newInternet(t, both)
	ours := n.tunnelled(t, "tun0")
	ours.reroute("ip route add unreachable default table 7; ip rule add table 7")
	sent := ours.watch("eth0")
	theirs, _ := n.home(t, ipv4)
	call := newCall()
	parties := pair{n.dial(ours.host, call, "tech", plan{URL: byIPv4}), n.dial(theirs, call, "clinic", plan{})}
	time.Sleep(time.Second)
	ours.reroute("ip route replace default via VIA table 7")
	parties.play()
	parties.hangUp()
	if to := destinations(sent()); len(to) > 0 {
		t.Errorf("it went around the VPN to %v", to)
	}
}

func TestAnApplicationMayGoAroundAVPNByNamingANetwork(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	ours := n.tunnelled(t, "tun0")
	ours.reroute(fullTunnels["two halves"].script)
	n.unplug(t, ours.tunnel)
	theirs, _ := n.home(t, ipv4)
	n.call(ours.host, plan{Options: harborline.Options{Networks: []string{"eth0"}}}, theirs).hangUp()
}

// Android lets a VPN allow its sockets to be bound to another network.
func TestASuppliedVPNRulesOutTheOtherSuppliedNetworks(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	ours := n.tunnelled(t, "vpn")
	ours.reroute(fullTunnels["two halves"].script)
	theirs, _ := n.home(t, ipv4)
	sent, server := ours.watch("eth0"), netip.MustParseAddr(dns4)
	n.call(ours.host, plan{URL: byIPv4, Supplied: map[string]netip.Addr{"eth0": server, "vpn": server}}, theirs).hangUp()
	if to := destinations(sent()); len(to) > 0 {
		t.Errorf("it went around the VPN to %v", to)
	}
}
