package reportlab

import (
	"context"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/endpoint/signalling"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A flood is stranded parties, each with something new to say to every coordinator as soon as it is answered.
type flood struct {
	parties, perConnection int
	// afresh closes a connection after each Hello, as new parties would.
	afresh           bool
	welcomed, failed atomic.Int64
	// waiting is how many Hellos have no answer yet, and turnedAway how many were last told to come back.
	waiting, turnedAway atomic.Int64
}

func (f *flood) run(ctx context.Context, t Target) {
	var c *client.Client
	begin := make(chan struct{})
	defer close(begin)
	for n := range f.parties {
		if n%f.perConnection == 0 {
			c = client.ForHellos(t.Keys.Pin, nil)
		}
		c, token := c, mustToken(t.Keys.JoinToken(fmt.Sprint("call-", n), "a", time.Now(), time.Hour))
		for _, addr := range t.Addrs {
			if n%f.perConnection == 0 && !f.afresh {
				c.Status(ctx, addr) // or each of those that share the connection would dial one
			}
			go f.nag(ctx, c, addr, token, begin)
		}
	}
}

func (f *flood) nag(ctx context.Context, c *client.Client, addr, token string, begin <-chan struct{}) {
	<-begin
	var backoff signalling.Backoff
	var told int64
	for version, pause := uint64(1), rand.N(time.Second); wait.For(ctx, pause); version++ {
		f.waiting.Add(1)
		_, err := c.Hello(ctx, addr, token, meet.Hello{Note: meet.Note{Version: version, Where: make([]byte, 200)}})
		f.turnedAway.Add(-told)
		if told = 0; client.Hint(err) > 0 {
			told = 1
		}
		f.turnedAway.Add(told)
		if f.waiting.Add(-1); err == nil {
			f.welcomed.Add(1)
			backoff, pause = signalling.Backoff{}, 20*time.Millisecond
		} else if ctx.Err() == nil {
			f.failed.Add(1)
			pause = backoff.After(rand.New(rand.NewPCG(rand.Uint64(), 0)), client.Hint(err))
		}
		if f.afresh {
			c.Close()
		}
	}
}

var floods = map[string]*flood{
	"open connections": {parties: 15_000, perConnection: 100},
	"new connections":  {parties: 4_000, perConnection: 1, afresh: true},
}

// pour runs in a process of its own, or the reports' clients would queue behind its goroutines. It ends with its input.
func pour(t *testing.T, name, keys string, addrs []string) {
	k, err := auth.Load(keys, auth.Coordinator)
	if err != nil {
		t.Fatal(err)
	}
	f := floods[name]
	f.run(t.Context(), Target{Addrs: addrs, Keys: k})
	fmt.Println("pouring")
	io.Copy(io.Discard, os.Stdin)
	fmt.Println(f.welcomed.Load(), f.failed.Load(), f.waiting.Load(), f.turnedAway.Load())
}

// startFlood returns a function that ends the flood, and says how its Hellos fared.
func startFlood(t *testing.T, c *Cluster, name string) (stop func() (welcomed, failed, waiting, turnedAway int)) {
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=FloodOfHellos")
	orders := append([]string{name, filepath.Join(c.dir, "keys")}, c.Addrs...)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=", "HARBORLINE_FLOOD="+strings.Join(orders, "\n"))
	in, _ := cmd.StdinPipe()
	out, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { cmd.Wait() })
	fmt.Fscanln(out, new(string))
	return func() (welcomed, failed, waiting, turnedAway int) {
		in.Close()
		fmt.Fscanln(out, &welcomed, &failed, &waiting, &turnedAway)
		return welcomed, failed, waiting, turnedAway
	}
}

const (
	// floodRises is how long a flood takes to reach its height.
	floodRises = 3 * time.Second
	// floodPatience is a third of the 30 s that a party waits for its report to be acknowledged.
	floodPatience = 10 * time.Second
)

func TestReportsAreStoredAndListedDuringAFloodOfHellos(t *testing.T) {
	if orders := strings.Split(os.Getenv("HARBORLINE_FLOOD"), "\n"); len(orders) > 2 {
		pour(t, orders[0], orders[1], orders[2:])
		return
	} else if !need.Long() {
		t.Skip("takes every core for a minute: set HARBORLINE_LONG=1")
	}
	binary := build(t, "")
	t.Setenv("GOMAXPROCS", "1")
	defer favour()() // each coordinator is to have that one core, and the flood all that it can use
	for _, name := range slices.Sorted(maps.Keys(floods)) {
		t.Run(name, func(t *testing.T) { withstand(t, binary, name) })
	}
}

func withstand(t *testing.T, binary, flood string) {
	cluster, err := Layout{Size: 3}.Form(t.Context(), binary, t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	leader, err := cluster.Leader(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	ctx, stop := t.Context(), startFlood(t, cluster, flood)
	time.Sleep(floodRises)

	const reports = 200
	fresh := newSamples(cluster.Target)
	acked, took := deliverEach(ctx, fresh, reports)
	if len(acked) < reports {
		t.Errorf("%d reports of %d were acknowledged", len(acked), reports)
	}
	for i, addr := range cluster.Addrs {
		c := client.New(cluster.Keys.Pin, nil)
		defer c.Close()
		ctx, cancel := context.WithTimeout(ctx, floodPatience)
		defer cancel()
		listed, err := c.List(ctx, addr, fresh.operator())
		if slices.Sort(listed); err != nil || !slices.Equal(listed, acked) {
			t.Errorf("coordinator %d listed %d reports of %d: %v", i, len(listed), len(acked), err)
		}
	}
	welcomed, failed, waiting, turnedAway := stop()
	if welcomed == 0 {
		t.Error("no Hello was answered")
	}
	if parties := floods[flood].parties; welcomed+failed < parties || waiting < parties/10 && turnedAway < parties/2 {
		t.Errorf("%d parties made too thin a flood to show anything", parties)
	}
	if after, err := cluster.Leader(ctx); err != nil || after != leader {
		t.Errorf("coordinator %d led before the flood, and %d after it: %v", leader, after, err)
	}
	t.Logf("%d Hellos answered, %d not, %d still waiting, and %d told to come back; a report took %v at the median and %v at worst",
		welcomed, failed, waiting, turnedAway, took[reports/2], took[reports-1])
}

// deliverEach submits 40 reports a second, each on its own connections. Both results are sorted.
func deliverEach(ctx context.Context, fresh samples, count int) (acked []string, took []time.Duration) {
	var mu sync.Mutex
	var running sync.WaitGroup
	for n := range count {
		running.Go(func() {
			c, r, began := client.New(fresh.target.Keys.Pin, nil), fresh.report(n, 1), time.Now()
			defer c.Close()
			ctx, cancel := context.WithTimeout(ctx, floodPatience)
			defer cancel()
			err := c.Deliver(ctx, fresh.target.Addrs, fresh.token(r), r)
			mu.Lock()
			defer mu.Unlock()
			if took = append(took, time.Since(began)); err == nil {
				acked = append(acked, r.ID())
			}
		})
		time.Sleep(25 * time.Millisecond)
	}
	running.Wait()
	slices.Sort(acked)
	slices.Sort(took)
	return acked, took
}
