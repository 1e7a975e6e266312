package reportlab

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Each fault comes once, and with five there are also two at a time. HARBORLINE_SOAK, a duration, goes round again until it has passed.
func TestReportsAndRemovalsSurviveEveryFaultWithThreeAndFiveWhileSealing(t *testing.T) {
	long(t)
	length, _ := time.ParseDuration(os.Getenv("HARBORLINE_SOAK"))
	for _, size := range []int{3, 5} {
		storage := s3test.Start(t, nil)
		layout := Layout{Size: size, Cuttable: true, Flags: func(*Cluster) []string { return []string{"--bucket", storage.URL, "--seal-after", "2s"} }}
		keepsPromises(t, playOn(t, layout, build(t, ""), 300, func(s *stage) {
			defer s.removeAllAlong()()
			random, harms := rand.New(rand.NewPCG(2, uint64(size))), faults
			if size == 5 {
				harms = append(twoFaults, faults...)
			}
			for end, again := time.Now().Add(length), true; again; again = time.Now().Before(end) {
				for _, fault := range random.Perm(len(harms)) {
					victim := (s.leader() + random.IntN(2)*random.IntN(size)) % size
					t.Logf("fault %d on node %d of %d", fault, victim, size)
					harms[fault](s, victim)
				}
			}
		}))
		if files := len(storage.Files()); files < 5 {
			t.Errorf("only %d files were sealed", files)
		}
	}
}

// twoFaults each harm a node of five, and the next.
var twoFaults = []func(s *stage, victim int){
	func(s *stage, v int) { // an empty disk and an old one
		w := (v + 1) % 5
		s.must(s.Remember(w))
		time.Sleep(time.Second)
		s.must(s.Wipe(v))
		s.must(s.RollBack(w))
		s.must(s.Start(v))
		s.must(s.Start(w))
	},
	func(s *stage, v int) { // they reach only each other
		for o := 2; o < 5; o++ {
			for _, w := range []int{v, (v + 1) % 5} {
				s.Cut(w, (v+o)%5)
				s.Cut((v+o)%5, w)
			}
		}
		s.carryOnWithout(nobody)
		s.Heal()
	},
}

// removeAllAlong removes parties at any coordinator. Once a DELETE has said 204, no coordinator may ever admit that party.
// The result stops it, and requires every coordinator to know of every removal that was acknowledged, with 202 too.
func (s *stage) removeAllAlong() (check func()) {
	o := &operator{stage: s, samples: newSamples(s.Target), client: s.client()}
	ctx, stop := context.WithCancel(s.t.Context())
	var load sync.WaitGroup
	var stored, inForce []string
	remove := func(ctx context.Context, call string) {
		status := o.remove(ctx, s.Addrs[rand.N(len(s.Addrs))], call)
		o.mu.Lock()
		defer o.mu.Unlock()
		if status/100 == 2 {
			stored = append(stored, call)
		}
		if status == http.StatusNoContent {
			inForce = append(inForce, call)
		}
	}
	comeBack := func(ctx context.Context) {
		o.mu.Lock()
		calls, node := inForce, rand.N(len(s.Addrs))
		o.mu.Unlock()
		if len(calls) == 0 {
			return
		}
		call := calls[max(len(calls)-1-int(rand.ExpFloat64()*5), 0)] // the last few are those that an old disk lacks
		if w, err := o.hello(ctx, s.Addrs[node], call); err == nil && (len(w.Key) > 0 || w.Seat != 0) {
			s.t.Errorf("coordinator %d admitted the party of %s, which was removed", node, call)
		}
	}
	load.Go(func() {
		pace(ctx, 50, nil, func(n int, _ time.Time) {
			load.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, giveUpAfter)
				defer cancel()
				if n%10 == 0 {
					remove(ctx, fmt.Sprint("call-", n))
				} else {
					comeBack(ctx)
				}
			})
		})
	})
	return func() {
		defer o.client.Close()
		stop()
		load.Wait()
		s.leader()
		s.t.Logf("%d removals were stored, and %d in force everywhere at once", len(stored), len(inForce))
		if len(inForce) == 0 {
			s.t.Error("too little happened to show anything")
		}
		ctx, cancel := context.WithTimeout(s.t.Context(), settleWithin)
		defer cancel()
		for node := range s.Addrs {
			o.keepsOut(ctx, node, stored, "the faults")
		}
	}
}

// remove returns the answer's status, or 0.
func (o *operator) remove(ctx context.Context, addr, call string) int {
	req, _ := http.NewRequestWithContext(ctx, http.MethodDelete, fmt.Sprint("https://", addr, "/v1/live/", call, "/tech?as_of=", time.Now().Unix()), nil)
	req.Header.Set("Authorization", "Bearer "+o.samples.operator())
	once := &http.Transport{TLSClientConfig: o.Keys.Pin.ClientTLS(auth.Coordinator), DisableKeepAlives: true}
	resp, err := once.RoundTrip(req)
	if err != nil {
		return 0
	}
	resp.Body.Close()
	return resp.StatusCode
}

func (o *operator) keepsOut(ctx context.Context, node int, calls []string, after string) {
	for _, call := range calls {
		w, err := o.hello(ctx, o.Addrs[node], call)
		for err != nil && wait.For(ctx, 200*time.Millisecond) {
			w, err = o.hello(ctx, o.Addrs[node], call)
		}
		if w.Refused != meet.Removed {
			o.t.Fatalf("after %s, coordinator %d does not say that the party of %s was removed: %q, %v", after, node, call, w.Refused, err)
		}
	}
}
