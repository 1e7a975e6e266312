package reportlab

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/sys/wait"
)

var (
	joinNodes = flag.Int("nodes", 5, "BenchmarkJoins: coordinators")
	joinTrip  = flag.Duration("trip", 70*time.Millisecond, "BenchmarkJoins: the round trip between any two")
	joinStays = flag.Int("stays", 2500, "BenchmarkJoins: stays a second, each a join, a leave and a report")
	joinBurst = flag.Int("burst", 120_000, "BenchmarkJoins: reports that come within one second")
	joinFor   = flag.Duration("for", 30*time.Second, "BenchmarkJoins: how long to measure")
	joinPaced = flag.Bool("paced", true, "BenchmarkJoins: heed the store's pace, as a coordinator does")
)

// A replica is the roster with none of the desk round it.
type replica struct{ state *roster.State }

func (r *replica) Snapshot() func(io.Writer) error { return r.state.Snapshot() }
func (r *replica) Found(_ time.Time, _ time.Duration, d consensus.Dates) {
	r.state.Found(time.Duration(d.Now.UnixNano()))
}
func (r *replica) Abandon([]consensus.Entry) {}

func (r *replica) Restore(from io.Reader) (err error) {
	r.state, err = roster.Restore(from)
	return err
}

func (r *replica) Apply(e consensus.Entry) []byte {
	entries, _ := roster.Decode(e.Data)
	r.state.Apply(time.Duration(e.Date.UnixNano()), entries[0])
	return nil
}

// openBoth starts each node's two groups in this process. Every request and answer between them takes half of the round trip.
func openBoth(b *testing.B) (stores []*reports.Store, groups []*consensus.Group) {
	dir, quiet := b.TempDir(), slog.New(slog.DiscardHandler)
	must := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	must(auth.Generate(dir))
	keys, err := auth.Load(dir, auth.Coordinator)
	must(err)
	var peers []string
	var servers []*httptest.Server
	for range *joinNodes {
		server := httptest.NewUnstartedServer(nil)
		servers, peers = append(servers, server), append(peers, server.Listener.Addr().String())
		if *joinTrip > 0 { // a loopback address counts as near, however slow
			peers[len(peers)-1] = strings.Replace(peers[len(peers)-1], "127.0.0.1", "localhost", 1)
		}
	}
	for id, server := range servers {
		tls, data := keys.ClientTLS(auth.Coordinator), fmt.Sprint(dir, "/", id)
		store, err := reports.Open(reports.Config{Peers: peers, ID: id, Dir: data, TLS: tls, Bootstrap: true, Retention: time.Hour, Log: quiet})
		must(err)
		group, err := consensus.OpenGroup(consensus.Config{Path: "roster/", Peers: peers, ID: id, Dir: data + "/roster", TLS: tls, Log: quiet}, &replica{roster.New()})
		must(err)
		mux := http.NewServeMux()
		mux.Handle(consensus.PeerPrefix, store)
		mux.Handle(consensus.PeerPrefix+"roster/", group)
		server.Config.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(*joinTrip / 2)
			mux.ServeHTTP(w, r) // a small answer leaves only when the handler returns
			time.Sleep(*joinTrip / 2)
		})
		server.TLS, server.Config.ErrorLog = keys.ServerTLS(), slog.NewLogLogger(slog.DiscardHandler, 0)
		server.StartTLS()
		b.Cleanup(func() { group.Close(); store.Close(); server.Config.Close() })
		stores, groups = append(stores, store), append(groups, group)
	}
	for id := range stores {
		for (stores[id].Status().Err != nil || groups[id].Err() != nil) && wait.For(b.Context(), 50*time.Millisecond) {
		}
	}
	return stores, groups
}

// BenchmarkJoins times a join from any node until that node has applied it, with every retry, while a burst of reports is let in.
func BenchmarkJoins(b *testing.B) {
	const warm = 3 * time.Second
	stores, groups := openBoth(b)
	total, sample := int((*joinFor+warm).Seconds()*float64(*joinStays)), newSamples(Target{})
	var made []archive.Submission
	for n := range total + *joinBurst {
		r := sample.report(n, 0)
		body, _ := json.Marshal(r)
		made = append(made, archive.Submission{ID: r.ID(), Born: time.Now().UnixMilli(), Body: body})
	}
	ctx := b.Context()
	var joins, filing sync.WaitGroup
	// A report that waits has only a timer, since 120,000 stacks would be most of the collector's work.
	var file func(n int)
	file = func(n int) {
		store := stores[rand.N(len(stores))]
		pause := store.Wait()
		if pause == 0 || !*joinPaced {
			if _, err := store.Submit(ctx, made[n]); err == nil {
				filing.Done()
				return
			}
			pause = time.Second + rand.N(time.Second) // a busy coordinator's hint
		}
		time.AfterFunc(pause, func() { file(n) })
	}
	var retries atomic.Int64
	commit := func(e roster.Entry) {
		for pause := time.Duration(0); wait.For(ctx, pause); pause = 50 * time.Millisecond {
			g := groups[rand.N(len(groups))]
			if _, index, err := g.Propose(ctx, roster.Encode(e)); err == nil && g.Await(ctx, index) == nil {
				return
			}
			retries.Add(1)
		}
	}
	filing.Add(len(made))
	took, began := make([]time.Duration, total), time.Now()
	filing.Go(func() {
		for i := range *joinBurst {
			time.Sleep(time.Until(began.Add(warm + time.Duration(i)*time.Second/time.Duration(*joinBurst))))
			go file(total + i)
		}
	})
	for n := range total {
		due := began.Add(time.Duration(n) * time.Second / time.Duration(*joinStays))
		time.Sleep(time.Until(due))
		joins.Go(func() {
			call, party := archive.CallOf(made[n/2].ID), fmt.Sprintf("user-%06x", n)
			join := &roster.Join{Call: call, Number: rand.Uint64(), Idle: true}
			join.Badge = meet.Certificate{Party: party, Holder: meet.HolderOf(party, nil), Issued: due.Unix(), Expires: due.Unix() + 3600}
			commit(roster.Entry{Join: join})
			took[n] = time.Since(due)
			commit(roster.Entry{Leave: &roster.Leave{Call: call, Stay: join.Stay(), Why: "hung_up"}})
		})
		go file(n)
		if n%*joinStays == 0 { // as the outbox's readers do
			done := uint64(2 * max(n-*joinStays, 0))
			joins.Go(func() {
				commit(roster.Entry{Copied: &roster.Copied{UpTo: done}})
				commit(roster.Entry{Delivered: &roster.Delivered{UpTo: done}})
			})
		}
	}
	joins.Wait()
	filing.Wait()
	took = took[int(warm.Seconds())**joinStays:]
	var worst []int64
	for second := range slices.Chunk(took, *joinStays) {
		worst = append(worst, slices.Max(second).Milliseconds())
	}
	b.Log("the slowest of each second:", worst)
	slices.Sort(took)
	for name, percent := range map[string]int{"p50-ms": 50, "p99-ms": 99, "max-ms": 100} {
		b.ReportMetric(took[(len(took)-1)*percent/100].Seconds()*1000, name)
	}
	b.ReportMetric(float64(retries.Load()), "retries")
	b.ReportMetric((time.Since(began) - warm).Seconds(), "all-filed-s")
	b.ReportMetric(0, "ns/op")
}
