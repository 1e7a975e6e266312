package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

func (l *lab) eventSteps(ctx context.Context) (steps []step) {
	for _, e := range l.scenario.Events {
		steps = append(steps, step{e.At, func() error { return l.apply(ctx, e) }})
	}
	return steps
}

// apply does an event to all that it names, and records it.
func (l *lab) apply(ctx context.Context, e scenario.Event) (err error) {
	targets := l.targets(ctx, e)
	// Stamped first, so that the lab's own slowness counts against a failover and never for it.
	at := time.Now()
	var hit []string
	for _, n := range targets {
		if e.Do == scenario.Kill || strings.HasPrefix(e.Do, scenario.Restart) {
			n.strike() // a region dies at once, not one relay after another
		}
		hit = append(hit, n.ID)
	}
	for _, n := range targets {
		err = errors.Join(err, l.applyTo(n, e))
	}
	if e.Do == scenario.Surge || e.Do == scenario.Hangup {
		hit = []string{string(e.Target)}
	}
	l.log.Write(record.TrueTime(at), record.Event{Do: e.Do, Hit: hit})
	fmt.Fprintf(l.Progress, "%5.1f s: %s %s\n", at.Sub(l.start).Seconds(), e.Do, strings.Join(hit, " "))
	return err
}

func (l *lab) targets(ctx context.Context, e scenario.Event) (nodes []*node) {
	if last, ok := l.lastHit[e.Target]; ok && e.Undoes() {
		return last
	}
	switch kind, name := e.Target.Split(); {
	case e.Do == scenario.Surge || e.Do == scenario.Hangup:
		return nil // the crowds read these from the scenario themselves
	case kind == scenario.RelayOf:
		nodes = l.relaysOf(name)
	case kind == scenario.InRegion:
		for _, id := range l.scenario.RelaysIn(name) {
			nodes = append(nodes, l.nodes[id])
		}
	case kind == scenario.Coordinator && name == scenario.Leader:
		nodes = l.leader(ctx)
	default:
		nodes = []*node{l.nodes[string(e.Target)]}
	}
	if !e.Undoes() {
		l.lastHit[e.Target] = nodes
	}
	return nodes
}

func (l *lab) applyTo(n *node, e scenario.Event) error {
	switch e.Do {
	case scenario.Pause:
		n.pause()
	case scenario.Resume:
		n.resume()
	case scenario.Cut:
		n.Cut(e.OneWay)
	case scenario.Heal:
		n.Heal()
	case scenario.CutFamily:
		n.CutFamily(e.Family == scenario.IPv6, true, !e.OneWay)
	case scenario.HealFamily:
		n.CutFamily(e.Family == scenario.IPv6, false, false)
	case scenario.Degrade:
		return n.Degrade(link.Spec{Kbps: e.Kbps, LossPct: e.LossPct, Delay: e.Delay, QueueBytes: scenario.Clean().QueueBytes})
	case scenario.Drain:
		n.signal(unix.SIGUSR1)
	case scenario.Rebind:
		return l.rebind(n)
	case scenario.Restart:
		n.kill()
		return n.start()
	case scenario.RestartEmpty:
		n.kill()
		return errors.Join(os.RemoveAll(n.disk), n.start())
	case scenario.RestartOld:
		n.kill()
		return errors.Join(n.restoreDisk(), n.start())
	}
	return nil
}
