package networks

import (
	"fmt"
	"testing"

	"github.com/harborline/harborline/internal/proving/lab/isp"
)

func TestEveryFamilyCallsEveryOtherThroughARelayWithBoth(t *testing.T) {
	n := newInternet(t, both)
	for name, c := range map[string]struct {
		ours, theirs family
		noUDP        bool
	}{
		"IPv6 with IPv4": {ipv6, ipv4, false}, "IPv6 with both": {ipv6, both, false},
		"IPv6 with IPv6": {ipv6, ipv6, false}, "IPv6 without UDP": {ipv6, ipv4, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, l := n.home(t, c.ours)
			theirs, _ := n.home(t, c.theirs)
			n.only(t, l, c.noUDP)
			n.call(ours, plan{}, theirs).hangUp()
		})
	}
}

// only leaves a link either TLS or UDP to the relays, so that the other cannot stand in for it.
func (n *internet) only(t *testing.T, l link, tls bool) {
	n.drop(t, both, fmt.Sprintf("iif %s ipproto %s dport 7500-7599", l.port, map[bool]string{true: "udp", false: "tcp"}[tls]))
}

func (n *internet) startNAT64() {
	n.keep(n.routerWith("tayga").StartNAT64())
	n.drop(n.router.t, ipv4, "from "+isp.NAT64Pool+" to 198.19.0.0/16") // or the calls would go direct
	n.drop(n.router.t, ipv4, "from 198.19.0.0/16 to "+isp.NAT64Pool)
}

func TestAPartyBehindNAT64ReachesAClusterWithOnlyIPv4(t *testing.T) {
	n := newInternet(t, ipv4)
	n.startNAT64()
	for name, c := range map[string]struct {
		url   string
		noUDP bool
	}{"by name": {byName, false}, "by address": {byIPv4, false}, "without UDP": {byName, true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, l := n.home(t, ipv6)
			ours.nameServers = []string{dns64}
			theirs, _ := n.home(t, ipv4)
			n.only(t, l, c.noUDP)
			n.call(ours, plan{URL: c.url}, theirs).hangUp()
		})
	}
}

func TestACallChangesFamilyWhenIPv4Fails(t *testing.T) {
	n := newInternet(t, both)
	for name, lost := range map[string][]string{"both ways": {"from", "to"}, "outward": {"from"}, "inward": {"to"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours, l := n.home(t, both)
			theirs, _ := n.home(t, both)
			n.only(t, l, false)
			parties := n.call(ours, plan{}, theirs)
			for _, way := range lost {
				n.drop(t, ipv4, way+" "+l.ip4)
			}
			parties.play()
			parties.hangUp()
		})
	}
	t.Run("from the start", func(t *testing.T) {
		t.Parallel()
		ours, l := n.home(t, both)
		theirs, _ := n.home(t, both)
		n.only(t, l, false)
		n.drop(t, ipv4, "from "+l.ip4)
		n.call(ours, plan{}, theirs).hangUp()
	})
}

func TestACallFailsOverToARelayInTheOtherFamily(t *testing.T) {
	for dies, name := range []string{"IPv4", "IPv6"} {
		t.Run(name+" dies", func(t *testing.T) {
			t.Parallel()
			n := newInternet(t, ipv4, ipv6)
			ours, _ := n.home(t, both)
			theirs, _ := n.home(t, both)
			parties := n.call(ours, plan{}, theirs)
			n.relays[dies].Process.Kill()
			parties.play()
			parties.hangUp()
		})
	}
}
