package networks

import (
	"encoding/binary"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/proving/lab/isp"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestNamesHoldUpNoNetworkThatWorks(t *testing.T) {
	n := newInternet(t, ipv4)
	// A phone's Wi-Fi has the default route, and the first name server.
	phone := func(t *testing.T) (ours, theirs *host, wifi link) {
		t.Parallel()
		ours = newHost(t, deadDNS, dns4)
		wifi = n.plug(ours, "wlan0", ipv4)
		n.plug(ours, "wwan0", ipv4)
		theirs, _ = n.home(t, ipv4)
		return ours, theirs, wifi
	}
	t.Run("Wi-Fi is dead", func(t *testing.T) {
		ours, theirs, wifi := phone(t)
		n.unplug(t, wifi)
		n.call(ours, plan{}, theirs).hangUp()
	})
	t.Run("Wi-Fi dies", func(t *testing.T) {
		ours, theirs, wifi := phone(t)
		parties := n.call(ours, plan{}, theirs)
		n.unplug(t, wifi)
		parties.play()
		parties.hangUp()
	})
	t.Run("only the application knows the name server", func(t *testing.T) {
		ours, theirs, _ := phone(t)
		ours.nameServers = []string{deadDNS}
		n.call(ours, plan{Supplied: map[string]netip.Addr{"wwan0": netip.MustParseAddr(dns4)}}, theirs).hangUp()
	})
	t.Run("no name server answers, but one did for the last call", func(t *testing.T) {
		ours, theirs, _ := phone(t)
		device := plan{Options: harborline.Options{Outbox: t.TempDir()}}
		n.call(ours, device, theirs).hangUp()
		ours.nameServers = []string{deadDNS}
		n.call(ours, device, theirs).hangUp()
	})
}

// A C program frees what its binder needs once the call is closed.
func TestNoLookUpOutlivesItsCall(t *testing.T) {
	need.Time(t)
	t.Parallel()
	n := newInternet(t)
	h, _ := n.home(t, ipv4)
	h.nameServers = []string{deadDNS}
	p := n.dial(h, newCall(), "tech", plan{Supplied: map[string]netip.Addr{"eth0": netip.MustParseAddr(deadDNS)}, Abandon: true})
	p.awaitBlocked()
	p.input.Close()
	for n := range p.output {
		if n.LateSocket {
			t.Fatal("a socket was handed to the application over a second after Close")
		}
	}
}

func TestANetworkThatIsRuledOutCarriesNothing(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	for name, only := range map[string]plan{
		"by name":            {Options: harborline.Options{Networks: []string{"wlan0"}}},
		"by the application": {Supplied: map[string]netip.Addr{"wlan0": netip.MustParseAddr(dns4)}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours := newHost(t, dns4)
			n.plug(ours, "wwan0", ipv4)
			n.plug(ours, "wlan0", ipv4)
			theirs, _ := n.home(t, ipv4)
			sent := ours.watch("wwan0")
			n.call(ours, only, theirs).hangUp()
			for _, packet := range sent() {
				// Once the call's sockets are closed, the kernel refuses late packets for them by the default route.
				const protocolAt, tcpFlagsAt, reset = 9, 33, 4
				if p := packet[protocolAt]; p != unix.IPPROTO_ICMP && (p != unix.IPPROTO_TCP || packet[tcpFlagsAt]&reset == 0) {
					t.Fatalf("it carried %x", packet)
				}
			}
		})
	}
}

// watch returns a function that gives the IPv4 packets which have left by an interface, and those of IPv6 but for ICMP's.
func (h *host) watch(name string) func() [][]byte {
	var tap int
	check(h.t, h.space.Do(func() error {
		i, err := net.InterfaceByName(name)
		if err != nil {
			return err
		} else if tap, err = unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0); err != nil {
			return err
		}
		return unix.Bind(tap, &unix.SockaddrLinklayer{Ifindex: i.Index, Protocol: binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})})
	}))
	h.t.Cleanup(func() { unix.Close(tap) })
	return func() (sent [][]byte) {
		for {
			packet := make([]byte, 64)
			_, from, err := unix.Recvfrom(tap, packet, 0)
			if err != nil {
				return sent
			} else if from.(*unix.SockaddrLinklayer).Pkttype == unix.PACKET_OUTGOING && (packet[0]>>4 == 4 || isTransport6(packet)) {
				sent = append(sent, packet)
			}
		}
	}
}

func isTransport6(packet []byte) bool {
	const nextHeaderAt = 6
	return packet[0]>>4 == 6 && (packet[nextHeaderAt] == unix.IPPROTO_UDP || packet[nextHeaderAt] == unix.IPPROTO_TCP)
}

func TestAQuickNameServerWithNoDNS64HidesNoPrefix(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	n.startNAT64()
	const slow = "2001:db8:53::65"
	n.router.sh("ip addr add %s dev lo nodad", slow)
	n.keep(isp.NameServer{DNS64: true, Delay: 100 * time.Millisecond, Find: func(string) (_, _ netip.Addr) { return }}.Start(n.router.space, slow))
	ours, _ := n.home(t, ipv6)
	ours.nameServers = []string{dns6, slow}
	theirs, _ := n.home(t, ipv4)
	began := time.Now()
	parties := n.call(ours, plan{URL: byIPv4}, theirs)
	if took := time.Since(began); took > 15*time.Second { // it can start by luck in the end
		t.Errorf("the call took %v to start", took)
	}
	parties.hangUp()
}

func TestAPartyThatRulesOutANetworkPassesSystemdsStubByAndNoOtherForwarder(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	for _, c := range [][2]string{{"127.0.0.53", "wwan0"}, {"127.0.0.53", "br-lan"}, {"172.17.0.1", "wwan0"}} {
		at, other, wanted := c[0], c[1], c[0] == "172.17.0.1"
		t.Run(at+" beside "+other, func(t *testing.T) {
			t.Parallel()
			ours := newHost(t, at)
			ours.behindStub = []string{deadDNS, deadDNS, deadDNS, dns4}
			n.plug(ours, "wlan0", ipv4)
			n.plug(ours, other, ipv4)
			ours.sh("ip link add docker0 type bridge; ip addr add 172.17.0.1/16 dev docker0; ip link set docker0 up")
			var asked atomic.Bool
			n.keep(isp.NameServer{Find: func(string) (four, _ netip.Addr) {
				asked.Store(true)
				return netip.MustParseAddr(servers4), netip.Addr{}
			}}.Start(ours.space, at))
			theirs, _ := n.home(t, ipv4)
			n.call(ours, plan{Options: harborline.Options{Networks: []string{"wlan0"}}}, theirs).hangUp()
			if asked.Load() != wanted {
				t.Errorf("asked is %v", !wanted)
			}
		})
	}
}
