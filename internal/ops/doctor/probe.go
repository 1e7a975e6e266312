package doctor

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/driver/transport"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// A way is opened first, so that a TLS handshake or a waking radio is not counted as loss or delay.
	openTries, openEvery = 20, 200 * time.Millisecond
	// A hundred knocks show loss to the nearest percent.
	knocks, knockEvery = 100, 40 * time.Millisecond
	// straggle is how long the last answer may take, on a satellite link with a queue.
	straggle = 1500 * time.Millisecond
)

// A target is a way to try. A mirror has no bearer.
type target struct {
	Way
	bearer *ticket.Bearer
}

// A trial knocks on one target. A knock's counter is its place in sent.
type trial struct {
	target
	lane wire.Lane

	mu    sync.Mutex
	sent  []time.Time
	trips map[int]time.Duration
}

// probe tries every target from one socket, which is what shows the kind of NAT.
func probe(ctx context.Context, in transport.Interface, claims auth.Claims, targets []target) Network {
	var trials []*trial
	for _, t := range targets {
		trials = append(trials, &trial{target: t, lane: wire.NewLane(0, 0), trips: map[int]time.Duration{}})
	}
	network := Network{Name: in.Name}
	socket, err := transport.Open(in, claims.Pin.ClientTLS(auth.Relay), func(d wire.Datagram) {
		for _, t := range trials {
			t.hear(d)
		}
	})
	if err != nil {
		return network // it has just gone down, and so reaches nothing
	}
	defer socket.Close()
	network.Local, network.Ways = socket.Local(), make([]Way, len(trials))
	var running sync.WaitGroup
	for i, t := range trials {
		running.Go(func() { network.Ways[i] = t.run(ctx, socket) })
	}
	running.Wait()
	return network
}

func (t *trial) run(ctx context.Context, socket *transport.Socket) Way {
	opening := 0
	for ; opening < openTries && len(t.tripsFrom(0)) == 0; opening++ {
		socket.Send(t.knock())
		wait.For(ctx, openEvery)
	}
	if t.bearer == nil || len(t.tripsFrom(0)) == 0 { // of a mirror, only the address is wanted
		return t.result(nil, 0)
	}
	for range knocks {
		socket.Send(t.knock())
		wait.For(ctx, knockEvery)
	}
	if len(t.tripsFrom(opening)) < knocks {
		wait.For(ctx, straggle)
	}
	return t.result(t.tripsFrom(opening), knocks)
}

func (t *trial) knock() wire.Datagram {
	t.mu.Lock()
	defer t.mu.Unlock()
	h, d := wire.Header{From: t.lane, Counter: uint32(len(t.sent))}, wire.Datagram{Addr: t.Addr, Addr6: t.Addr6, TLS: t.TLS}
	t.sent = append(t.sent, time.Now())
	if t.bearer == nil {
		d.Data = wire.AppendControl(nil, h, wire.Knock{})
	} else {
		d.Data = t.bearer.Request(nil, h, wire.Knock{})
	}
	return d
}

func (t *trial) hear(d wire.Datagram) {
	if d.Addr != t.Addr || d.TLS != t.TLS {
		return
	}
	read := wire.ParseControl
	if t.bearer != nil {
		read = t.bearer.Reply
	}
	h, m, err := read(d.Data)
	reply, ok := m.(wire.KnockReply)
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil || !ok || h.Counter >= uint32(len(t.sent)) {
		return
	}
	if _, again := t.trips[int(h.Counter)]; !again {
		t.trips[int(h.Counter)], t.Public = time.Since(t.sent[h.Counter]), reply.Addr
	}
}

// tripsFrom returns the round trips of knock number first and those after it, shortest first.
func (t *trial) tripsFrom(first int) (trips []time.Duration) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for n, trip := range t.trips {
		if n >= first {
			trips = append(trips, trip)
		}
	}
	slices.Sort(trips)
	return trips
}

func (t *trial) result(trips []time.Duration, sent int) Way {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.Way
	w.Works = len(trips) > 0 || sent == 0 && len(t.trips) > 0
	if len(trips) > 0 {
		ms := func(percentile int) float64 { return math.Round(trips[len(trips)*percentile/100].Seconds()*1e4) / 10 }
		w.RTTMs, w.SlowMs, w.LossPct = ms(50), ms(95), float64(100*(sent-len(trips)))/float64(sent)
	}
	return w
}
