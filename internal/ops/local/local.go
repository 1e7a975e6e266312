// Package local runs a whole cluster on this machine's loopback, each node as
// its own process with its own sockets and disk. It needs no privilege.
package local

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Coordinators is the fewest whose store survives the loss of one.
const Coordinators = 3

// startLimit is for a slow disk on a busy machine. A start takes about a second.
const startLimit = time.Minute

// Config describes a cluster.
type Config struct {
	// Binary is the harborline program or, if only nodes are to run, harborlined.
	Binary string
	// Dir holds the keys, the data and the logs. A cluster that was there before carries on.
	Dir string
	// Port is the first coordinator's, and the other nodes follow it. With 0, any will do.
	Port   int
	Relays []Relay
	// Cells, if it is over 1, adds cells beside cell 0, each with a label of its own number.
	Cells int
	// Browsers is how many parties in browsers each relay seats. With any, each node has a second port.
	Browsers int
	// Webhook, if set, is the URL that the coordinators tell of joins, leaves and reports.
	Webhook string
	// Records, if set, is the folder where the relays record their seats.
	Records string
}

// A Relay holds up to Capacity calls.
type Relay struct {
	ID, Region string
	Capacity   int
}

// A Cluster is running nodes. It is not safe for concurrent use.
type Cluster struct {
	Keys   *auth.Keys
	Client *client.Client
	// Coordinators are cell 0's, and then each other cell's in turn.
	Coordinators []*Process
	Relays       []*Process
	// With Browsers, WebURLs are the coordinators', and PageAddr is a free address to serve a page on.
	WebURLs  []string
	PageAddr string
	// MetricsAddr, with Browsers, is the first coordinator's, which has the fleet page.
	MetricsAddr string

	config Config
	peers  []string
	web    []string // each node's address for browsers
	guests []*Process
}

// Start returns once reports can be stored and every coordinator knows every relay.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	c := &Cluster{config: config}
	nodes := Coordinators + len(config.Relays)
	count := nodes
	if config.Browsers > 0 {
		count += nodes + 2
	}
	addrs, err := addresses(config.Port, count+Coordinators*max(config.Cells-1, 0))
	if err != nil {
		return nil, err
	}
	if config.Browsers > 0 {
		c.web, c.PageAddr, c.MetricsAddr = addrs[nodes:2*nodes], addrs[2*nodes], addrs[2*nodes+1]
	}
	if err := c.makeKeys(); err != nil {
		return nil, err
	}
	c.peers = addrs[:Coordinators]
	if err := c.writeMap(addrs[count:]); err != nil {
		return nil, err
	}
	if err = c.startNodes(addrs[Coordinators:], addrs[count:]); err == nil {
		err = c.awaitReady(ctx)
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

// KeysDir returns the folder of the cluster's keys.
func (c *Cluster) KeysDir() string { return filepath.Join(c.config.Dir, "keys") }

// URL returns what a party joins with.
func (c *Cluster) URL() string { return "https://" + strings.Join(c.peers, ",https://") }

func (c *Cluster) makeKeys() error {
	err := os.MkdirAll(c.config.Dir, 0o700)
	if err == nil {
		err = auth.Generate(c.KeysDir())
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	if c.Keys, err = auth.Load(c.KeysDir(), auth.Coordinator); err == nil {
		c.Client = client.New(c.Keys.Pin, nil)
	}
	return err
}

// coordinatorArgs are those that every cell's have.
func (c *Cluster) coordinatorArgs(name string, id int, peers []string) []string {
	args := []string{"coordinator", "--id", fmt.Sprint(id), "--peers", strings.Join(peers, ","),
		"--keys", filepath.Join(c.KeysDir(), string(auth.Coordinator)), "--data", filepath.Join(c.config.Dir, name), "--bootstrap"}
	if c.config.Webhook != "" {
		args = append(args, "--webhook", c.config.Webhook)
	}
	return args
}

func (c *Cluster) startNodes(relayAddrs, cellAddrs []string) error {
	peers := strings.Join(c.peers, ",")
	for i, addr := range c.peers {
		name := fmt.Sprint("coordinator-", i)
		args := c.coordinatorArgs(name, i, c.peers)
		if i == 0 && c.MetricsAddr != "" {
			args = append(args, "--metrics", c.MetricsAddr)
		}
		if c.web != nil {
			args, c.WebURLs = append(args, "--web", c.web[i]), append(c.WebURLs, "http://"+c.web[i])
		}
		if err := c.add(&c.Coordinators, name, addr, args...); err != nil {
			return err
		}
	}
	if err := c.startCells(cellAddrs); err != nil {
		return err
	}
	for i, r := range c.config.Relays {
		identity, err := auth.EnrolIn(c.KeysDir(), auth.Grant{ID: r.ID, Region: r.Region, Addr: netip.MustParseAddrPort(relayAddrs[i]), Capacity: r.Capacity})
		if err != nil {
			return err
		}
		args := []string{"relay", "--id", r.ID, "--region", r.Region, "--capacity", fmt.Sprint(r.Capacity),
			"--listen", relayAddrs[i], "--url", peers, "--keys", identity,
			"--clock-within", "1ms"} // only this machine can reach it, so every party has the same clock
		if c.web != nil {
			args = append(args, "--browsers", fmt.Sprint(c.config.Browsers), "--web-port", fmt.Sprint(netip.MustParseAddrPort(c.web[Coordinators+i]).Port()))
		}
		if c.config.Records != "" {
			args = append(args, "--records", c.config.Records)
		}
		if err := c.add(&c.Relays, "relay-"+r.ID, relayAddrs[i], args...); err != nil {
			return err
		}
	}
	return nil
}

// addresses returns n loopback addresses in a row from port first, or from any port if that is 0.
func addresses(first, n int) ([]string, error) {
	if first == 0 {
		return ports.Free(n)
	}
	addrs, err := ports.From(first, n)
	if err != nil {
		return nil, fmt.Errorf("%w; if a cluster is up already, stop it, or else choose another --port", err)
	}
	return addrs, nil
}

func (c *Cluster) add(to *[]*Process, name, addr string, args ...string) error {
	p, err := spawn(c.config.Binary, c.config.Dir, name, args)
	if err == nil {
		p.Addr, *to = addr, append(*to, p)
	}
	return err
}

func (c *Cluster) awaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		for _, p := range c.Nodes() {
			if !p.Running() {
				return errors.Join(errors.New("the cluster did not start"), p.Wait())
			}
		}
		why := c.unready(ctx)
		if why == nil {
			return nil
		}
		if !wait.For(ctx, 50*time.Millisecond) {
			return fmt.Errorf("the cluster did not start: %w", why)
		}
	}
}

func (c *Cluster) unready(ctx context.Context) error {
	for _, p := range c.Coordinators {
		switch s, err := c.Client.Status(ctx, p.Addr); {
		case err != nil:
			return err
		case !s.Ready:
			return fmt.Errorf("%s: %s", p.Name, s.Why)
		case s.Relays < len(c.Relays):
			return fmt.Errorf("%s knows %d of %d relays", p.Name, s.Relays, len(c.Relays))
		case len(s.Away) > 0:
			return fmt.Errorf("%s does not hear cells %v", p.Name, s.Away)
		}
	}
	return nil
}

// Nodes returns the coordinators and then the relays.
func (c *Cluster) Nodes() []*Process { return slices.Concat(c.Coordinators, c.Relays) }

// Relay returns the relay with that id, or nil.
func (c *Cluster) Relay(id string) *Process {
	if i := slices.IndexFunc(c.config.Relays, func(r Relay) bool { return r.ID == id }); i >= 0 {
		return c.Relays[i]
	}
	return nil
}

// Run starts another command of the same program, such as a party. It is stopped with the cluster.
func (c *Cluster) Run(name string, args ...string) (*Process, error) {
	if err := c.add(&c.guests, name, "", args...); err != nil {
		return nil, err
	}
	return c.guests[len(c.guests)-1], nil
}

// Restart kills a node if it is running, and starts it again with the disk that it had.
func (c *Cluster) Restart(p *Process) error {
	p.Kill()
	again, err := spawn(c.config.Binary, c.config.Dir, p.Name, p.cmd.Args[1:])
	if err == nil {
		again.Addr = p.Addr
		*p = *again
	}
	return err
}

// Stop ends every process, each before those that it depends on.
func (c *Cluster) Stop() error {
	c.Client.Close()
	return errors.Join(stopAll(c.guests), stopAll(c.Relays), stopAll(c.Coordinators))
}

func stopAll(processes []*Process) error {
	errs := make([]error, len(processes))
	var stopping sync.WaitGroup
	for i, p := range processes {
		stopping.Go(func() { errs[i] = p.stop() })
	}
	stopping.Wait()
	return errors.Join(errs...)
}
