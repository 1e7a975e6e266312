package networks

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/redial"
)

// A namedCluster has each coordinator at an address of its own, and a relay that knows them only by the name calls.test.
type namedCluster struct {
	*internet
	t     *testing.T
	hosts string
}

var ownAddresses = []string{"198.18.0.10", "198.18.0.11", "198.18.0.12"}

func newNamedCluster(t *testing.T, names string, flags ...string) namedCluster {
	need.Time(t)
	n := namedCluster{newBareInternet(t), t, filepath.Join(t.TempDir(), "hosts")}
	n.name(names)
	n.servers.hosts = n.hosts
	program, peers := localtest.Binary(t), strings.Join(ownAddresses, ":7400,")+":7400"
	for i, addr := range ownAddresses {
		n.servers.sh("ip addr add %s/24 dev eth0", addr)
		n.servers.start(n.servers.command(append([]string{program, "coordinator", "--id", fmt.Sprint(i), "--peers", peers,
			"--keys", filepath.Join(n.keysDir, "coordinator"), "--data", t.TempDir(), "--bootstrap"}, flags...)...))
	}
	n.startRelay(program, "r0", 7500, ipv4, "calls.test:7400")
	for i := range ownAddresses {
		n.awaitStatus(i, "ready", func(s client.Status) bool { return s.Ready })
	}
	return n
}

func (n namedCluster) name(names string) {
	check(n.t, os.WriteFile(n.hosts, []byte(names+"\n"), 0o644))
}

func (n namedCluster) awaitStatus(i int, what string, holds func(client.Status) bool) {
	n.t.Helper()
	c := client.New(n.keys.Pin, n.router.space.Dial)
	defer c.End()
	eventually(n.t, fmt.Sprint("coordinator ", i, " is ", what), func() bool {
		s, err := c.Status(n.t.Context(), ownAddresses[i]+":7400")
		return err == nil && holds(s)
	})
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for limit := time.Now().Add(2 * patience); !holds(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it never came about that", what)
		}
	}
}

func hasRelay(s client.Status) bool { return s.Relays > 0 }

func TestOneNameForAllCoordinatorsOutlastsTheFirst(t *testing.T) {
	t.Parallel()
	n := newNamedCluster(t, strings.Join(ownAddresses, " calls.test\n")+" calls.test")
	for i := range ownAddresses {
		n.awaitStatus(i, "told of the relay", hasRelay)
	}
	// The first still answers everybody but those on its own machine.
	n.servers.sh("ip rule add pref 2 lookup local; ip rule add pref 1 iif lo to %s blackhole; ip rule add pref 1 from %[1]s to 198.18.0.8/29 blackhole; ip rule del pref 0", ownAddresses[0])
	n.awaitStatus(0, "cut off", func(s client.Status) bool { return !s.Ready })
	n.awaitStatus(1, "ready again", func(s client.Status) bool { return s.Ready })
	ours, _ := n.home(t, ipv4)
	theirs, _ := n.home(t, ipv4)
	ours.hosts, theirs.hosts = n.hosts, n.hosts
	call, byOneName := newCall(), plan{URL: "calls.test:7400"}
	parties := pair{n.dial(ours, call, "tech", byOneName), n.dial(theirs, call, "clinic", byOneName)}
	parties.play()
	parties.hangUp()

	export := ours.command(localtest.Binary(t), "reports", "export", "--url", byOneName.URL, "--keys", n.keysDir)
	var said strings.Builder
	export.Stdout, export.Stderr = &said, &said
	if <-ours.start(export); strings.Count(said.String(), `"call":"`+call) < 2 {
		t.Errorf("a command was told: %s", &said)
	}
}

func TestARelayIsListedThoughOneFamilyOfItsNameIsDead(t *testing.T) {
	t.Parallel()
	addresses := append([]string{servers6, "2001:db8::1"}, ownAddresses...) // no coordinator listens on IPv6, which the system prefers
	n := newNamedCluster(t, strings.Join(addresses, " calls.test\n")+" calls.test")
	for i := range ownAddresses {
		n.awaitStatus(i, "told of the relay", hasRelay)
	}
}

func TestARelayAndTheWebhooksFollowANameThatMoves(t *testing.T) {
	t.Parallel()
	const old, fresh = dns4, "198.18.0.1" // both are the router's
	n := newNamedCluster(t, ownAddresses[0]+" calls.test\n"+old+" app.test", "--webhook", "http://app.test:8000/")
	var heardAt atomic.Value
	var atOld atomic.Int32
	check(t, n.router.space.Do(func() error {
		l, err := net.Listen("tcp4", ":8000")
		if err == nil {
			t.Cleanup(func() { l.Close() })
			go http.Serve(l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
				at := r.Context().Value(http.LocalAddrContextKey).(net.Addr).String()
				if heardAt.Store(at); at == old+":8000" {
					atOld.Add(1)
				}
			}))
		}
		return err
	}))
	h, _ := n.home(t, ipv4)
	toldAt := func(addr string) func() bool {
		return func() bool {
			p := n.dial(h, newCall(), "tech", plan{URL: ownAddresses[0] + ":7400"})
			time.Sleep(3 * time.Second)
			p.input.Close()
			return heardAt.Load() == addr+":8000"
		}
	}
	n.awaitStatus(0, "told of the relay", hasRelay)
	eventually(t, "a webhook comes", toldAt(old))
	n.name(ownAddresses[1] + " calls.test\n" + fresh + " app.test")
	for moved := time.Now(); time.Since(moved) < redial.Every+10*time.Second; { // Go keeps the hosts file for 5 s
		toldAt(fresh)() // which keeps the connections busy
	}
	before := atOld.Load()
	for range 3 {
		eventually(t, "a webhook comes to the new address", toldAt(fresh))
	}
	if late := atOld.Load() - before; late > 0 {
		t.Errorf("%d more went to the old address", late)
	}
	n.awaitStatus(1, "told of the relay", hasRelay)
}
