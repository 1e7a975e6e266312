package reportlab

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Pairs of parties get places from one coordinator, and no other ever hears of them. Half of the pairs crash.
func TestNoCrashedStayIsForgottenThroughKillsCutsAndNewDisks(t *testing.T) {
	need.Time(t) // and alone, since the others have no cores to spare
	for _, size := range []int{3, 5} {
		var told sync.Map
		var secret atomic.Value
		receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if e, err := backend.WebhookSecret(secret.Load().(string)).Read(r); err == nil {
				told.Store(e.Type+e.Data.Call+e.Data.Party, true)
			}
		}))
		defer receiver.Close()
		secret.Store("")
		flags := []string{"--webhook", receiver.URL, "--bucket", s3test.Start(t, nil).URL, "--seal-after", "2s"}
		layout := Layout{Size: size, Cuttable: true, Flags: func(*Cluster) []string { return flags }}
		keepsPromises(t, playOn(t, layout, build(t, ""), 200, func(s *stage) {
			secret.Store(s.Keys.WebhookSecret)
			p := &pairs{operator: &operator{stage: s, samples: newSamples(s.Target), client: s.client()}}
			defer p.client.Close()
			last := size - 1

			s.eachOther(last, func(o int) { s.Cut(last, o); s.Cut(o, last) })
			p.isKeptWaiting(last)
			s.Heal()
			p.come(last)
			s.Kill(last)
			s.carryOnWithout(last)
			p.check("while the only one that heard them is down")
			s.must(s.Start(last))
			p.check("once it is back")

			p.come(last)
			s.eachOther(nobody, s.Kill)
			p.startAll()
			p.check("after a restart of all")

			p.come(last)
			p.check("with no fault")
			s.eachOther(nobody, func(i int) { // with no warning, and before the last one's turn to send the joins
				victim := last - i
				s.must(s.Wipe(victim))
				s.must(s.Start(victim))
				p.awaitReady(victim)
			})
			p.check("with new disks")

			for end := time.Now().Add(settleWithin); len(p.calls) > 0; time.Sleep(100 * time.Millisecond) {
				if p.calls = slices.DeleteFunc(p.calls, func(c pair) bool {
					_, a := told.Load(backend.PartyJoined + c.call + "a")
					_, b := told.Load(backend.PartyJoined + c.call + "b")
					return a && b
				}); len(p.calls) > 0 && time.Now().After(end) {
					t.Fatalf("the joins of %d calls never came, such as %s", len(p.calls), p.calls[0].call)
				}
			}
		}))
	}
}

// pairs are the calls whose two parties were both given places.
type pairs struct {
	*operator
	calls []pair
}

type pair struct {
	call    string
	crashed bool
	// owed are the reports that are yet to be filed.
	owed []report.Report
}

// come has some pairs dial one coordinator. It then leaves time for a busy machine's disk, which a party is not made to wait for.
func (p *pairs) come(node int) {
	ctx, cancel := context.WithTimeout(p.t.Context(), settleWithin)
	defer cancel()
	var load sync.WaitGroup
	for n := range 60 {
		c := pair{call: fmt.Sprint("pair-", len(p.calls)), crashed: n%2 == 0}
		for _, party := range []string{"a", "b", "later"} {
			r := report.Report{Call: c.call, Party: party, Issued: p.epoch.Unix(), Stay: report.StayName(1), Started: p.epoch}
			if party != "later" {
				load.Go(func() { p.dial(ctx, node, r) })
			}
			if party == "later" || !c.crashed {
				c.owed = append(c.owed, r)
			}
		}
		p.calls = append(p.calls, c)
	}
	load.Wait()
	time.Sleep(time.Second)
}

// isKeptWaiting checks that a coordinator that is cut off gives no place, which the others could never know of.
func (p *pairs) isKeptWaiting(node int) {
	ctx, cancel := context.WithTimeout(p.t.Context(), 5*time.Second)
	defer cancel()
	r := report.Report{Call: "cut-off", Party: "a", Issued: p.epoch.Unix()}
	for wait.For(ctx, 100*time.Millisecond) {
		if w, _ := p.client.Hello(ctx, p.Addrs[node], p.token(r), meet.Hello{Stay: 1}); w.Place != nil {
			p.t.Fatal("a coordinator that was cut off gave a place")
		}
	}
}

func (p *pairs) dial(ctx context.Context, node int, r report.Report) {
	for {
		if w, err := p.client.Hello(ctx, p.Addrs[node], p.token(r), meet.Hello{Stay: 1}); w.Place != nil {
			return
		} else if !wait.For(ctx, 100*time.Millisecond) {
			p.t.Errorf("%s has no place: %v", r.ID(), err)
			return
		}
	}
}

// check files what is owed, and reads every call. One that crashed must never reconcile, and the rest must.
func (p *pairs) check(when string) {
	ctx, cancel := context.WithTimeout(p.t.Context(), settleWithin)
	defer cancel()
	var reading sync.WaitGroup
	var wrong atomic.Int64
	turns := make(chan struct{}, 64)
	for i := range p.calls {
		turns <- struct{}{}
		reading.Go(func() {
			defer func() { <-turns }()
			c := &p.calls[i]
			for _, r := range c.owed {
				if err := p.client.Deliver(ctx, p.Addrs, p.token(r), r); err != nil {
					p.t.Error(err)
				}
			}
			c.owed = nil
			for n := i; ; n++ {
				got, err := p.client.Call(ctx, p.Addrs[n%len(p.Addrs)], p.samples.operator(), c.call)
				if err == nil && !got.Partial || client.Final(err) || !wait.For(ctx, 50*time.Millisecond) {
					if err != nil || got.Partial || got.Reconciled == c.crashed {
						wrong.Add(1)
					}
					return
				}
			}
		})
	}
	if reading.Wait(); wrong.Load() > 0 {
		p.t.Errorf("%s, %d of %d calls are read wrongly or not at all", when, wrong.Load(), len(p.calls))
	}
}
