package lab

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/proving/lab/fabric"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func (l *lab) fabricConfig() fabric.Config {
	c := fabric.Config{Seed: l.scenario.Seed, Stale: link.HoldOf(l.scenario, 0).Windows, WebRTC: l.Peer != ""}
	if l.scenario.Fleet != nil {
		c.Delay, c.Threads, c.Grain = fleetDelay(l.scenario), fleetThreads(), fleetGrain
	}
	return c
}

// build makes every node's machine, and the links between them.
func (l *lab) build() error {
	for i := range l.scenario.Coordinators {
		if _, err := l.add(&l.coordinators, l.fabric.AddServer, coordinatorID(i)); err != nil {
			return err
		}
	}
	for _, r := range l.scenario.AllRelays() {
		if _, err := l.add(&l.relays, l.fabric.AddServer, r.ID); err != nil {
			return err
		}
	}
	if l.scenario.Fleet != nil {
		return l.buildCrowds()
	}
	for _, p := range l.scenario.Parties {
		if err := l.buildParty(p); err != nil {
			return err
		}
	}
	// Backward, so that the first entry for a pair wins, as it does for the checker.
	for _, c := range slices.Backward(l.scenario.Core) {
		a, b := l.nodes[c.Between[0]].Node, l.nodes[c.Between[1]].Node
		if c.Blocked {
			l.fabric.Block(a, b)
		} else if err := l.fabric.Connect(a, b, linkSpec(c.Link)); err != nil {
			return err
		}
	}
	return nil
}

func coordinatorID(n int) string { return fmt.Sprintf("%s:%d", scenario.Coordinator, n) }

// add makes a node and appends it to a list.
func (l *lab) add(list *[]*node, build func(id string) (*fabric.Node, error), id string) (*node, error) {
	machine, err := build(id)
	if err != nil {
		return nil, err
	}
	name := strings.ReplaceAll(id, ":", "-")
	n := &node{Node: machine, binary: l.Binary, ports: map[string]*fabric.Port{},
		disk: filepath.Join(l.disks, "nodes", name), log: filepath.Join(l.Out, "logs", name+".log")}
	l.nodes[id], *list = n, append(*list, n)
	return n, os.WriteFile(n.log, nil, 0o644)
}

var nats = map[string]fabric.NAT{"": fabric.Cone, "cone": fabric.Cone, "symmetric": fabric.Symmetric, "none": fabric.NoNAT}

func (l *lab) buildParty(p scenario.Party) error {
	n, err := l.add(&l.parties, l.fabric.AddParty, p.ID)
	if err != nil {
		return err
	}
	for i, network := range p.Networks {
		name := interfaceName(network.Name, i)
		nat := nats[network.NAT]
		if l.Peer != "" {
			nat = fabric.NoNAT // so that it needs no STUN server
		}
		if n.ports[name], err = n.AddNetwork(name, nat, linkSpec(network.Up), linkSpec(network.Down)); err != nil {
			return err
		}
	}
	return nil
}

// interfaceName returns the name of a party's nth network, changed only if the kernel would refuse it.
func interfaceName(name string, n int) string {
	if len(name) < unix.IFNAMSIZ && !slices.Contains([]string{"lo", "all", "default"}, name) {
		return name
	}
	return fmt.Sprintf("net%d", n)
}

func linkSpec(from scenario.Link) fabric.LinkSpec {
	spec := fabric.LinkSpec{Spec: link.SpecOf(from), BlocksUDP: from.UDPBlocked(), Shared: from.Shared}
	for _, window := range from.CrossTCP {
		spec.CrossTCP = append(spec.CrossTCP, window)
	}
	return spec
}

// eachNetwork calls f for every network of every party.
func (l *lab) eachNetwork(f func(party string, network scenario.Network, port *fabric.Port)) {
	for _, p := range l.scenario.Parties {
		for i, network := range p.Networks {
			f(p.ID, network, l.nodes[p.ID].ports[interfaceName(network.Name, i)])
		}
	}
}

// networkSteps brings interfaces up and down. They stay as they are when the duration ends.
func (l *lab) networkSteps() (steps []step) {
	l.eachNetwork(func(_ string, network scenario.Network, port *fabric.Port) {
		set := func(at, as time.Duration) {
			steps = append(steps, step{at, func() error { return port.SetAvailable(network.AvailableAt(as)) }})
		}
		set(-l.warmUp(), 0)
		for _, window := range network.Available {
			for _, edge := range window {
				if edge < l.scenario.Duration {
					set(edge, edge)
				}
			}
		}
	})
	return steps
}

// writeLinks writes what each access link did in each second.
func (l *lab) writeLinks() error {
	if l.scenario.Fleet != nil {
		return nil
	}
	log, err := record.Append(l.Out, record.LinksFile)
	if err != nil {
		return err
	}
	for t, end := time.Duration(0), l.now(); t < end; t += time.Second {
		write := func(name string, c link.Counts) {
			log.Write(record.TrueTime(l.start)+t+time.Second, c.Line(name))
		}
		l.eachNetwork(func(party string, network scenario.Network, port *fabric.Port) {
			write(party+"/"+network.Name+"/up", port.Up.Counts(t))
			write(party+"/"+network.Name+"/down", port.Down.Counts(t))
		})
	}
	return log.Close()
}
