// Package load plays a fleet scenario's calls against a running cluster, over
// real sockets and the real protocol. Several processes, on several machines,
// can each play a part of the same schedule. It applies surges and hang-ups
// itself; faults are for whoever runs the cluster to apply, on time.
//
// All of a call's parties live in one process, behind that machine's own link. Package throng lives their life toward
// the coordinators. Their packets go to the relays one by one, or in bundles to each relay's card, which also stands for distance and faults.
package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/load/bundle"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/proving/throng"
)

const (
	// Settle is the quiet time between the end of the ramp and 0 s.
	Settle = 6 * time.Second
	// Linger is how long after the scenario's end a run waits for its reports.
	Linger = 30 * time.Second
	// thinPerWorker is the fewest thin calls that are worth a core of their own.
	thinPerWorker = 250
)

// Config says which calls to play, and against which cluster.
type Config struct {
	// Scenario is already scaled and seeded.
	Scenario     *scenario.Scenario
	Coordinators []string
	// Keys are a coordinator's, which sign tokens.
	Keys *auth.Keys
	// Start is the scenario's 0 s. The calls that are up by then dial over Ramp, which ends Settle before it.
	Start time.Time
	Ramp  time.Duration
	// Region, if set, keeps only that region's calls. Of those, this process plays share Part of Parts, from 0.
	Region      string
	Part, Parts int
	// Whole is how many calls of the whole schedule are whole endpoints.
	Whole int
	// Slack is by how much a fault may miss its time.
	Slack time.Duration
	// Bundles says that the relays have Cards.
	Bundles bool
	// Features are those that the parties offer.
	Features feature.Set
	// Pages is the share of parties that are pages toward the coordinators, which they call at Web.
	Pages    float64
	Web      []string
	Reactive bool
	// Paced is the share of the thin calls that beat as often as real media would.
	Paced float64
	// NoFinalReports spares the store the reports of all the calls that the scenario's end cuts short at once.
	NoFinalReports bool
	// Prefix starts each call's name, so that runs against one cluster do not share names.
	Prefix string
	// Progress, if set, is called each second.
	Progress func(record.Pulse)
}

type counters struct {
	up, dialled, sent, received, acked, deleted atomic.Int64
	lag                                         bundle.Peak
	// hellos had been answered at the last pulse.
	hellos int64
}

// A run is what the workers share.
type run struct {
	Config
	counters
	site    *throng.Site
	bundles *bundle.Socket // or nil
	mirrors []netip.AddrPort
	local   netip.Addr
	// The steady clock read began when the wall clock did.
	began time.Time
}

func (r *run) now() time.Duration { return time.Duration(r.began.UnixNano()) + time.Since(r.began) }

// Run plays the calls until their reports are acknowledged or Linger has passed, and writes a line for each.
func Run(ctx context.Context, c Config, log *record.Log) (_ Stays, err error) {
	r := &run{Config: c, began: time.Now()}
	if err := r.locate(); err != nil {
		return Stays{}, err
	}
	if r.site, err = throng.Open(throng.Config{Coordinators: c.Coordinators, Keys: c.Keys, Browsers: c.Pages, Web: c.Web}); err != nil {
		return Stays{}, err
	}
	defer r.site.Close()
	err = r.play(ctx, log)
	return Stays{
		Outcomes: r.site.Conclude(), Failures: r.site.Failures(), Deleted: r.deleted.Load(),
		Connections: r.site.Connections.Load(), Hellos: r.site.Hellos.Load(), Watches: r.site.Watches.Load(),
	}, err
}

func (r *run) play(ctx context.Context, log *record.Log) (err error) {
	ctx, cancel := context.WithDeadline(ctx, r.Start.Add(r.Scenario.Duration+Linger))
	defer cancel()
	var workers []*worker
	byCall := map[int]*worker{}
	for _, bookings := range r.share() {
		w, err := newWorker(ctx, r, bookings)
		if err != nil {
			return err
		}
		defer w.close()
		workers = append(workers, w)
		for _, b := range bookings {
			byCall[b.Index] = w
		}
	}
	if r.Bundles {
		if r.bundles, err = bundle.Listen(netip.AddrPortFrom(r.local, 0)); err != nil {
			return err
		}
		go r.bundles.Run(ctx, func(from *bundle.Peer, packets []byte) {
			for p := range bundle.Packets(packets) {
				if w := byCall[int(p.Party/wire.MainPlaces)]; w != nil {
					w.post(from, p)
				}
			}
		})
	}
	go takePulse(ctx, ownCPU, r.pulse, r.Progress)
	var playing sync.WaitGroup
	for _, w := range workers {
		playing.Go(w.play)
	}
	playing.Wait()
	for _, w := range workers {
		for _, call := range w.calls {
			log.Write(r.now(), *call.TimedLine())
		}
	}
	if err := ctx.Err(); !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return nil
}

// locate finds the coordinators' mirrors, and the local address that reaches them.
func (r *run) locate() error {
	for _, addr := range r.Coordinators {
		conn, err := net.Dial("udp", addr)
		if err != nil {
			return fmt.Errorf("no route to the coordinator at %s: %w", addr, err)
		}
		r.mirrors = append(r.mirrors, addrOf(conn.RemoteAddr()))
		r.local = addrOf(conn.LocalAddr()).Addr()
		conn.Close()
	}
	return nil
}

func addrOf(a net.Addr) netip.AddrPort {
	addr := a.(*net.UDPAddr).AddrPort()
	return netip.AddrPortFrom(addr.Addr().Unmap(), addr.Port())
}

// share deals this process's calls out to its workers.
func (r *run) share() (hands [][]crowd.Booking) {
	var whole, thin []crowd.Booking
	var turns [2]int // whole calls are dealt apart, so that each part gets as many
	for _, b := range crowd.Schedule(r.Scenario, crowd.Draw{Ramp: r.Ramp, Settle: Settle, Whole: r.Whole}) {
		if r.Region != "" && r.Scenario.Fleet.Regions[b.Callers[0].Region].Name != r.Region {
			continue
		}
		pile, turn := &thin, &turns[0]
		if b.Whole {
			pile, turn = &whole, &turns[1]
		}
		if *turn++; *turn%r.Parts == r.Part {
			*pile = append(*pile, b)
		}
	}
	deal := func(bookings []crowd.Booking, workers int) {
		first := len(hands)
		hands = append(hands, make([][]crowd.Booking, workers)...)
		for i, b := range bookings {
			hands[first+i%workers] = append(hands[first+i%workers], b)
		}
	}
	// A whole call must not wait behind a storm of thin ones, and only its sockets say which packets are its own.
	deal(whole, len(whole))
	deal(thin, min(len(thin)/thinPerWorker+1, runtime.GOMAXPROCS(0)))
	return hands
}

func (r *run) pulse() record.Pulse {
	p := record.Pulse{
		Role: record.Generator, Calls: r.up.Load(), Dialled: r.dialled.Swap(0), Acked: r.acked.Swap(0),
		ToRelays: r.sent.Swap(0), FromRelays: r.received.Swap(0), BehindMs: r.lag.Take(),
	}
	p.Hellos, p.Failures = r.site.Hellos.Load()-r.hellos, r.site.Failures()
	r.hellos += p.Hellos
	if r.bundles != nil {
		p.Bundles, p.LostBundles = r.bundles.Came.Swap(0), r.bundles.Lost.Swap(0)
	}
	return p
}

// Conclude writes what a runner would: the start, each event as the scenario has it, and every coordinator's listing.
func Conclude(ctx context.Context, c Config, runner, store *record.Log) error {
	start := time.Duration(c.Start.UnixNano())
	runner.Write(start, record.Start{})
	for _, e := range c.Scenario.Events {
		hit := crowd.Targets(c.Scenario, e)
		if hit == nil {
			hit = []string{string(e.Target)}
		}
		runner.Write(start+e.At, record.Event{Do: e.Do, Hit: hit})
	}
	token, err := c.Keys.OperatorToken("test", time.Now(), time.Hour)
	if err != nil {
		return err
	}
	api := client.New(c.Keys.Pin, nil)
	defer api.Close()
	var listing sync.WaitGroup
	for i, addr := range c.Coordinators {
		listing.Go(func() {
			ids, err := api.List(ctx, addr, token)
			line := record.Listing{Coordinator: i, IDs: ids}
			if err != nil {
				line.Error = err.Error()
			}
			store.Write(record.TrueTime(time.Now()), line)
		})
	}
	listing.Wait()
	return nil
}
