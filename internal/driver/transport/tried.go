package transport

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
)

// maxSteps holds two networks' ways to five coordinators and the relays that they offer.
const maxSteps = 128

// How a Step goes about it.
const (
	LookUp = "looking up"
	TCP    = "TCP to"
	UDP    = "UDP to"
	Tunnel = "the proxy to"
)

// ErrSilent is the outcome of a Step that has had no answer, so far.
var ErrSilent = errors.New("no answer")

// A Step is one thing that a Network did to reach a server, and its latest outcome.
type Step struct {
	Network, How, To string
	Err              error
}

// Connected reports whether something took the connection, be it the cluster or not.
func (s Step) Connected() bool {
	return s.Err == nil || s.Err == ErrImpostor || errors.Is(s.Err, ErrUnanswered)
}

func (s Step) String() string {
	outcome := "works"
	if dns, ok := errors.AsType[*net.DNSError](s.Err); ok {
		outcome = dns.Err
	} else if call, ok := errors.AsType[*os.SyscallError](s.Err); ok {
		outcome = call.Err.Error()
	} else if s.Err != nil {
		outcome = s.Err.Error()
	}
	return fmt.Sprintf("%s, %s %s: %s", s.Network, s.How, s.To, outcome)
}

// A Log keeps the first maxSteps steps, to tell the user when none works.
type Log struct {
	mu     sync.Mutex
	steps  []Step
	closed atomic.Bool
}

// Close spares the work of noting more.
func (l *Log) Close() { l.closed.Store(true) }

// Reopen begins afresh.
func (l *Log) Reopen() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.steps = nil
	l.closed.Store(false)
}

func (l *Log) open() bool { return !l.closed.Load() }

// Steps are in the order that they were first taken.
func (l *Log) Steps() []Step {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.steps)
}

// note adds a step as it begins, with ErrSilent, and after that takes only its outcomes.
func (l *Log) note(s Step) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.IndexFunc(l.steps, func(old Step) bool { return old.Network == s.Network && old.How == s.How && old.To == s.To })
	switch begins := s.Err == ErrSilent; {
	case begins && i < 0 && len(l.steps) < maxSteps:
		l.steps = append(l.steps, s)
	case begins || i < 0:
	case s.Err != ErrUnanswered || !l.steps[i].Connected(): // a handshake says more than the next connection
		l.steps[i] = s
	}
}

// try notes that a step has begun. The function that it returns notes the outcome, and passes it on.
func (i Interface) try(s Step) (ended func(error) error) {
	s.Network, s.Err = i.Name, ErrSilent
	i.access.Tried.note(s)
	return func(err error) error {
		if s.Err = err; !errors.Is(err, context.Canceled) && !os.IsTimeout(err) {
			i.access.Tried.note(s)
		}
		return err
	}
}
