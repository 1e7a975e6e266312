package consensus

import (
	"context"
	"errors"
	"time"
)

const (
	// ProbeEvery also keeps the log of an idle cluster moving, which its snapshots rely on.
	ProbeEvery = 500 * time.Millisecond
	// probeLife is how long a probe speaks for the node: less than a request's patience, so that it is never ready just after one has run out.
	probeLife = Patience - ProbeEvery
)

// ErrHung is the state of a node whose disk has stopped answering.
var ErrHung = errors.New("this coordinator's disk hangs, or it has too many files open; it will carry on when that ends")

// A probe is an empty request that went the way of any proposal, and was applied here.
type probe struct {
	ended time.Time
	err   error
}

// keepProbing opens the node at its first success, and keeps its readiness true to what a proposal would meet.
func (n *Node) keepProbing() {
	for pause := time.Duration(0); n.sleep(pause); {
		votes := n.votes()
		err := n.machine.Probe(n.ctx)
		n.probe.Store(&probe{time.Now(), err})
		// An operator who restarts the next node as soon as this one is ready must find it able to stand in.
		if pause = PollEvery; err != nil || !votes && !n.CaughtUp() {
			continue
		}
		if pause = ProbeEvery; !n.CaughtUp() {
			n.disk.Log.Mended()
			n.waiting.Store(nil)
			n.config.Log.Info(n.config.Name+" is open", "applied", n.machine.Progress().Applied)
		}
	}
}

// CaughtUp reports whether the node has, since it started, had all that was committed.
func (n *Node) CaughtUp() bool { return n.waiting.Load() == nil }

func (n *Node) wait(why string) {
	if old := n.waiting.Swap(&why); old != nil && *old != why {
		n.config.Log.Info(n.config.Name+" is shut", "why", why)
	}
}

// Shut says why the node may not answer, if it may not.
func (n *Node) Shut() error {
	if n.ctx.Err() != nil {
		return context.Cause(n.ctx)
	}
	if n.disk.Full() {
		return ErrFull
	} else if n.stalled() {
		return ErrHung
	}
	if why, lost := n.waiting.Load(), n.loss.Load(); why != nil && lost != nil {
		return *lost
	} else if why != nil {
		return errors.New(*why)
	}
	return nil
}

// Missed notes that a proposal has run out of patience.
func (n *Node) Missed() { n.missed.Store(new(time.Now())) }

// Unready says why a proposal would not be committed now, if it would not.
func (n *Node) Unready() error {
	if err := n.Shut(); err != nil {
		return err
	}
	last, missed := n.probe.Load(), n.missed.Load()
	if n.Leader() == Nobody || time.Since(last.ended) > probeLife || missed != nil && missed.After(last.ended) {
		return n.WhyLate()
	}
	return last.err
}

// WhyLate explains a proposal that got no answer.
func (n *Node) WhyLate() error {
	if lost := n.loss.Load(); lost != nil {
		return *lost
	} else if n.Leader() == Nobody {
		return ErrNoLeader
	}
	return errors.New("a majority of the coordinators did not answer in time")
}
