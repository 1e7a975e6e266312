package lab

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"strings"

	"github.com/harborline/harborline/internal/proving/lab/fabric"
	"github.com/harborline/harborline/internal/proving/lab/isp"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// proxyAddr is the same on every network that has a proxy, since a party can name only one.
var proxyAddr = netip.MustParseAddrPort("198.19.54.1:3128")

// buildAddressing adds IPv6, name servers, NAT64 and proxies to the machines, if the scenario speaks of any.
func (l *lab) buildAddressing() (err error) {
	if !l.scenario.HasAddressing() {
		return nil
	}
	for _, n := range slices.Concat(l.coordinators, l.relays) {
		err = errors.Join(err, n.AddIPv6())
	}
	l.eachNetwork(func(party string, network scenario.Network, port *fabric.Port) {
		if err == nil {
			err = l.equip(l.nodes[party], network, port)
		}
	})
	return err
}

// equip sets up the router of one of a party's networks.
func (l *lab) equip(party *node, network scenario.Network, p *fabric.Port) (err error) {
	if network.Family.Has6() {
		if err := p.AddIPv6(!network.Family.Has4()); err != nil {
			return fmt.Errorf("setting up IPv6: %w", err)
		}
	}
	router := isp.Router{Space: p.Router(), NameServer: proxyAddr.Addr().String()}
	if router.Dir, err = os.MkdirTemp(l.disks, "router"); err != nil {
		return err
	}
	switch {
	case network.Family == scenario.NAT64:
		err = l.keep(router.StartNAT64())
	case network.Proxy:
		party.env = []string{fmt.Sprintf("HTTPS_PROXY=http://%s:%s@%s", isp.ProxyUser, isp.ProxyPassword, proxyAddr)}
		err = errors.Join(p.Wall(), isp.Shell(router.Space, "ip addr add %s dev lo", proxyAddr.Addr()),
			l.keep(isp.NameServer{Find: l.find}.Start(router.Space, router.NameServer)), l.keep(router.StartProxy(proxyAddr, port)))
	}
	return errors.Join(err, l.serveNames(party, network, p))
}

// serveNames gives a network its name server, which no other network reaches.
func (l *lab) serveNames(party *node, network scenario.Network, p *fabric.Port) error {
	subnet := "198.19.53."
	if !network.Family.Has4() {
		subnet = "2001:db8:ffff:53::"
	}
	at := fmt.Sprint(subnet, len(party.nameServers)+1)
	party.nameServers = append(party.nameServers, at)
	server := isp.NameServer{Find: l.find, DNS64: network.Family == scenario.NAT64}
	if dns := network.DNS; dns != nil && dns.Dead {
		return isp.Shell(p.Router(), "ip route add blackhole %s", at)
	} else if dns != nil {
		server.Delay = dns.Delay
	}
	return errors.Join(isp.Shell(p.Router(), "ip addr add %s dev lo nodad", at), l.keep(server.Start(p.Router(), at)))
}

// keep has a service, if it started, stopped when the run ends.
func (l *lab) keep(stop func(), err error) error {
	if err == nil {
		l.services = append(l.services, stop)
	}
	return err
}

func hostName(coordinator int) string { return fmt.Sprintf("c%d.test", coordinator) }

func (l *lab) find(name string) (four, six netip.Addr) {
	for i, n := range l.coordinators {
		if name == hostName(i)+"." {
			four, six = n.Addr, n.Addr6
		}
	}
	return four, six
}

// partyURL is how parties know the coordinators.
func (l *lab) partyURL() string {
	if !l.scenario.HasAddressing() {
		return l.url()
	}
	var urls []string
	for i := range l.coordinators {
		urls = append(urls, fmt.Sprintf("https://%s:%d", hostName(i), port))
	}
	return strings.Join(urls, ",")
}

var bothFamilies = netip.AddrPortFrom(netip.IPv6Unspecified(), port)

// listenArgs has a relay serve parties in its family. It reaches the coordinators by IPv4 in any case.
func (n *node) listenArgs(f scenario.Family) []string {
	switch f {
	case scenario.Both:
		return []string{flag("listen", bothFamilies), flag("advertise", n.addr()), flag("advertise6", n.Addr6)}
	case scenario.IPv6:
		return []string{flag("listen", netip.AddrPortFrom(n.Addr6, port))}
	}
	return []string{flag("listen", n.addr())}
}
