package load

import (
	"context"
	"encoding/binary"
	"net/netip"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/load/bundle"
	"github.com/harborline/harborline/internal/proving/timeline"
)

const (
	// tick is the resolution of a worker's timers.
	tick = 2 * time.Millisecond
	// backlog is how many batches and answers may wait for a worker.
	backlog = 4096
)

// A worker is one goroutine's share of the calls, and their crowd.World. The
// parties in one slot share a socket, and a packet's seat says whose it is.
type worker struct {
	*run
	ctx      context.Context
	timeline timeline.Timeline
	sockets  [wire.MainPlaces]*socket
	// inbox is how other goroutines get something done on the worker's.
	inbox chan func()
	// aside is done in order by another goroutine. A Line's lock may be held by one that is waiting for a core, and packets cannot wait for that.
	aside chan func()
	// arrivals came in bundles. Each one's data begins with the number of its relay's card.
	arrivals bundle.Queue
	posting  []byte

	calls  []*crowd.Call
	open   int
	bySeat map[uint32]*crowd.Call
	// knocks are to mirrors, whose answers carry no seat, by counter.
	knocks map[uint32]*crowd.Party
	// lines are by their parties' numbers.
	lines map[int]*line
	// toRelays and fromRelays count the packets of one pass.
	toRelays, fromRelays int64
}

func newWorker(ctx context.Context, r *run, bookings []crowd.Booking) (*worker, error) {
	w := &worker{
		run: r, ctx: ctx, inbox: make(chan func(), backlog), aside: make(chan func(), backlog), arrivals: bundle.Queue{Limit: socketBuffer}, open: len(bookings),
		bySeat: map[uint32]*crowd.Call{}, knocks: map[uint32]*crowd.Party{}, lines: map[int]*line{},
	}
	start := time.Duration(r.Start.UnixNano())
	thin := crowd.Stage{
		Scenario: r.Scenario, World: w, Timeline: &w.timeline, Start: start, Mirrors: r.mirrors,
		Media: crowd.Thin, Batches: true, Stories: true, Slack: r.Slack, Reactive: r.Reactive, Prefix: r.Prefix, Features: r.Features,
	}
	paced := thin
	paced.Media = crowd.Paced
	for slot := range w.sockets {
		s, err := listen(r.local)
		if err != nil {
			w.close()
			return nil, err
		}
		w.sockets[slot] = s
		go s.read(func(batch []wire.Datagram) { w.later(func() { w.receive(slot, batch) }) })
	}
	for i := range bookings {
		stage := &thin
		if int(float64(i)*r.Paced) != int(float64(i+1)*r.Paced) {
			stage = &paced
		}
		w.timeline.At(start+bookings[i].Dial, func() {
			c := crowd.NewCall(stage, &bookings[i])
			w.calls = append(w.calls, c)
			w.dialled.Add(1)
			w.up.Add(1)
			c.Begin()
		})
	}
	for _, e := range r.Scenario.Events {
		relays := crowd.Targets(r.Scenario, e)
		w.timeline.At(start+e.At-r.Slack, func() {
			for _, c := range w.calls {
				c.Strike(e, relays)
			}
		})
	}
	return w, nil
}

func (w *worker) close() {
	for _, s := range w.sockets {
		if s != nil {
			s.close()
		}
	}
}

func (w *worker) later(f func()) {
	select {
	case w.inbox <- f:
	case <-w.ctx.Done():
	}
}

func (w *worker) play() {
	defer close(w.aside)
	go func() {
		for f := range w.aside {
			f()
		}
	}()
	ticks := time.NewTicker(tick)
	defer ticks.Stop()
	for w.timeline.Run(w.now()); w.open > 0 && w.ctx.Err() == nil; w.pass() {
		<-ticks.C
	}
}

// pass takes what has arrived before it fires timers, which would take that for lost.
func (w *worker) pass() {
	from, woke := w.timeline.Now(), w.now()
	for range len(w.inbox) {
		(<-w.inbox)()
	}
	w.unbundle()
	w.timeline.Run(woke)
	for _, s := range w.sockets {
		s.flush()
	}
	w.sent.Add(w.toRelays)
	w.received.Add(w.fromRelays)
	w.toRelays, w.fromRelays = 0, 0
	w.lag.Note((w.now() - from).Milliseconds())
}

// post is for the one goroutine that reads bundles.
func (w *worker) post(from *bundle.Peer, p bundle.Packet) {
	w.posting = append(binary.BigEndian.AppendUint16(w.posting[:0], from.Number()), p.Data...)
	p.Data = w.posting
	w.arrivals.Put(p)
}

func (w *worker) unbundle() {
	for p := range bundle.Packets(w.arrivals.Take()) {
		w.fromRelays++
		if l, card := w.lines[int(p.Party)], w.bundles.Numbered(uint32(binary.BigEndian.Uint16(p.Data))); l != nil && card != nil {
			l.party.Receive(wire.Datagram{Addr: relayAt(card.Addr()), Data: p.Data[2:]})
		}
	}
}

func (w *worker) receive(slot int, batch []wire.Datagram) {
	w.fromRelays += int64(len(batch))
	for _, d := range batch {
		h, err := wire.ParseHeader(d.Data)
		if err != nil {
			continue
		}
		if c := w.callOf(h, d.Data); c != nil && slot < len(c.Callers) {
			c.Party(slot).Receive(d)
		} else if p := w.knocks[h.Counter]; p != nil && h.Type == wire.TypeKnockReply {
			delete(w.knocks, h.Counter)
			p.Receive(d)
		}
	}
}

func (w *worker) callOf(h wire.Header, packet []byte) *crowd.Call {
	switch {
	case !h.Type.Sealed():
		return w.bySeat[h.Seat]
	case len(w.calls) == 1 && w.calls[0].Whole:
		return w.calls[0]
	}
	return w.bySeat[crowd.SeatOf(packet)]
}

// Now implements crowd.World.
func (w *worker) Now() time.Duration { return w.now() }

// Addr implements crowd.World.
func (w *worker) Addr(p *crowd.Party) netip.AddrPort { return w.sockets[p.Slot].addr }

// Send implements crowd.World. It carries no TLS lanes, and lets only a Direct call find its direct path.
func (w *worker) Send(p *crowd.Party, d wire.Datagram) {
	h, err := wire.ParseHeader(d.Data)
	const macSize = 4
	direct := err == nil && h.Type.Sealed() && [macSize]byte(d.Data[wire.HeaderSize-macSize:]) == [macSize]byte{}
	if err != nil || d.TLS || direct && !p.Call.Direct {
		return
	}
	w.toRelays++
	switch {
	case h.Type == wire.TypeKnock && h.Seat == 0:
		w.knocks[h.Counter] = p
	case w.bundles != nil && !direct:
		w.bundles.Peer(cardOf(d.Addr)).Send(bundle.Packet{Party: uint32(p.Number()), Region: uint8(p.Caller().Region), Weight: p.Weight(h.Type), Data: d.Data})
		return
	}
	w.sockets[p.Slot].write(d)
}
