//go:build !android

package transport

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/harborline/harborline/internal/proving/lab/isp"
	"github.com/harborline/harborline/internal/proving/need"
)

func (p phone) sh(script string) {
	need.Program(p.t, "ip")
	p.must(p.routers["lte"].Up())
	p.must(p.routers["wifi"].Up())
	p.finds("lte", "wifi")
	p.must(isp.Shell(p.space, "%s", script))
}

// usesOnly fails if any other network would be used.
func (p phone) usesOnly(name string) {
	p.space.Do(func() error {
		if found := (&Access{Networks: AnyOf{}, Coordinators: []string{faraway.String()}}).List(); slices.ContainsFunc(found, func(i Interface) bool { return i.Name != name }) {
			p.t.Errorf("it would use %v", found)
		}
		return nil
	})
}

// Its route is a default one like any other's. Nothing holds the device open, so it is not running itself.
func TestATunnelIsKnownByItsKindWhateverItsName(t *testing.T) {
	_, err := os.Stat("/dev/net/tun")
	need.That(t, err == nil, "/dev/net/tun")
	for _, name := range []string{"office", "ethz", "wlan-home", "cellar"} {
		t.Run(name, func(t *testing.T) {
			p := newPhone(t)
			p.sh(strings.ReplaceAll("ip tuntap add DEV mode tun; ip addr add 10.8.0.2/24 dev DEV; ip link set DEV up; ip route add default dev DEV metric 1", "DEV", name))
			p.usesOnly(name)
		})
	}
}

// A kill switch does that while its tunnel is down. A dummy device is more usual, but not every kernel has one.
func TestARouteIntoADeviceThatLeadsNowhereBarsTheOtherNetworks(t *testing.T) {
	p := newPhone(t)
	p.sh("ip link set lo up; ip route add default dev lo metric 1")
	p.usesOnly("lo")
}

func TestASecondNetworkIsKeptWhereNoVPNRulesItOut(t *testing.T) {
	for name, script := range map[string]string{
		"only the coordinators are in a tunnel": "ip link add tun0 type veth peer name far; ip addr add 10.8.0.2/24 dev tun0; ip link set far up; ip link set tun0 up; ip route add 198.18.0.0/24 dev tun0",
		"only reserved addresses are discarded": "ip route add blackhole 192.0.2.0/24",
	} {
		t.Run(name, func(t *testing.T) {
			need.Fix(t, "LC1")
			p := newPhone(t)
			p.sh(script)
			p.space.Do(func() error {
				found := (&Access{Networks: AnyOf{}, Coordinators: []string{faraway.String()}}).List()
				for _, want := range []string{"lte", "wifi"} {
					if !slices.ContainsFunc(found, func(i Interface) bool { return i.Name == want }) {
						t.Errorf("%s may lead to a relay, and is not among %v", want, found)
					}
				}
				return nil
			})
		})
	}
}

func TestWithNoTableToReadTheRouteIsFoundByItsSource(t *testing.T) {
	p := newPhone(t)
	p.sh("ip link add utun3 type veth peer name far; ip addr add 10.8.0.2/24 dev utun3; ip link set far up; ip link set utun3 up; ip route add 198.18.0.0/24 dev utun3")
	p.space.Do(func() error {
		var r routes
		for _, to := range []netip.Addr{faraway.Addr(), anywhere[0], anywhere[1]} {
			got, want := r.askBySource(to), r.ask(to)
			if want.bits = 0; got != want || got.tunnel != (to == faraway.Addr()) {
				t.Errorf("the route to %v is %+v, and the kernel's table says %+v", to, got, want)
			}
		}
		return nil
	})
}

// BenchmarkAVerdict is what each destination costs, four times a second.
func BenchmarkAVerdict(b *testing.B) {
	var r routes
	for b.Loop() {
		r.ask(anywhere[0])
	}
}
