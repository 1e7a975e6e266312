//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
)

// A Rig is coordinators, relays in two regions, and the parties that call through them.
type Rig struct {
	Binary, Dir, Keys string
	Coordinators      []*Node
	Relays            []*Node
	Setup
	bucket *bucket
	log    record
	signer *backend.Signer
	*clerk
	seed    uint64
	draws   atomic.Uint64
	runs    atomic.Uint32
	made    atomic.Uint32 // devices
	parties sync.WaitGroup
	calls   sync.Map
}

// A Setup is how a cluster differs from the usual one.
type Setup struct {
	Five       bool // coordinators, and not three
	Spare      int  // so many of them are not yet in the cluster
	Sealing    bool // into a bucket, after 5 s
	SmallDisks bool // which a play can fill
	RealDisks  bool // which lose what was not synced when their power is cut
	Near       bool // no host has a delay or a limit, which spares the CPU
	Loaded     bool // one address may take all of a relay's seats, as Load needs
	Dated      bool // every node and party is built so that its date can be set
}

// A Node is one process on a host of its own, which may be started again.
type Node struct {
	*Host
	Name, disk string
	rig        *Rig
	args       []string
	cmd        *exec.Cmd
	in         io.Writer
	done       chan struct{}
	meant      *atomic.Bool // we ended it
}

// Rand returns a new source. The nth is the same for the same seed.
func (r *Rig) Rand() *rand.Rand { return rand.New(rand.NewPCG(r.seed, r.draws.Add(1))) }

// URL is what a party joins with.
func (r *Rig) URL() string { return addresses(r.Coordinators) }

func addresses(coordinators []*Node) string {
	var all []string
	for _, c := range coordinators {
		all = append(all, c.Addr+":7400")
	}
	return strings.Join(all, ",")
}

// Start installs and starts a cluster as docs/deploy.md says. Every second relay forwards in the kernel.
func (r *Rig) Start(relays, capacity int) {
	if r.Dated {
		r.Binary += "-dated"
	}
	r.Keys = filepath.Join(r.Dir, "keys")
	run("sh", "-ec", "ip link set lo up; ip address add "+router+"/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")
	run("nft", firewall)
	run(r.Binary, "keys", "new", "--keys", r.Keys)
	r.open()
	for i := range 3 + 2*bit(r.Five) {
		ocean := Weather{Kbps: 50000, DelayMs: 15 + 5*i, QueueKB: 500}
		r.Coordinators = append(r.Coordinators, &Node{Host: r.host(1, ocean), Name: fmt.Sprint("c", i), rig: r, disk: filepath.Join(r.Dir, "disks", fmt.Sprint(i))})
	}
	r.clerk = newClerk(r, router+":9000")
	members := r.Coordinators[:len(r.Coordinators)-r.Spare]
	var sealing []string
	if r.Sealing {
		r.bucket = newBucket(router+":9001", r.Dir)
		sealing = r.bucket.Flags
	}
	for i, n := range r.Coordinators {
		if r.log.put("coordinator", n.Name); r.SmallDisks {
			check(os.MkdirAll(n.disk, 0o700))
			run("mount", "-t", "tmpfs", "-o", "size=512m", "disk", n.disk)
			n.disk = filepath.Join(n.disk, "data")
		} else if r.RealDisks {
			r.newDisk(n.disk)
			n.disk = filepath.Join(n.disk, "data")
		}
		n.args = []string{r.Binary, "coordinator", "--id", fmt.Sprint(i), "--peers", addresses(members), "--keys", filepath.Join(r.Keys, "coordinator"),
			"--data", n.disk, "--metrics", n.Addr + ":9400", "--webhook", "http://" + router + ":9000/"}
		if n.args = slices.Concat(n.args, sealing, []string{"--bootstrap"}); i < len(members) {
			n.start()
		}
		n.args = n.args[:len(n.args)-1]
	}
	for i := range relays {
		region := []string{"east", "west"}[i*2/relays]
		n := &Node{Host: newHost(1, nil, r.log), Name: fmt.Sprint(region, "-", i), rig: r}
		about := []string{"--region", region, "--advertise", n.Addr + ":7500", "--capacity", fmt.Sprint(capacity)}
		run(r.Binary, append([]string{"keys", "relay", n.Name, "--keys", r.Keys}, about...)...)
		n.args = append([]string{r.Binary, "relay", "--clock-within", "1ms", "--id", n.Name, "--listen", n.Addr + ":7500", "--keys", filepath.Join(r.Keys, "relays", n.Name), "--url", r.URL(),
			"--metrics", n.Addr + ":7590", "--records", filepath.Join(r.Dir, "relays"), "--path", []string{"kernel", "portable"}[i%2], "--grace", "60s"}, about...)
		n.start()
		r.Relays = append(r.Relays, n)
		r.log.put("relay", n.Name, capacity)
	}
	for i, limit := 0, time.Now().Add(time.Minute); i < len(members); time.Sleep(50 * time.Millisecond) {
		if s := r.Status(i); s.Ready && s.Relays == relays {
			i++
		} else if time.Now().After(limit) {
			log.Panic("the cluster did not start: see ", filepath.Join(r.Dir, "logs"))
		}
	}
	r.log.put("began")
}

func (r *Rig) host(net int, w Weather) *Host {
	if r.Near {
		return newHost(net, nil, r.log)
	}
	return newHost(net, &w, r.log)
}

// open begins this process's part of the record, and reads the keys.
func (r *Rig) open() {
	r.log, r.signer = open(filepath.Join(r.Dir, "rig.log")), must(backend.Load(filepath.Join(r.Keys, "backend")))
	go r.log.watchStalls()
}

// launch starts any other program.
func (r *Rig) launch(h *Host, name string, args ...string) *Node {
	n := &Node{Host: h, Name: name, rig: r, args: args}
	n.start()
	return n
}

func (n *Node) start() {
	out := open(filepath.Join(n.rig.Dir, "logs", n.Name+".log"))
	defer out.Close()
	cmd, done, meant, name := n.command(n.args...), make(chan struct{}), new(atomic.Bool), n.Name
	cmd.Stdout, cmd.Stderr, cmd.Env = out.File, out.File, append(os.Environ(), "GOMAXPROCS=2")
	if n.rig.Dated {
		cmd.Env = append(cmd.Env, "AUDIT_DATE="+n.dateFile())
	}
	n.in = must(cmd.StdinPipe())
	check(cmd.Start())
	n.cmd, n.done, n.meant = cmd, done, meant
	go func() {
		defer close(done)
		if err := cmd.Wait(); err != nil && !meant.Load() {
			n.rig.log.put("crash", name, word(err))
		}
	}()
}

// Leader returns three coordinators, the leader first.
func (r *Rig) Leader() (a, b, c *Node) {
	i, n := 0, len(r.Coordinators)
	for tries := 0; !r.Status(i).Leader && tries < 100; tries++ {
		i = (i + 1) % n
		sleep(0.03)
	}
	return r.Coordinators[i], r.Coordinators[(i+1)%n], r.Coordinators[(i+2)%n]
}

// AwaitReady waits until a node says that it is ready, as an operator would.
func (r *Rig) AwaitReady(n *Node, port int) {
	c := http.Client{Timeout: time.Second}
	for began := now(); now()-began < 60e6; sleep(0.1) {
		if answer, err := c.Get(fmt.Sprintf("http://%s:%d/readyz", n.Addr, port)); err == nil {
			if answer.Body.Close(); answer.StatusCode == 200 {
				return
			}
		}
	}
	r.log.put("neverready", n.Name)
}

// Conclude lets every stay end, sends what is left in the outboxes, and reads the whole store at each coordinator.
func (r *Rig) Conclude() {
	ended := make(chan struct{})
	go func() { r.parties.Wait(); close(ended) }()
	select {
	case <-ended:
	case <-time.After(120 * time.Second):
		r.log.put("hung")
	}
	r.clerk.stop()
	outboxes, _ := filepath.Glob(filepath.Join(r.Dir, "outboxes", "*"))
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for _, outbox := range outboxes {
		acked, err := harborline.Resubmit(ctx, outbox)
		for _, report := range acked {
			r.log.put("resubmitted", compact(report))
		}
		if err != nil {
			r.log.put("unsent", word(err))
		}
	}
	var resting sync.WaitGroup
	defer resting.Wait()
	resting.Go(func() {
		time.Sleep(time.Until(time.Unix(0, queuedUntil.Load()))) // a deep queue goes on speaking for a party that has gone
		sleep(8)                                                 // for seats to be freed
		for _, n := range r.Relays {
			r.log.put("seats", n.Name, r.Seats(n))
		}
	})
	sleep(8) // for the last webhooks
	r.clerk.conclude()
	if r.Sealing {
		r.bucket.Conclude()
	}
	r.log.put("concluded")
}

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * 1e9)) }
