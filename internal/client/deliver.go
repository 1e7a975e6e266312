package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// The wait after a failure doubles from firstBackoff to electionBackoff. After electionTries,
	// about 6 s, an election must have ended, so it is a real outage and the wait is lastBackoff.
	firstBackoff    = 100 * time.Millisecond
	electionBackoff = 800 * time.Millisecond
	electionTries   = 12
	lastBackoff     = 5 * time.Second
	// hedgeAfter is how long one coordinator may be silent before another is asked as well.
	hedgeAfter = 1500 * time.Millisecond
	// attemptTimeout lets a request finish on a link that loses half of its packets.
	attemptTimeout = 20 * time.Second
)

// Deliver submits a report to one coordinator after another, until it is
// acknowledged, every coordinator has refused it for good, or ctx ends.
func (c *Client) Deliver(ctx context.Context, addrs []string, token string, r report.Report) error {
	return c.deliver(ctx, addrs, token, r, func() {})
}

// deliver calls refused whenever a coordinator refuses for good.
func (c *Client) deliver(ctx context.Context, addrs []string, token string, r report.Report, refused func()) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var extra insistence
	go extra.run(ctx, &c.opener, addrs, func(ctx context.Context, addr string) error {
		fresh := newClient(Purpose{Hello: true}.offeredIn(c.config), c.dial)
		defer fresh.End()
		return fresh.Submit(ctx, addr, token, r)
	}, cancel)
	err := deliver(ctx, addrs, func(ctx context.Context, addr string) error {
		err := extra.heed(c.Submit(ctx, addr, token, r))
		if Final(err) {
			refused()
		}
		return err
	})
	if extra.acked.Load() {
		return nil
	}
	return err
}

// A turn is one coordinator's answer.
type turn struct {
	addr string
	err  error
}

func deliver(ctx context.Context, addrs []string, submit func(context.Context, string) error) error {
	if len(addrs) == 0 {
		return errors.New("no coordinator was named")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	first := rand.N(len(addrs))
	idle := append(append([]string{}, addrs[first:]...), addrs[:first]...)
	answers := make(chan turn, len(addrs))
	next := time.NewTimer(0)
	defer next.Stop()
	last := errors.New("no answer")
	for failures, refusals := 0, 0; ; {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w; the last attempt gave: %v", ctx.Err(), last)
		case <-next.C:
			if len(idle) > 0 {
				go attempt(ctx, idle[0], submit, answers)
				idle = idle[1:]
				next.Reset(jitter(hedgeAfter))
			}
		case a := <-answers:
			switch last = a.err; {
			case a.err == nil, conflict(a.err): // that is the whole store's word
				return a.err
			case Final(a.err):
				// One coordinator may only lack the newest key, so the others get their say.
				if refusals++; refusals == len(addrs) {
					return a.err
				}
				next.Reset(0)
			default:
				idle = append(idle, a.addr)
				next.Reset(backoff(failures, a.err))
				failures++
			}
		}
	}
}

func attempt(ctx context.Context, addr string, submit func(context.Context, string) error, answers chan<- turn) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	answers <- turn{addr, submit(ctx, addr)}
}

// backoff is never shorter than the coordinator's own hint.
func backoff(failures int, err error) time.Duration {
	wait := min(firstBackoff<<min(failures, electionTries), electionBackoff)
	if failures >= electionTries {
		wait = lastBackoff
	}
	wait = jitter(wait)
	if e, ok := errors.AsType[*Error](err); ok {
		wait = max(wait, time.Duration(e.RetryAfterMs)*time.Millisecond)
	}
	return max(wait, ComeBack(err))
}

// jitter returns between half of d and all of it.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d/2) }
