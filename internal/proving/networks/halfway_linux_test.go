package networks

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"github.com/harborline/harborline"
)

// pretenders take a connection, and fail its handshake without a certificate.
var pretenders = map[string]func(net.Conn){
	"closes":            func(c net.Conn) { c.Read(make([]byte, 4096)) },
	"sends an alert":    func(c net.Conn) { c.Read(make([]byte, 4096)); io.WriteString(c, "\x15\x03\x03\x00\x02\x02\x70") },
	"speaks plain HTTP": func(c net.Conn) { c.Read(make([]byte, 4096)); io.WriteString(c, "HTTP/1.1 302 Found\r\n\r\n") },
	"is silent":         func(c net.Conn) { io.Copy(io.Discard, c) },
}

// serve takes connections at an address of the host until the test ends.
func (h *host) serve(addr string, each func(net.Conn)) {
	var l net.Listener
	check(h.t, h.space.Do(func() (err error) { l, err = net.Listen("tcp4", addr); return err }))
	h.t.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				each(c)
			}()
		}
	}()
}

// behindPortal gives a host a Wi-Fi on which something else answers for the servers.
func (n *internet) behindPortal(h *host, pretend func(net.Conn)) {
	portal := newHost(h.t)
	h.sh(`ip link add wlan0 type veth peer name lan netns %d; ip link set wlan0 up
		ip addr add 192.168.1.2/24 dev wlan0; ip route add default via 192.168.1.1 metric %d`, portal.keeper.Process.Pid, n.links.Add(1))
	portal.sh("ip link set lan up; ip addr add 192.168.1.1/24 dev lan; ip addr add %s dev lan", servers4)
	for _, port := range []int{7400, 7401, 7402, 7500} {
		portal.serve(fmt.Sprint(servers4, ":", port), pretend)
	}
	h.sh("until ip link show wlan0 | grep -q 'state UP'; do sleep 0.05; done")
}

func TestNothingThatHalfWorksHidesAWayThatDoes(t *testing.T) {
	t.Parallel()
	n := newInternet(t, ipv4)
	n.startNAT64()
	onlyNAT64 := func(h *host) { h.nameServers = []string{dns64}; n.plug(h, "wlan0", ipv6) }
	cases := map[string]func(*host) plan{
		"a self-assigned address, beside NAT64": func(h *host) plan {
			onlyNAT64(h)
			h.sh("ip addr add 169.254.7.7/16 dev wlan0; ip route add default dev wlan0")
			return plan{}
		},
		"an address with no gateway, beside NAT64": func(h *host) plan {
			onlyNAT64(h)
			h.sh("ip addr add 192.168.77.7/24 dev wlan0")
			return plan{URL: byIPv4}
		},
		"a dead network, beside one that lists a local IPv6 address first": func(h *host) plan {
			n.unplug(h.t, n.plug(h, "eth0", both))
			onlyNAT64(h)
			h.sh("ip addr add fd12:3456::2/64 dev wlan0")
			return plan{}
		},
		"a coordinator's name that leads to this machine": func(h *host) plan {
			n.plug(h, "eth0", ipv4)
			return plan{URL: "localhost:7400,c1.test:7401,c2.test:7402"}
		},
		"the only coordinator is on this machine, and the relay is not": func(h *host) plan {
			n.plug(h, "eth0", ipv4)
			h.serve("127.0.1.1:7400", func(near net.Conn) {
				if far, err := n.servers.space.Dial(h.t.Context(), "tcp", servers4+":7400"); err == nil {
					go func() { io.Copy(far, near); far.Close() }()
					io.Copy(near, far)
				}
			})
			return plan{URL: "127.0.1.1:7400"}
		},
	}
	dropping := func(what string) func(*host) {
		return func(h *host) { n.drop(h.t, ipv4, "from "+n.plug(h, "wlan0", ipv4).ip4+" "+what) }
	}
	broken := map[string]func(*host){
		"one that carries nothing":    func(h *host) { n.unplug(h.t, n.plug(h, "wlan0", both)) },
		"one with no UDP":             dropping("ipproto 17"),
		"one with no TCP":             dropping("ipproto 6"),
		"one with no gateway":         func(h *host) { n.plug(h, "wlan0", ipv4); h.sh("ip route del default dev wlan0") },
		"one with a dead name server": func(h *host) { n.plug(h, "wlan0", ipv4); h.nameServers = []string{deadDNS, dns4} },
	}
	for how, pretend := range pretenders {
		broken["a portal "+how] = func(h *host) { n.behindPortal(h, pretend) }
		cases["a proxy agrees, and "+how] = func(h *host) plan {
			n.plug(h, "eth0", ipv4)
			h.serve("127.0.0.1:3128", func(c net.Conn) {
				http.ReadRequest(bufio.NewReader(c))
				io.WriteString(c, "HTTP/1.1 200 OK\r\n\r\n")
				pretend(c)
			})
			return plan{Options: harborline.Options{Proxy: "127.0.0.1:3128"}}
		}
	}
	for what, plug := range broken {
		url := byName
		if strings.HasPrefix(what, "a portal") {
			url = byIPv4 // or its want of a name server would keep it out of the race
		}
		cases[what+", before a good network"] = func(h *host) plan {
			plug(h)
			n.plug(h, "wwan0", ipv4)
			return plan{URL: url}
		}
		cases[what+", after a good network"] = func(h *host) plan {
			n.plug(h, "wwan0", ipv4)
			plug(h)
			return plan{URL: url}
		}
	}
	for name, prepare := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ours := newHost(t, dns4)
			theirs, _ := n.home(t, ipv4)
			n.call(ours, prepare(ours), theirs).hangUp()
		})
	}
}
