//go:build linux

// Hosts plays calls and faults with every node and party in a network namespace of its own, and records them for check.py.
// See README.md.
package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/harborline/harborline"
	"github.com/harborline/harborline/audit/outside"
	"github.com/harborline/harborline/backend"
)

// A Rig is coordinators, relays in two regions, and the parties that call through them.
type Rig struct {
	Binary, Dir, Keys string
	Coordinators      []*Node
	Relays            []*Node
	Setup
	bucket *outside.Services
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
	r.Keys, r.log = filepath.Join(r.Dir, "keys"), open(filepath.Join(r.Dir, "rig.log"))
	go r.log.watchStalls()
	run("sh", "-ec", "ip link set lo up; ip address add "+router+"/32 dev lo; echo 1 >/proc/sys/net/ipv4/ip_forward")
	run("nft", firewall)
	run(r.Binary, "keys", "new", "--keys", r.Keys)
	r.signer = must(backend.Load(filepath.Join(r.Keys, "backend")))
	for i := range 3 + 2*bit(r.Five) {
		ocean := Weather{Kbps: 50000, DelayMs: 15 + 5*i, QueueKB: 500}
		r.Coordinators = append(r.Coordinators, &Node{Host: newHost(1, &ocean, r.log), Name: fmt.Sprint("c", i), rig: r, disk: filepath.Join(r.Dir, "disks", fmt.Sprint(i))})
	}
	r.clerk = newClerk(r)
	members := r.Coordinators[:len(r.Coordinators)-r.Spare]
	var sealing []string
	if r.Sealing {
		r.bucket = outside.Start(router+":9001", r.Dir, r.Keys)
		sealing = r.bucket.Flags[:4]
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

// Hit does a fault to some nodes, and returns what undoes it.
// The faults are kill, term, pause, cut, mute (it hears, but is not heard), deaf, narrow (only its small packets pass), and for coordinators wipe, old, full and island (cut from its peers only).
func (r *Rig) Hit(fault string, nodes ...*Node) (undo func()) {
	rules := func(verb string, n *Node) {
		var all []string
		for _, set := range map[string][]string{"cut": {"mute", "deaf"}, "mute": {"mute"}, "deaf": {"deaf"}, "narrow": {"narrow"}}[fault] {
			all = append(all, fmt.Sprintf("%s element ip outside %s { %s }", verb, set, n.Addr))
		}
		for _, c := range r.Coordinators {
			if fault == "island" && c != n {
				all = append(all, fmt.Sprintf("%s element ip outside apart { %s . %s, %[3]s . %[2]s }", verb, n.Addr, c.Addr))
			}
		}
		run("nft", strings.Join(all, "; "))
	}
	for _, n := range nodes {
		began := now()
		switch fault {
		case "kill", "wipe", "old":
			n.meant.Store(true)
			n.cmd.Process.Kill()
		case "term":
			n.cmd.Process.Signal(syscall.SIGTERM)
		case "pause":
			n.cmd.Process.Signal(syscall.SIGSTOP)
		case "full":
			exec.Command("dd", "if=/dev/zero", "bs=1M", "of="+n.disk+".filler").Run() // until it fails
		default:
			rules("add", n)
		}
		r.log.put("fault", n.Name, fault, began)
	}
	return func() {
		for _, n := range nodes {
			switch fault {
			case "kill", "wipe", "old", "term":
				if <-n.done; fault == "wipe" || fault == "old" {
					check(os.RemoveAll(n.disk))
				}
				if fault == "old" {
					run("cp", "-a", n.disk+".old", n.disk)
				}
				n.start()
			case "pause":
				n.cmd.Process.Signal(syscall.SIGCONT)
			case "full":
				check(os.Remove(n.disk + ".filler"))
			default:
				rules("delete", n)
			}
			r.log.put("mended", n.Name, fault)
		}
	}
}

// Sever cuts a node off from some hosts only: "cut" both ways, "mute" what it sends them, and "deaf" what they send it.
func (r *Rig) Sever(fault string, n *Node, from ...*Host) (undo func()) {
	rules := func(verb string) {
		var pairs []string
		for _, h := range from {
			if fault != "deaf" {
				pairs = append(pairs, n.Addr+" . "+h.Addr)
			}
			if fault != "mute" {
				pairs = append(pairs, h.Addr+" . "+n.Addr)
			}
		}
		run("nft", fmt.Sprintf("%s element ip outside apart { %s }", verb, strings.Join(pairs, ", ")))
	}
	began := now()
	rules("add")
	r.log.put("fault", n.Name, "partly-"+fault, began)
	return func() {
		rules("delete")
		r.log.put("mended", n.Name, "partly-"+fault)
	}
}

// HitFor does a fault for so many seconds.
func (r *Rig) HitFor(seconds float64, fault string, nodes ...*Node) {
	defer r.Hit(fault, nodes...)()
	sleep(seconds)
}

// Snapshot copies a coordinator's disk, for the fault "old".
func (r *Rig) Snapshot(n *Node) {
	defer r.Hit("pause", n)()
	sleep(0.05)
	os.RemoveAll(n.disk + ".old")
	run("cp", "-a", n.disk, n.disk+".old")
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

// Seats is how many calls a relay says that it holds, or -1.
func (r *Rig) Seats(n *Node) (calls int) {
	answer, err := (&http.Client{Timeout: 300 * time.Millisecond}).Get("http://" + n.Addr + ":7590/metrics")
	if err != nil {
		return -1
	}
	defer answer.Body.Close()
	text, _ := io.ReadAll(answer.Body)
	_, rest, _ := strings.Cut(string(text), "\nharborline_relay_calls ")
	fmt.Sscan(rest, &calls)
	return calls
}

// Busiest is the relay with most calls.
func (r *Rig) Busiest() (busiest *Node) {
	most := -2
	for _, n := range r.Relays {
		if seats := r.Seats(n); seats > most {
			busiest, most = n, seats
		}
	}
	return busiest
}

// A Device is a host with an outbox, from which stays are dialled.
type Device struct {
	*Host
	App
	Kind string        // a word for the checker to sort its streams by
	Life time.Duration // of its tokens
	// Since, unless zero, is the tokens' claim of that name.
	Since time.Time
	rig   *Rig
}

// Device makes one behind a link.
func (r *Rig) Device(kind string, w Weather) *Device {
	d := &Device{Host: newHost(2, &w, r.log), Kind: kind, Life: time.Hour, rig: r}
	d.App = App{URL: r.URL(), Region: "east", Kbps: 600, Outbox: filepath.Join(r.Dir, "outboxes", d.Addr)}
	if os.Getenv("TRACKS") != "" {
		d.Publishes, d.Wants = r.made.Add(1)%3 == 1, true
	}
	return d
}

// AllowDirect lets it reach other parties without a relay.
func (d *Device) AllowDirect() *Device {
	run("nft", "add element ip outside direct { "+d.Addr+" }")
	return d
}

// A Party is one stay.
type Party struct {
	*Node
	Device    *Device
	Call, Who string
}

// Dial starts a stay, with a new token unless the device has one.
func (d *Device) Dial(call, who string) *Party {
	r, a := d.rig, d.App
	a.Run = r.runs.Add(1)
	if claims := (backend.Claims{Call: call}); a.Token == "" {
		if claims.Subject = who; !d.Since.IsZero() {
			claims.Since = jwt.NewNumericDate(d.Since)
		}
		a.Token = must(r.signer.Sign(claims, time.Now(), d.Life))
	}
	name := fmt.Sprintf("%s.%s.%d", call, who, a.Run)
	a.Out = filepath.Join(r.Dir, "parties", name)
	p := &Party{&Node{Host: d.Host, Name: name, rig: r, args: []string{os.Args[0] + strings.Repeat("-dated", bit(r.Dated)), "party", string(must(json.Marshal(a)))}}, d, call, who}
	r.calls.Store(call, true)
	r.log.put("dial", name, d.Kind, d.Addr, a.ReadEvery.Microseconds())
	p.start()
	r.parties.Go(p.Wait)
	return p
}

// Tell gives the application an order.
func (p *Party) Tell(words ...any) { fmt.Fprintln(p.in, words...) }

// Hangup gives Hangup 90 s, and does not wait.
func (p *Party) Hangup() { p.Tell("hangup", 90000) }

// Wait returns when the process has ended.
func (p *Party) Wait() { <-p.done }

// Kill is a crash.
func (p *Party) Kill() {
	p.rig.Hit("kill", p.Node)
	p.Wait()
}

// Expect tells the checker that this stay may rightly be ended for one of these reasons.
func (p *Party) Expect(why ...string) *Party {
	p.rig.log.put("expect", p.Name, strings.Join(why, ","))
	return p
}

// Spoil gives a party's link too little room for a picture, and returns what restores it.
func (p *Party) Spoil(up, down Weather) (undo func()) {
	wasUp, wasDown := *p.up.Load(), *p.down.Load()
	p.Set(up, down)
	p.rig.log.put("fault", p.Name, "link", now())
	return func() {
		p.Set(wasUp, wasDown)
		p.rig.log.put("mended", p.Name, "link")
	}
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

func main() {
	if len(os.Args) == 3 && os.Args[1] == "party" {
		party(os.Args[2])
		return
	}
	if len(os.Args) == 4 && os.Args[1] == "tool" {
		tool(os.Args[2], os.Args[3])
		return
	}
	if len(os.Args) == 3 && os.Args[1] == "flood" {
		flood(os.Args[2])
		return
	}
	if len(os.Args) == 2 && os.Args[1] == "list" {
		names := slices.Sorted(maps.Keys(plays))
		i := slices.Index(names, "rolling") // the longest, so it goes first
		fmt.Println(strings.Join(slices.Concat(names[i:], names[:i]), " "))
		return
	}
	if len(os.Args) != 5 || plays[os.Args[1]] == nil {
		log.Fatal("usage: hosts PLAY SEED HARBORLINE OUT; use scripts/audit-hosts")
	}
	if links := run("ip", "-o", "link"); strings.Contains(links, "state UP") {
		log.Fatal("this changes the firewall, so it needs a network namespace of its own; use scripts/audit-hosts")
	}
	r := &Rig{Binary: os.Args[3], Dir: os.Args[4]}
	must(fmt.Sscan(os.Args[2], &r.seed))
	plays[os.Args[1]](r)
	r.Conclude()
}
