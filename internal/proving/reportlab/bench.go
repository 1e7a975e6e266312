package reportlab

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A Bench measures three coordinators through their API, and checks all that they stored.
type Bench struct {
	// Rate is in reports a second, kept up for Steady and then through the leader's death and pause.
	Rate   int
	Steady time.Duration
	// Burst reports are then sent at once.
	Burst int
	// Fill, if set, is how many reports the store is given before all that.
	Fill int
	// Strangers gives each report its own connection, handshake and signature, as one from a phone that has just woken.
	Strangers bool
	// Stays, if set, is how many are open all along: each report's party says Hello to every coordinator so many reports before it.
	Stays int
	// Remote, if set, is a running cluster to use instead. It is only filled, loaded and checked.
	Remote   *Target
	Distance Distance
	Out      io.Writer

	cluster *Cluster
	addrs   []string
	samples samples
	clients []*client.Client
	sockets chan struct{}
	// signed has the stays of the reports that are, by number.
	signed sync.Map
	// sent numbers the reports.
	sent   int
	failed atomic.Pointer[error]
}

const (
	// benchClients is how many connections to each coordinator the reports share.
	benchClients = 64
	// fillers keep every batch full.
	fillers = 4096
	// strangersAtOnce keeps this one process within its limit on open files.
	strangersAtOnce = 6000
	// faultFor is how long the leader stays away.
	faultFor = 5 * time.Second
	// longDead is enough for the others to take a node out.
	longDead = 15 * time.Second
	// deliverWithin is far beyond every target.
	deliverWithin = 2 * time.Minute
)

// Run starts the coordinators from binary, with their disks in dir. It prints the steady p99 last.
func (b *Bench) Run(ctx context.Context, binary, dir string) (err error) {
	var p99 time.Duration
	steps := []func(context.Context) error{b.open, b.fill, func(ctx context.Context) error { p99 = b.steady(ctx); return nil }}
	if b.Remote != nil {
		b.cluster = &Cluster{Target: *b.Remote}
	} else if b.cluster, err = (Layout{Size: 3, Distance: b.Distance}).Form(ctx, binary, dir); err != nil {
		return err
	} else {
		defer b.cluster.Close()
		steps = append(steps, b.burst,
			func(ctx context.Context) error { return b.outage(ctx, "paused", b.cluster.Pause, b.resume) },
			func(ctx context.Context) error { return b.outage(ctx, "killed", b.cluster.Kill, b.cluster.Start) },
			b.refill, b.restartBesideTheDead)
	}
	if d := b.Distance; d != (Distance{}) {
		fmt.Fprintf(b.Out, "distance a round trip of %v and %g%% loss each way, under %s\n", d.RoundTrip, d.LossPercent, congestionControl())
	}
	b.addrs = b.cluster.Addrs
	b.samples, b.sockets = newSamples(b.cluster.Target), make(chan struct{}, strangersAtOnce)
	for range benchClients {
		c := b.cluster.client()
		defer c.Close()
		b.clients = append(b.clients, c)
	}
	for _, step := range append(steps, b.verify) {
		if err := errors.Join(b.connect(ctx), step(ctx), ctx.Err()); err != nil {
			return err
		} else if failed := b.failed.Load(); failed != nil {
			return *failed
		}
	}
	fmt.Fprintf(b.Out, "p99 at %d reports/s: %.1f ms\n", b.Rate, milliseconds(p99))
	return nil
}

func (b *Bench) resume(i int) error {
	b.cluster.Resume(i)
	return nil
}

func (b *Bench) connect(ctx context.Context) error {
	err := b.cluster.WaitReady(ctx, time.Minute)
	for _, c := range b.clients {
		for _, addr := range b.cluster.Addrs {
			c.Status(ctx, addr) // if this fails, the first report connects
		}
	}
	return err
}

// deliver sends report n as the SDK would.
func (b *Bench) deliver(ctx context.Context, n int, stranger bool) {
	ctx, cancel := context.WithTimeout(ctx, deliverWithin)
	defer cancel()
	c, r := b.clients[n%len(b.clients)], b.samples.report(n, 1)
	if b.Stays > 0 {
		go b.hello(context.WithoutCancel(ctx), n+b.Stays)
	}
	if stranger {
		b.sockets <- struct{}{}
		defer func() { <-b.sockets }()
		c = b.cluster.client()
		defer c.Close()
	}
	pendingReport := client.PendingReport{Token: b.samples.token(r)}
	if b.Strangers {
		key := b.samples.sign(&r)
		pendingReport.Signature = key.Sign(r)
		b.signed.Store(n, r.Stay)
	}
	if err := c.Deliver(ctx, b.addrs, pendingReport.Bearer(), r); err != nil {
		b.failed.Store(new(fmt.Errorf("report %s: %w", r.ID(), err)))
	}
}

// report returns report n as it was sent.
func (b *Bench) report(n int) report.Report {
	r := b.samples.report(n, 1)
	if stay, ok := b.signed.Load(n); ok {
		r.Stay = stay.(string)
	}
	return r
}

// hello begins the stay of report n. It asks each coordinator once.
func (b *Bench) hello(ctx context.Context, n int) {
	ctx, cancel := context.WithTimeout(ctx, faultFor)
	defer cancel()
	r := b.samples.report(n, 1)
	token := b.samples.token(r)
	if b.Strangers {
		b.samples.sign(&r)
	}
	stay, _ := report.StayOf(r.ID())
	var wg sync.WaitGroup
	for _, addr := range b.addrs {
		wg.Go(func() { b.clients[n%len(b.clients)].Hello(ctx, addr, token, meet.Hello{Stay: stay}) })
	}
	wg.Wait()
}

func (b *Bench) open(ctx context.Context) error {
	if b.Stays == 0 {
		return nil
	}
	began := time.Now()
	var next atomic.Int64
	var wg sync.WaitGroup
	for range benchClients * 4 {
		wg.Go(func() {
			for n := int(next.Add(1)); n <= b.Stays && ctx.Err() == nil; n = int(next.Add(1)) {
				b.hello(ctx, n-1)
			}
		})
	}
	wg.Wait()
	fmt.Fprintf(b.Out, "stays    %d begun at %.0f a second; %s\n", b.Stays, float64(b.Stays)/time.Since(began).Seconds(), b.memory())
	return nil
}

func (b *Bench) fill(ctx context.Context) error {
	if b.Fill == 0 {
		return nil
	}
	began := time.Now()
	var next atomic.Int64
	var wg sync.WaitGroup
	for range fillers {
		wg.Go(func() {
			for n := int(next.Add(1)); n <= b.Fill && b.failed.Load() == nil; n = int(next.Add(1)) {
				b.deliver(ctx, n-1, false)
			}
		})
	}
	wg.Wait()
	b.sent = b.Fill
	fmt.Fprintf(b.Out, "fill     %d reports at %.0f a second; %d bytes of disk each; %s\n",
		b.Fill, float64(b.Fill)/time.Since(began).Seconds(), b.cluster.DiskUse(0)/int64(b.Fill), b.memory())
	return nil
}

// A trip is when a report was due to be sent, and when it was acknowledged.
type trip struct{ due, acked time.Time }

// offer sends at the rate for as long as during takes.
func (b *Bench) offer(ctx context.Context, during func()) (trips []trip) {
	stop := make(chan struct{})
	go func() { during(); close(stop) }()
	var mu sync.Mutex
	var wg sync.WaitGroup
	pace(ctx, b.Rate, stop, func(_ int, due time.Time) {
		n := b.sent
		b.sent++
		wg.Go(func() {
			b.deliver(ctx, n, b.Strangers)
			mu.Lock()
			defer mu.Unlock()
			trips = append(trips, trip{due, time.Now()})
		})
	})
	wg.Wait()
	<-stop
	return trips
}

// quantile is of the time from due to acknowledged.
func quantile(trips []trip, q float64) time.Duration {
	if len(trips) == 0 {
		return 0
	}
	waits := make([]time.Duration, len(trips))
	for i, t := range trips {
		waits[i] = t.acked.Sub(t.due)
	}
	slices.Sort(waits)
	return waits[int(q*float64(len(waits)-1))]
}

func (b *Bench) steady(ctx context.Context) time.Duration {
	trips := b.offer(ctx, func() { wait.For(ctx, b.Steady) })
	fmt.Fprintf(b.Out, "steady   %d reports in %v: median %.1f ms, p99 %.1f ms, worst %.1f ms; no acknowledgement for %.2f s; %s\n", len(trips), b.Steady,
		milliseconds(quantile(trips, 0.5)), milliseconds(quantile(trips, 0.99)), milliseconds(quantile(trips, 1)), longestGap(trips).Seconds(), b.memory())
	return quantile(trips, 0.99)
}

func (b *Bench) burst(ctx context.Context) error {
	began := time.Now()
	var wg sync.WaitGroup
	for n := b.sent; n < b.sent+b.Burst; n++ {
		wg.Go(func() { b.deliver(ctx, n, b.Strangers) })
	}
	wg.Wait()
	b.sent += b.Burst
	fmt.Fprintf(b.Out, "burst    %d reports acknowledged in %.1f s; %s\n", b.Burst, time.Since(began).Seconds(), b.memory())
	return nil
}

func (b *Bench) outage(ctx context.Context, how string, harm func(int), mend func(int) error) error {
	leader, err := b.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	trips := b.offer(ctx, func() {
		wait.For(ctx, time.Second)
		harm(leader)
		wait.For(ctx, faultFor)
		err = mend(leader)
		wait.For(ctx, time.Second)
	})
	fmt.Fprintf(b.Out, "%-8s the leader: no acknowledgement for %.2f s; the slowest report took %.2f s; %s\n",
		how, longestGap(trips).Seconds(), quantile(trips, 1).Seconds(), b.memory())
	return err
}

func longestGap(trips []trip) (gap time.Duration) {
	for i := 1; i < len(trips); i++ {
		gap = max(gap, trips[i].acked.Sub(trips[i-1].acked))
	}
	return gap
}

// restartBesideTheDead silences a follower, as if its machine had died, and much later restarts the leader.
func (b *Bench) restartBesideTheDead(ctx context.Context) error {
	leader, err := b.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	dead := (leader + 1) % 3
	b.cluster.Pause(dead)
	defer b.cluster.Resume(dead)
	wait.For(ctx, longDead)
	// By now a fleet's clients have given up on the dead one.
	b.addrs = slices.Delete(slices.Clone(b.addrs), dead, dead+1)
	defer func() { b.addrs = b.cluster.Addrs }()
	trips := b.offer(ctx, func() {
		wait.For(ctx, 2*time.Second)
		b.cluster.Kill(leader)
		err = b.cluster.Start(leader)
		wait.For(ctx, faultFor)
	})
	fmt.Fprintf(b.Out, "restart  the leader, with a follower long dead: no acknowledgement for %.2f s; %s\n", longestGap(trips).Seconds(), b.memory())
	return err
}

func (b *Bench) refill(ctx context.Context) error {
	leader, err := b.cluster.Leader(ctx)
	if err != nil {
		return err
	}
	victim, held := (leader+1)%3, b.sent
	var took time.Duration
	trips := b.offer(ctx, func() {
		err = errors.Join(b.cluster.Wipe(victim), b.cluster.Start(victim))
		began := time.Now()
		err = errors.Join(err, b.cluster.WaitReady(ctx, time.Hour))
		took = time.Since(began)
	})
	fmt.Fprintf(b.Out, "wiped    a follower: %d reports refilled in %.1f s under load, %.0f a second, with p99 %.1f ms; %s\n",
		held, took.Seconds(), float64(held)/took.Seconds(), milliseconds(quantile(trips, 0.99)), b.memory())
	return err
}

// verify requires every coordinator to list each report once, with the content that was sent.
func (b *Bench) verify(ctx context.Context) error {
	errs := make([]error, len(b.cluster.Addrs))
	var wg sync.WaitGroup
	for i, addr := range b.cluster.Addrs {
		wg.Go(func() { errs[i] = b.verifyAt(ctx, addr) })
	}
	wg.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	fmt.Fprintf(b.Out, "checked  every coordinator lists all %d reports once, as they were sent\n", b.sent)
	return nil
}

func (b *Bench) verifyAt(ctx context.Context, addr string) error {
	listed := make([]bool, b.sent)
	err := listAll(ctx, b.clients[0], addr, b.samples.operator(), true, func(l client.Listed) error {
		n, ok := numberOf(l.ID)
		if b.Remote != nil && l.ID != b.report(n).ID() {
			return nil // of an earlier run
		}
		if !ok || n >= b.sent || listed[n] {
			return fmt.Errorf("%s lists %s, which was not sent or is listed already", addr, l.ID)
		}
		listed[n] = true
		if want, _ := json.Marshal(b.report(n)); !slices.Equal(want, []byte(l.Report)) {
			return fmt.Errorf("%s has changed %s", addr, l.ID)
		}
		return nil
	})
	if n := slices.Index(listed, false); err == nil && n >= 0 {
		return fmt.Errorf("%s has lost %s", addr, b.report(n).ID())
	}
	return err
}

func (b *Bench) memory() string { return fmt.Sprintf("peak memory %d MB", b.cluster.PeakMemory()/1e6) }

func milliseconds(d time.Duration) float64 { return d.Seconds() * 1000 }
