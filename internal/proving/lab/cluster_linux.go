package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

const (
	// port is where every server listens, since each has an address to itself.
	port = 7400
	// startLimit is generous, for a slow machine. A cluster is usually ready in a second or two.
	startLimit = time.Minute
	// listLimit leaves time for an election, if the leader died as the run ended.
	listLimit = 10 * time.Second
)

func (n *node) addr() string { return netip.AddrPortFrom(n.Addr, port).String() }

// coordinatorList returns the coordinators' addresses, each after a prefix, with commas between.
func (l *lab) coordinatorList(prefix string) string {
	var list []string
	for _, n := range l.coordinators {
		list = append(list, prefix+n.addr())
	}
	return strings.Join(list, ",")
}

func (l *lab) url() string { return l.coordinatorList("https://") }

func (l *lab) recordPath(name string) string { return filepath.Join(l.Out, name+".jsonl") }

// describeNodes gives the servers and the scripted parties their command lines.
func (l *lab) describeNodes() error {
	distances, err := l.distancesFlag()
	if err != nil {
		return err
	}
	for i, n := range l.coordinators {
		n.args = func() []string {
			args := []string{"coordinator", "--id", strconv.Itoa(i), "--peers", l.coordinatorList(""),
				"--keys", l.keysDir(), "--data", n.disk, "--bootstrap"}
			if n.Addr6.IsValid() {
				args = append(args, flag("listen", bothFamilies))
			}
			return append(args, distances...)
		}
	}
	for _, r := range l.scenario.AllRelays() {
		n := l.nodes[r.ID]
		n.args = func() []string {
			return slices.Concat([]string{"relay", "--id", r.ID, "--region", r.Region, "--capacity", strconv.Itoa(r.Capacity), flag("squeezed", r.Squeezed),
				"--url", l.url(), "--keys", l.keysDir(), "--records", l.Out,
				"--clock-within", "1ms", // the machine's clock is the true time of a scenario
				"--address-share", "1"}, // a region's whole crowd has one address here
				n.listenArgs(r.Family), l.RelayArgs)
		}
		if err := l.loadRelay(n, r.Capacity); err != nil {
			return err
		}
	}
	for _, n := range slices.Concat(l.coordinators, l.relays) {
		own := n.args
		n.args = func() []string { return append(own(), l.webArgs(n)...) }
	}
	return l.describeParties()
}

// startCluster returns once every coordinator takes reports and lists every relay.
func (l *lab) startCluster(ctx context.Context) error {
	for _, n := range slices.Concat(l.coordinators, l.relays) {
		if err := n.start(); err != nil {
			return err
		}
	}
	deadline := time.Now().Add(startLimit)
	for _, n := range l.coordinators {
		for err := l.ready(ctx, n); err != nil; err = l.ready(ctx, n) {
			if crash := l.crashes(); crash != nil {
				return fmt.Errorf("the cluster did not start: %v", crash)
			}
			if time.Now().After(deadline) {
				return fmt.Errorf("%s was not ready in %v (see %s): %w", n.ID, startLimit, n.log, err)
			}
			if err := sleep(ctx, poll); err != nil {
				return err
			}
		}
	}
	return l.saveDisks()
}

func (l *lab) ready(ctx context.Context, n *node) error {
	status, err := l.status(ctx, n)
	switch {
	case err != nil:
		return err
	case !status.Ready:
		return errors.New(status.Why)
	case status.Relays < len(l.relays):
		return fmt.Errorf("it lists %d of %d relays", status.Relays, len(l.relays))
	}
	return nil
}

// saveDisks keeps the disks as they are now, if some event will want them back.
func (l *lab) saveDisks() (err error) {
	if slices.ContainsFunc(l.scenario.Events, func(e scenario.Event) bool { return e.Do == scenario.RestartOld }) {
		for _, n := range l.nodes {
			err = errors.Join(err, n.saveDisk())
		}
	}
	return err
}

// clientOf talks to a coordinator from its own machine, so that no fault is in the way.
func (l *lab) clientOf(n *node) *client.Client { return client.New(l.keys.Pin, n.Dial) }

func (l *lab) status(ctx context.Context, n *node) (client.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	c := l.clientOf(n)
	defer c.Close()
	return c.Status(ctx, n.addr())
}

// leader returns the coordinator that leads. It waits for an election only as long
// as an event may be late, and then settles for one that could win it.
func (l *lab) leader(ctx context.Context) []*node {
	ctx, cancel := context.WithTimeout(ctx, 300*time.Millisecond)
	defer cancel()
	leaders := make(chan *node, len(l.coordinators))
	for _, n := range l.coordinators {
		go func() {
			for ctx.Err() == nil {
				if status, err := l.status(ctx, n); err == nil && status.Leader {
					leaders <- n
					return
				}
				_ = sleep(ctx, poll)
			}
		}()
	}
	select {
	case n := <-leaders:
		return []*node{n}
	case <-ctx.Done():
	}
	if i := slices.IndexFunc(l.coordinators, (*node).live); i >= 0 {
		return l.coordinators[i : i+1]
	}
	return nil
}

// writeListings asks every live coordinator for all of its reports.
func (l *lab) writeListings(ctx context.Context) error {
	token, err := l.keys.OperatorToken("test", time.Now(), time.Hour)
	if err != nil {
		return err
	}
	log, err := record.Append(l.Out, record.StoreFile)
	if err != nil {
		return err
	}
	var asking sync.WaitGroup
	for i, n := range l.coordinators {
		if n.live() {
			asking.Go(func() {
				listing := record.Listing{Coordinator: i}
				if ids, err := l.list(ctx, n, token); err != nil {
					listing.Error = err.Error()
				} else {
					listing.IDs = ids
				}
				log.Write(record.TrueTime(time.Now()), listing)
			})
		}
	}
	asking.Wait()
	return log.Close()
}

// list asks again after an error. Any list at all is the coordinator's answer.
func (l *lab) list(ctx context.Context, n *node, token string) (ids []string, err error) {
	c := l.clientOf(n)
	defer c.Close()
	for deadline := time.Now().Add(listLimit); ; {
		if ids, err = c.List(ctx, n.addr(), token); err == nil || time.Now().After(deadline) {
			return ids, err
		}
		if stop := sleep(ctx, poll); stop != nil {
			return nil, cmp.Or(err, stop)
		}
	}
}
