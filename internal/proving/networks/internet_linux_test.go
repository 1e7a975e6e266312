package networks

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/lab/isp"
	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/need"
)

// patience is how long a test waits for what takes a second. None of them measures speed.
const patience = time.Minute

// The servers share a host. The router has the name servers, one of which does DNS64, and drops all that is for deadDNS.
const (
	servers4, servers6 = "198.18.0.2", "2001:db8::2"
	dns4, dns6, dns64  = "198.18.53.53", "2001:db8:53::53", "2001:db8:53::64"
	deadDNS            = "198.18.53.0"

	byName = "c0.test:7400,c1.test:7401,c2.test:7402"
	byIPv4 = servers4 + ":7400," + servers4 + ":7401," + servers4 + ":7402"
)

// A family is a set of address families.
type family int

const (
	ipv4 family = 1 << iota
	ipv6
	both = ipv4 | ipv6
)

// An internet is a router, a cluster, and hosts that can reach the cluster but not each other.
type internet struct {
	router, servers *host
	keysDir         string
	keys            *auth.Keys
	relays          []*exec.Cmd
	links           atomic.Int32
}

// A host is a namespace, with the name servers that its programs are to use.
type host struct {
	t     *testing.T
	space *plumb.Space
	// keeper is a process that does nothing, by which ip can name the namespace.
	keeper      *exec.Cmd
	nameServers []string
	// behindStub are those that systemd would list.
	behindStub []string
	// hosts, if set, is the file that its programs have for /etc/hosts.
	hosts string
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func newHost(t *testing.T, nameServers ...string) *host {
	space, err := plumb.NewSpace()
	check(t, err)
	t.Cleanup(space.Close)
	h := &host{t: t, space: space, keeper: exec.Command("sleep", "infinity"), nameServers: nameServers}
	h.start(h.keeper)
	h.sh("cd /proc/sys/net/ipv6/conf/default; echo 0 >disable_ipv6; echo 0 >accept_dad")
	return h
}

func (h *host) sh(format string, args ...any) {
	h.t.Helper()
	check(h.t, isp.Shell(h.space, format, args...))
}

// command has the host's name servers, and none of this machine's proxies.
func (h *host) command(args ...string) *exec.Cmd {
	if h.behindStub != nil { // the mount is the program's alone
		const script = `mount -t tmpfs none /run; mkdir -p /run/systemd/resolve; printf 'nameserver %s\n' $0 >/run/systemd/resolve/resolv.conf; exec "$@"`
		args = append([]string{"sh", "-ec", script, strings.Join(h.behindStub, " ")}, args...)
	}
	if h.hosts != "" {
		args = append([]string{"sh", "-ec", `mount --bind "$0" /etc/hosts; exec "$@"`, h.hosts}, args...)
	}
	cmd := isp.Command(filepath.Join(h.t.TempDir(), "resolv.conf"), h.nameServers, args...)
	cmd.Env = append(cmd.Env, "GOMAXPROCS=2")
	return cmd
}

// start runs a program until the test ends.
func (h *host) start(cmd *exec.Cmd) (exited <-chan struct{}) {
	done := make(chan struct{})
	check(h.t, h.space.Start(cmd, func(error) { close(done) }))
	h.t.Cleanup(func() {
		cmd.Process.Kill()
		<-done
	})
	return done
}

// newBareInternet has keys, but no cluster yet.
func newBareInternet(t *testing.T) *internet {
	need.TimeOrCI(t)
	need.Root(t)
	need.Program(t, "ip")
	need.Program(t, "unshare")
	n := &internet{router: newHost(t, dns4), servers: newHost(t, dns4), keysDir: filepath.Join(t.TempDir(), "keys")}
	n.router.sh(`echo 1 >/proc/sys/net/ipv4/ip_forward; echo 1 >/proc/sys/net/ipv6/conf/all/forwarding
		for a in %s %s %s; do ip addr add $a dev lo nodad; done; ip route add blackhole %s
		ip rule add pref 100 from 198.19.0.0/16 to 198.19.0.0/16 blackhole
		ip -6 rule add pref 100 from 2001:db8:19::/48 to 2001:db8:19::/48 iif lo lookup main
		ip -6 rule add pref 101 from 2001:db8:19::/48 to 2001:db8:19::/48 blackhole`, dns4, dns6, dns64, deadDNS)
	n.join(n.servers, "eth0", both, "198.18.0.", "2001:db8::")
	for _, at := range []string{dns4, dns6, dns64} {
		n.serveNames(at)
	}
	check(t, auth.Generate(n.keysDir))
	var err error
	n.keys, err = auth.Load(n.keysDir, auth.Coordinator)
	check(t, err)
	return n
}

// newInternet starts three coordinators, and a relay in each of these sets of families.
func newInternet(t *testing.T, relays ...family) *internet {
	n, program := newBareInternet(t), localtest.Binary(t)
	for i := range 3 {
		n.servers.start(n.servers.command(program, "coordinator", "--id", fmt.Sprint(i), "--peers", byIPv4, "--listen", fmt.Sprint(":", 7400+i),
			"--keys", filepath.Join(n.keysDir, "coordinator"), "--data", t.TempDir(), "--bootstrap", "--web", fmt.Sprint(":", 7410+i)))
	}
	for i, f := range relays {
		n.startRelay(program, fmt.Sprint("r", i), 7500+2*i, f, byIPv4)
	}
	n.awaitReady()
	return n
}

func (n *internet) startRelay(program, id string, port int, f family, url string) {
	at := func(ip string) string { return net.JoinHostPort(ip, fmt.Sprint(port)) }
	listen, about := at("::"), []string{"--advertise", at(servers4), "--advertise6", servers6}
	if f != both {
		listen = at(map[family]string{ipv4: servers4, ipv6: servers6}[f])
		about = []string{"--advertise", listen}
	}
	about = append(about, "--web-host", id+".test")
	if out, err := exec.Command(program, append([]string{"keys", "relay", id, "--keys", n.keysDir}, about...)...).CombinedOutput(); err != nil {
		n.router.t.Fatalf("%v: %s", err, out)
	}
	cert := untrustedCertificate(n.router.t)
	relay := n.servers.command(append([]string{program, "relay", "--id", id, "--listen", listen, "--url", url, "--clock-within", "1ms",
		"--web-cert", cert, "--web-key", cert, "--browsers", "4", "--web-port", fmt.Sprint(port + 1), "--keys", filepath.Join(n.keysDir, "relays", id)}, about...)...)
	n.servers.start(relay)
	n.relays = append(n.relays, relay)
}

// untrustedCertificate writes one with its key. No browser takes it, so none can fall back on a WebSocket.
func untrustedCertificate(t *testing.T) (path string) {
	public, private, _ := ed25519.GenerateKey(nil)
	cert, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
	check(t, err)
	key, _ := x509.MarshalPKCS8PrivateKey(private)
	path = filepath.Join(t.TempDir(), "web.pem")
	check(t, os.WriteFile(path, append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: cert}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return path
}

func (n *internet) awaitReady() {
	t, c := n.router.t, client.New(n.keys.Pin, n.servers.space.Dial)
	defer c.End()
	limit := time.Now().Add(patience)
	for addr := range strings.SplitSeq(byIPv4, ",") {
		for s, err := c.Status(t.Context(), addr); !s.Ready || s.Relays < len(n.relays); s, err = c.Status(t.Context(), addr) {
			if time.Sleep(50 * time.Millisecond); time.Now().After(limit) {
				t.Fatalf("the cluster did not start: %+v, %v", s, err)
			}
		}
	}
}

// A link joins a host to the router. Its fields are the router's end, and the host's addresses.
type link struct{ port, ip4, ip6 string }

// join gives the host the addresses that end in 2, and default routes that rank behind any that it has.
func (n *internet) join(h *host, device string, f family, net4, net6 string) link {
	number := n.links.Add(1)
	l := link{fmt.Sprint("to", number), net4 + "2", net6 + "2"}
	h.sh("ip link add %s type veth peer name %s netns %d; ip link set %[1]s up", device, l.port, n.router.keeper.Process.Pid)
	n.route(h.t, "ip link set %s up; ip addr add %s1/24 dev %[1]s; ip addr add %[3]s1/64 dev %[1]s", l.port, net4, net6)
	if f&ipv4 != 0 {
		h.sh("ip addr add %s2/24 dev %s; ip route add default via %[1]s1 metric %[3]d", net4, device, number)
	}
	if f&ipv6 != 0 {
		h.sh("ip addr add %s2/64 dev %s; ip -6 route add default via %[1]s1 metric %[3]d", net6, device, number)
	}
	h.sh("until ip link show %s | grep -q 'state UP'; do sleep 0.05; done", device)
	return l
}

// route runs a script on the router, for a test that may be a subtest.
func (n *internet) route(t *testing.T, format string, args ...any) {
	t.Helper()
	(&host{t: t, space: n.router.space}).sh(format, args...)
}

var subnets atomic.Int32

// plug gives a party's host one more network.
func (n *internet) plug(h *host, device string, f family) link {
	subnet := subnets.Add(1) % 256
	return n.join(h, device, f, fmt.Sprintf("198.19.%d.", subnet), fmt.Sprintf("2001:db8:19:%d::", subnet))
}

// home is a party's host with one network.
func (n *internet) home(t *testing.T, f family) (*host, link) {
	h := newHost(t, map[family]string{ipv4: dns4, ipv6: dns6, both: dns4}[f])
	return h, n.plug(h, "eth0", f)
}

// drop has the router discard, in silence, what matches a selector of ip-rule(8).
func (n *internet) drop(t *testing.T, f family, selector string) {
	t.Helper()
	for one, flag := range map[family]string{ipv4: "-4", ipv6: "-6"} {
		if f&one != 0 {
			n.route(t, "ip %s rule add pref 50 %s blackhole", flag, selector)
		}
	}
}

// undrop takes back one drop.
func (n *internet) undrop(t *testing.T, selector string) {
	n.route(t, "ip rule del pref 50 %s blackhole", selector)
}

// unplug leaves a link up, and carrying nothing.
func (n *internet) unplug(t *testing.T, l link) {
	n.route(t, "ip link add dead%s type bridge; ip link set %[1]s master dead%[1]s", l.port)
}

// serveNames answers for the servers' host under .test. At dns64 it has only IPv4, as has ipv4only.arpa.
func (n *internet) serveNames(at string) {
	n.keep(isp.NameServer{DNS64: at == dns64, Find: func(name string) (four, six netip.Addr) {
		if strings.HasSuffix(name, ".test.") {
			four, six = netip.MustParseAddr(servers4), netip.MustParseAddr(servers6)
		}
		return four, six
	}}.Start(n.router.space, at))
}

// keep runs a service of the router's until the test ends.
func (n *internet) keep(stop func(), err error) {
	check(n.router.t, err)
	n.router.t.Cleanup(stop)
}

// routerWith returns the router, for a test that needs one of its programs.
func (n *internet) routerWith(program string) isp.Router {
	need.Program(n.router.t, program)
	return isp.Router{Space: n.router.space, Dir: n.router.t.TempDir(), NameServer: dns4}
}
