// Package stage runs a cluster of real processes in the audit's own network namespace, and does harm to it.
package stage

import (
	"cmp"
	"errors"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/harborline/harborline/audit/api"
	"github.com/harborline/harborline/audit/diary"
	"github.com/harborline/harborline/audit/outside"
)

const (
	coordinatorPort, relayPort = 7400, 7500
	// metricsAbove is how far a node's metrics port is above its own.
	metricsAbove = 1000
)

// walledGroup is the id of the group whose processes have no UDP.
const walledGroup = "7443"

// firewall leaves parties no direct path, and cuts off the ports in its sets.
// It drops the walled group's UDP on the way in, so that the sender sees no error.
const firewall = `table inet audit {
	set mute { type inet_service; }
	set deaf { type inet_service; }
	set mute_hosts { type ipv4_addr; }
	set deaf_hosts { type ipv4_addr; }
	chain through {
		type filter hook prerouting priority 0;
		ip saddr 198.19.0.0/16 udp sport > 20000 udp dport > 20000 drop
		ip saddr @mute_hosts drop
	}
	chain onward {
		type filter hook postrouting priority 0;
		ip daddr @deaf_hosts drop
	}
	chain in {
		type filter hook input priority 0;
		udp sport > 20000 udp dport > 20000 drop
		meta mark 1 drop
		meta l4proto { tcp, udp } th sport @mute drop
	}
	chain out {
		type filter hook output priority 0;
		meta l4proto { tcp, udp } th dport @deaf drop
		meta l4proto udp meta skgid ` + walledGroup + ` meta mark set 1
	}
}`

// Options shape a stage.
type Options struct {
	Capacity int
	// Rough gives each node a namespace. Coordinators are then 120 ms apart with 2% loss each way and 20 Mbit/s, seal into a bucket
	// and send webhooks. Two relays in three forward in the kernel.
	Rough bool
	// Sham writes the faults of relays down, and never applies them.
	Sham bool
	Seed uint64
}

// A Stage is three coordinators, three relays in each of two regions, and their guests.
type Stage struct {
	*api.Cluster
	Options
	Outside           *outside.Services // only if Rough
	Binary, Dir, Keys string
	Diary             diary.Diary
	Stores, Relays    []*Node

	mu    sync.Mutex
	nodes []*Node
	hosts int
}

// A Node is one process, which may be started again.
type Node struct {
	Name string
	Port int
	host string // empty for loopback
	own  Host   // if it has a namespace that faults can cut off
	args []string
	disk string
	cmd  *exec.Cmd
	done chan struct{}
}

// Addr is where a node serves.
func (n *Node) Addr() string { return fmt.Sprint(cmp.Or(n.host, "127.0.0.1"), ":", n.Port) }

// Admin is where a node serves its metrics.
func (n *Node) Admin() string {
	return fmt.Sprint(cmp.Or(n.host, "127.0.0.1"), ":", n.Port+metricsAbove)
}

// Wait returns when the process has ended.
func (n *Node) Wait() { <-n.done }

// Start returns once the store is open and every relay is listed.
func Start(binary, dir string, o Options) (*Stage, error) {
	if all, _ := net.Interfaces(); len(all) != 1 {
		return nil, errors.New("the audit changes the firewall, so it needs a network namespace of its own: use scripts/audit")
	}
	s := &Stage{Options: o, Binary: binary, Dir: dir, Keys: filepath.Join(dir, "keys"), Diary: diary.Open(dir, "stage")}
	run("nft", firewall)
	run(binary, "keys", "new", "--keys", s.Keys)
	var peers, storeFlags []string
	if o.Rough {
		run("sh", "-ec", "ip address add "+Router+"/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")
		s.Outside = outside.Start(Router+":9000", dir, s.Keys)
		storeFlags = s.Outside.Flags
	}
	ocean := &Link{Draw: func(*rand.Rand, bool) Weather { return Weather{Kbps: 20000, LossPct: 1, Delay: 30 * time.Millisecond} }}
	for i := range 3 {
		n := s.place(&Node{Name: fmt.Sprint("coordinator-", i), Port: coordinatorPort + i, disk: filepath.Join(dir, "disks", fmt.Sprint(i))}, ocean)
		s.Stores, peers = append(s.Stores, n), append(peers, n.Addr())
	}
	var err error
	if s.Cluster, err = api.Open(binary, s.Keys, peers); err != nil {
		return nil, err
	}
	for i, n := range s.Stores {
		s.launch(n, append([]string{binary, "coordinator", "--id", fmt.Sprint(i), "--peers", strings.Join(peers, ","),
			"--keys", s.Keys, "--data", n.disk, "--bootstrap", "--metrics", n.Admin()}, storeFlags...)...)
	}
	for i := range 6 {
		region := []string{"east", "west"}[i/3]
		n := s.place(&Node{Name: fmt.Sprint(region, "-", i%3), Port: relayPort + i}, nil)
		args := append(s.relayCommand(n), "--region", region, "--capacity", fmt.Sprint(o.Capacity), "--url", s.URL())
		if o.Rough { // the load comes from one address
			args = append(args, "--address-share", "1", "--path", []string{"kernel", "kernel", "portable"}[i%3])
		}
		s.Relays = append(s.Relays, s.launch(n, args...))
	}
	for i, limit := 0, diary.Now()+time.Minute; i < len(peers); time.Sleep(50 * time.Millisecond) {
		if status := s.Status(i); status.Ready && status.Relays == len(s.Relays) {
			i++
		} else if diary.Now() > limit {
			s.Stop()
			return nil, fmt.Errorf("the cluster did not start: see %s", filepath.Join(dir, "logs"))
		}
	}
	return s, nil
}

func (s *Stage) place(n *Node, link *Link) *Node {
	if s.Rough {
		n.own = s.NewHost(link)
		n.host = n.own.addr
	}
	return n
}

// Relay starts one more relay.
func (s *Stage) Relay(id string, port int, flags ...string) *Node {
	n := &Node{Name: id, Port: port}
	return s.launch(n, append(s.relayCommand(n), flags...)...)
}

// Sources are eight addresses from which a node can be reached, or none if it is on loopback.
func (n *Node) Sources() (all []net.IP) {
	for i := byte(10); n.host != "" && i <= 17; i++ {
		all = append(all, net.IPv4(198, 18, 0, i))
	}
	return all
}

// KernelRelay starts a relay at the far end of a veth, since on loopback none forwards in the kernel.
func (s *Stage) KernelRelay(id string, port int, flags ...string) *Node {
	n := &Node{Name: id, Port: port, host: "198.18.0.2"}
	plug := fmt.Sprintf(`set -e
		ip link add far type veth peer name near netns %d
		ip address add 198.18.0.2/24 dev far; ip link set far up; ip link set lo up
		nsenter --target %[1]d --net sh -c 'for n in 1 $(seq 10 17); do ip address add 198.18.0.$n/24 dev near; done; ip link set near up'
		exec "$@" --path kernel`, os.Getpid())
	return s.launch(n, slices.Concat([]string{"unshare", "--net", "sh", "-c", plug, "sh"}, s.relayCommand(n), flags)...)
}

func (s *Stage) relayCommand(n *Node) []string {
	return []string{s.Binary, "relay", "--id", n.Name, "--listen", n.Addr(), "--metrics", n.Admin(), "--keys", s.Keys, "--records", s.Dir, "--clock-within", "1ms"}
}

// Guest starts any other program, which is stopped with the stage.
func (s *Stage) Guest(name string, args ...string) *Node { return s.launch(&Node{Name: name}, args...) }

// WalledGuest is a Guest on a network that blocks UDP.
func (s *Stage) WalledGuest(name string, args ...string) *Node {
	return s.Guest(name, append([]string{"setpriv", "--regid", walledGroup, "--clear-groups"}, args...)...)
}

func (s *Stage) launch(n *Node, args ...string) *Node {
	n.args = n.own.Command(args...)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.nodes = append(s.nodes, n)
	s.spawn(n)
	return n
}

func (s *Stage) spawn(n *Node) {
	os.MkdirAll(filepath.Join(s.Dir, "logs"), 0o755)
	out, err := os.OpenFile(filepath.Join(s.Dir, "logs", n.Name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		log.Fatal(err)
	}
	defer out.Close()
	cmd, done := exec.Command(n.args[0], n.args[1:]...), make(chan struct{})
	cmd.Stdout, cmd.Stderr = out, out
	if err := cmd.Start(); err != nil {
		log.Fatal(err)
	}
	n.cmd, n.done = cmd, done
	go func() {
		defer close(done)
		var exit *exec.ExitError
		if errors.As(cmd.Wait(), &exit) && exit.Exited() { // and not killed by us
			s.Diary.Add(diary.Line{Ev: "crash", Who: n.Name, Failed: exit.Error()})
		}
	}()
}

// Stop ends every process.
func (s *Stage) Stop() {
	for _, n := range s.nodes {
		n.signal(syscall.SIGKILL)
		n.Wait()
	}
}

func (n *Node) signal(sig syscall.Signal) { n.cmd.Process.Signal(sig) }

func run(name string, args ...string) {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		log.Fatalf("%s %q: %v: %s", name, args, err, out)
	}
}
