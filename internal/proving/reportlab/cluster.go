// Package reportlab proves the report store on real processes. It runs
// coordinators and harms them, records what their clients send and get back,
// checks that record against the store's promises, and measures their speed.
// It needs no privilege, except to put a distance between them.
package reportlab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A Cluster is coordinator processes on loopback. It is not safe for concurrent use.
type Cluster struct {
	Target
	Layout
	place       place
	binary, dir string
	nodes       []*exec.Cmd
	// wires[i][j] is node i's way to node j, if links can be cut.
	wires [][]*wire
}

// A Target is a running cluster, wherever it is.
type Target struct {
	Addrs []string
	Keys  *auth.Keys
	dial  client.Dialer
}

func (t Target) client() *client.Client { return client.New(t.Keys.Pin, t.dial) }

// A Layout describes a cluster.
type Layout struct {
	Size int
	// Cuttable links pass through this process.
	Cuttable bool
	Distance Distance
	// Patience is how long it may take to be ready, if not a minute.
	Patience time.Duration
	// Flags, if set, is called once, and returns more for each coordinator. It may start a server for them.
	Flags func(*Cluster) []string
	flags []string
}

// Form starts a cluster in dir.
func (l Layout) Form(ctx context.Context, binary, dir string) (_ *Cluster, err error) {
	size := l.Size
	c := &Cluster{Layout: l, place: here{}, binary: binary, dir: dir, nodes: make([]*exec.Cmd, size)}
	if l.Distance != (Distance{}) {
		if c.place, err = newOcean(binary, l.Distance); err != nil {
			return nil, err
		}
	}
	defer func() {
		if err != nil {
			c.Close()
		}
	}()
	if c.dial = c.place.Dial; l.Flags != nil {
		c.flags = l.Flags(c)
	}
	if err := auth.Generate(filepath.Join(dir, "keys")); err != nil {
		return nil, err
	}
	if c.Keys, err = auth.Load(filepath.Join(dir, "keys"), auth.Coordinator); err != nil {
		return nil, err
	}
	if c.Addrs, err = ports.Free(size); err != nil {
		return nil, err
	}
	for i := 0; l.Cuttable && i < size; i++ {
		c.wires = append(c.wires, nil)
		for _, to := range c.Addrs {
			w, err := newWire(c.place, c.Listen, to)
			if err != nil {
				return nil, err
			}
			c.wires[i] = append(c.wires[i], w)
		}
	}
	for i := range size {
		if err := c.Start(i); err != nil {
			return nil, err
		}
	}
	return c, c.WaitReady(ctx, cmp.Or(l.Patience, time.Minute))
}

// Listen opens a port that the coordinators can reach on loopback.
func (c *Cluster) Listen() (l net.Listener, err error) {
	err = c.place.Do(func() (err error) {
		l, err = net.Listen("tcp4", c.everywhere("127.0.0.1:0"))
		return err
	})
	return l, err
}

// everywhere widens a loopback address, if the cluster has a network to itself.
func (c *Cluster) everywhere(addr string) string { return c.onHost("0.0.0.0", addr) }

func (c *Cluster) onHost(host, addr string) string {
	if _, port, _ := net.SplitHostPort(addr); c.Distance != (Distance{}) {
		return net.JoinHostPort(host, port)
	}
	return addr
}

// Start runs node i on whatever its disk holds.
func (c *Cluster) Start(i int) error {
	peers := slices.Clone(c.Addrs)
	for j := range peers {
		if c.wires != nil {
			peers[j] = c.wires[i][j].Addr().String()
		}
		peers[j] = c.onHost(farShore, peers[j])
	}
	log, err := os.OpenFile(c.LogPath(i), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	node := exec.Command(c.binary, "coordinator", "--id", strconv.Itoa(i), "--listen", c.everywhere(c.Addrs[i]), "--peers", strings.Join(peers, ","),
		"--keys", filepath.Join(c.dir, "keys"), "--data", c.data(i), "--bootstrap")
	node.Args, node.Stderr = append(node.Args, c.flags...), log
	if err := c.place.Do(node.Start); err != nil {
		return err
	}
	c.nodes[i] = node
	return nil
}

// LogPath returns where node i logs.
func (c *Cluster) LogPath(i int) string { return c.data(i) + ".log" }

func (c *Cluster) data(i int) string { return filepath.Join(c.dir, fmt.Sprint("coordinator-", i)) }

// Kill ends node i without warning.
func (c *Cluster) Kill(i int) {
	if node := c.nodes[i]; node != nil {
		node.Process.Kill()
		node.Wait()
		c.nodes[i] = nil
	}
}

// Pause freezes node i.
func (c *Cluster) Pause(i int) {
	process := c.nodes[i].Process
	process.Signal(syscall.SIGSTOP)
	syscall.Wait4(process.Pid, nil, syscall.WUNTRACED, nil)
}

// Resume wakes node i.
func (c *Cluster) Resume(i int) { c.nodes[i].Process.Signal(syscall.SIGCONT) }

// Wipe kills node i and empties its disk.
func (c *Cluster) Wipe(i int) error {
	c.Kill(i)
	return os.RemoveAll(c.data(i))
}

// Remember takes an image of node i's disk as it runs, for RollBack.
func (c *Cluster) Remember(i int) error {
	c.Pause(i)
	defer c.Resume(i)
	return replaceDir(c.data(i)+".old", c.data(i))
}

// RollBack kills node i and gives it the disk that it had at Remember.
func (c *Cluster) RollBack(i int) error {
	c.Kill(i)
	return replaceDir(c.data(i), c.data(i)+".old")
}

func replaceDir(dir, with string) error {
	return errors.Join(os.RemoveAll(dir), os.CopyFS(dir, os.DirFS(with)))
}

// Cut holds up all that one node sends to another, until Heal.
func (c *Cluster) Cut(from, to int) {
	c.wires[from][to].out.shut()
	c.wires[to][from].back.shut()
}

// Heal ends all cuts. What they held up arrives late.
func (c *Cluster) Heal() {
	for _, w := range slices.Concat(c.wires...) {
		w.out.open()
		w.back.open()
	}
}

// Close kills every node.
func (c *Cluster) Close() {
	for i := range c.nodes {
		c.Kill(i)
	}
	c.Heal()
	for _, w := range slices.Concat(c.wires...) {
		w.Close()
	}
	c.place.Close()
}

// PeakMemory returns the most that any running node has held, in bytes, or 0 where the system does not say.
func (c *Cluster) PeakMemory() (peak int) {
	for _, node := range c.nodes {
		if node == nil {
			continue
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.Process.Pid))
		_, line, _ := strings.Cut(string(status), "VmHWM:")
		var kib int
		fmt.Sscan(line, &kib)
		peak = max(peak, kib<<10)
	}
	return peak
}

// DiskUse returns the size of node i's folder, in bytes.
func (c *Cluster) DiskUse(i int) (size int64) {
	files, _ := filepath.Glob(filepath.Join(c.data(i), "*", "*"))
	for _, name := range files {
		if info, err := os.Stat(name); err == nil {
			size += info.Size()
		}
	}
	return size
}

// WaitReady returns once every coordinator is ready.
func (t Target) WaitReady(ctx context.Context, limit time.Duration) error {
	_, err := t.waitLeader(ctx, limit)
	return err
}

// Leader waits until every coordinator is ready, and returns the one that leads.
func (t Target) Leader(ctx context.Context) (int, error) { return t.waitLeader(ctx, time.Minute) }

func (t Target) waitLeader(ctx context.Context, limit time.Duration) (int, error) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	c := t.client()
	defer c.Close()
	var trouble error
	for wait.For(ctx, 20*time.Millisecond) {
		leader, err := t.findLeader(ctx, c)
		if err == nil {
			return leader, nil
		} else if ctx.Err() == nil {
			trouble = err
		}
	}
	return 0, fmt.Errorf("the cluster was not ready within %v: %w", limit, errors.Join(trouble, ctx.Err()))
}

func (t Target) findLeader(ctx context.Context, c *client.Client) (int, error) {
	var leaders []int
	for i, addr := range t.Addrs {
		status, err := c.Status(ctx, addr)
		if err != nil {
			return 0, err
		} else if !status.Ready {
			return 0, fmt.Errorf("coordinator %d: %s", i, status.Why)
		} else if status.Leader {
			leaders = append(leaders, i)
		}
	}
	if len(leaders) != 1 {
		return 0, fmt.Errorf("%d leaders", len(leaders))
	}
	return leaders[0], nil
}
