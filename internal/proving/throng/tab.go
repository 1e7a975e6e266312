package throng

import (
	"context"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

// These are the page's, from clients/web/src.
const (
	warmEvery                   = 8 * time.Second
	warmHeadStart, warmNext     = 250 * time.Millisecond, 100 * time.Millisecond
	promptWithin, heldWithin    = 5 * time.Second, 25 * time.Second
	submitWithin                = 20 * time.Second
	submitHedge                 = 1500 * time.Millisecond
	firstResubmit, lastResubmit = 100 * time.Millisecond, 3 * time.Second
)

// A tab is to the coordinators what a browser's is. It has one connection to each, which all its requests share and only the coordinator closes.
// It resumes its TLS sessions, asks leave before it sends a token to a new path, and never learns why a connection failed.
type tab struct {
	addrs   []string
	token   string
	client  *client.Client
	origins []origin
	// nearest is the coordinator that the page would greet first.
	nearest atomic.Int32
}

type origin struct {
	// allowed says that the browser has leave to send Hellos.
	allowed atomic.Bool
	// failures counts the Hellos since one was answered. Each has more time than the last.
	failures atomic.Int32
}

// newTab checks no certificate, since a load sends only tokens of its own making, to a cluster that was made for it.
func newTab(token string, dial client.Dialer, addrs []string) *tab {
	config := &tls.Config{
		InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519MLKEM768, tls.X25519},
		ClientSessionCache: tls.NewLRUClientSessionCache(len(addrs)),
	}
	t := &tab{addrs: addrs, token: token, client: client.ForPage(config, dial), origins: make([]origin, len(addrs))}
	t.nearest.Store(rand.Int32N(int32(len(t.origins))))
	return t
}

// fetch makes one request, after a preflight unless the browser has leave already.
func (t *tab) fetch(ctx context.Context, within time.Duration, to int, path string, allowed *atomic.Bool, send func(ctx context.Context, addr string) error) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	ctx, addr := asPage(ctx), t.addrs[to]
	if !allowed.Load() {
		if err := t.client.Preflight(ctx, addr, path); err != nil {
			return errors.New(err.Error()) // a page is told nothing of that
		}
		allowed.Store(true)
	}
	return send(ctx, addr)
}

func asPage(ctx context.Context) context.Context { return client.AsPage(ctx, "https://load.invalid") }

func (t *tab) hello(ctx context.Context, to int, h meet.Hello) (w meet.Welcome, _ error) {
	o := &t.origins[to]
	within := promptWithin * time.Duration(1+o.failures.Load())
	if h.Wait {
		within = heldWithin
	}
	err := t.fetch(ctx, within, to, "/v1/hello", &o.allowed, func(ctx context.Context, addr string) (err error) {
		w, err = t.client.Hello(ctx, addr, t.token, h)
		return err
	})
	if err == nil {
		o.failures.Store(0)
	} else if ctx.Err() == nil {
		o.failures.Add(1)
	}
	return w, err
}

func (t *tab) checkToken(ctx context.Context, to int) error {
	return t.fetch(ctx, warmEvery, to, "/v1/hello", &t.origins[to].allowed, func(ctx context.Context, addr string) error {
		return t.client.CheckToken(ctx, addr, t.token)
	})
}

// preview returns once the page's person has looked at it for so long. Meanwhile the page keeps a connection warm.
func (t *tab) preview(ctx context.Context, lasts time.Duration) {
	over := time.Now().Add(lasts)
	for more := true; more; more = wait.For(ctx, min(time.Until(over), warmEvery)) && time.Until(over) > 0 {
		go t.warm(ctx, over)
	}
}

// warm asks one coordinator after another until any has answered, or the page dials.
func (t *tab) warm(ctx context.Context, dials time.Time) {
	var answered atomic.Bool
	first, patience := int(t.nearest.Load()), warmHeadStart
	for n := range t.origins {
		to, done := (first+n)%len(t.origins), make(chan struct{})
		go func() {
			defer close(done)
			if err := t.checkToken(ctx, to); isBusy(err) {
				answered.Store(true)
			} else if err == nil && !answered.Swap(true) && time.Now().Before(dials) {
				t.nearest.Store(int32(to))
			}
		}()
		select {
		case <-done:
		case <-time.After(patience):
		}
		if patience = warmNext; answered.Load() || time.Now().After(dials) {
			return
		}
	}
}

func isBusy(err error) bool {
	refusal, ok := errors.AsType[*client.Error](err)
	return ok && refusal.Reason == "busy"
}

// deliver submits a report to one coordinator after another, until it is stored or ctx ends.
func (t *tab) deliver(ctx context.Context, token string, r report.Report) error {
	ctx, stored := context.WithCancelCause(ctx)
	defer stored(nil)
	errStored := errors.New("stored")
	allowed, first := make([]atomic.Bool, len(t.origins)), int(t.nearest.Load())
	for turn := 0; ctx.Err() == nil; turn++ {
		to, failed := (first+turn)%len(t.origins), make(chan error, 1)
		go func() {
			err := t.fetch(ctx, submitWithin, to, "/v1/reports/"+r.ID(), &allowed[to], func(ctx context.Context, addr string) error {
				return t.client.Submit(ctx, addr, token, r)
			})
			if failed <- err; err == nil {
				stored(errStored)
			} else if client.Final(err) {
				stored(err)
			}
		}()
		var hint time.Duration
		select {
		case err := <-failed:
			if errors.As(err, new(*client.Error)) {
				hint = client.Hint(err)
			}
		case <-time.After(submitHedge):
		case <-ctx.Done():
		}
		backoff := min(firstResubmit<<min(turn/2, 5), lastResubmit)
		wait.For(ctx, max(backoff/2+rand.N(backoff), hint))
	}
	if err := context.Cause(ctx); err != errStored {
		return err
	}
	return nil
}
