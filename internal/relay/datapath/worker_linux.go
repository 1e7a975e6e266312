package datapath

import (
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/mmsg"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A Worker moves its share of one port's packets, a batch at a time, and allocates nothing for them.
type Worker struct {
	intake
	// sources are read in order and handled in reverse, so that a Join is always ahead of the Media that followed it.
	sources []Source
	// sinks are offered each packet in order.
	sinks      []Sink
	browsers   bool
	overloads  [2]overload // by source
	arrivals   [BatchSize]arrival
	footprints footprints

	// These are for a worker of a port.
	port   *batchedPort
	index  int
	ringed bool
	// taken counts packets since it last rested.
	taken   int
	napping bool
}

// ringAt is where a ring is among the sources of a worker that has one: after its socket.
const ringAt = 1

// A Source is a queue of datagrams.
type Source interface {
	// FDs can be polled for more.
	FDs() []int
	// Fill takes a batch in hand, until the next call.
	Fill(most int) int
	// Waited is about the batch's first datagram. The others are taken to be as old.
	Waited(now time.Time) time.Duration
	// Datagram may be overwritten.
	Datagram(i int) (relay.Peer, []byte)
}

// A Sink lends a worker the memory that its datagrams leave from, so that an envelope is sealed straight into it.
type Sink interface {
	// Room reports whether it takes a peer's datagrams, and returns the buffer to append the next to. With nil, it has counted that one as lost.
	Room(now time.Duration, to relay.Peer) (room []byte, takes bool)
	// Add takes what was appended to the last Room, and the packet within that.
	Add(datagram, packet []byte)
	// Flush sends what it can, and reports whether it must be called again soon.
	Flush() (behind bool)
	// Footprint lists the memory that Room touches for a peer.
	Footprint(to relay.Peer, list *prefetch.List)
}

// NewWorker returns one for envelopes, whose caller hands it each batch.
func NewWorker(p *Plane, sinks ...Sink) *Worker {
	w := &Worker{sinks: sinks, browsers: true, footprints: newFootprints(wire.MainPlaces * p.Capacity)}
	w.Plane, w.out = p, w.add
	return w
}

func (p *batchedPort) worker(plane *Plane, index int) *Worker {
	w := NewWorker(plane)
	w.port, w.index, w.browsers = p, index, p.browsers
	for _, fd := range p.socketsOf(index) {
		in := &inbox{browsers: p.browsers, meter: &plane.Meter}
		in.init(fd)
		in.headers[0].Control = &in.stamp[0]
		w.sources = append(w.sources, in)
	}
	w.sinks = append(w.sinks, newOutbox(plane.Natives, index, &w.Hand))
	if plane.Browsers != nil {
		w.sinks = append(w.sinks, newOutbox(plane.Browsers, index, &w.Hand))
	}
	if p.browsers {
		plane.rings.equip(w)
	}
	return w
}

func (w *Worker) run() {
	filled := make([]int, len(w.sources))
	fds := []unix.PollFd{{Fd: int32(w.port.closing), Events: unix.POLLIN}}
	for _, in := range w.sources {
		for _, fd := range in.FDs() {
			fds = append(fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	for !w.port.stopped.Load() {
		for i, in := range w.sources {
			filled[i] = in.Fill(BatchSize)
		}
		took := time.Now()
		for i, in := range slices.Backward(w.sources) {
			if w.handle(in, &w.overloads[i], filled[i], took); w.ringed && i == ringAt {
				w.Plane.Kernel.Behind(w.index, w.pressure >= standing)
			}
		}
		behind := false
		for _, out := range w.sinks {
			behind = out.Flush() || behind
		}
		if k := w.Plane.Kernel; k != nil && !w.browsers && filled[1] < BatchSize {
			k.CaughtUp(w.index)
		}
		if w.taken += slices.Max(filled); slices.Max(filled) < BatchSize {
			w.rest(fds, behind)
		}
	}
}

// A worker that finds busyAt packets when it wakes then lets more gather for a nap. Being woken costs as much as several.
const busyAt, nap = 16, 500 * time.Microsecond

// rest waits for packets, but not for long if a card is behind.
func (w *Worker) rest(fds []unix.PollFd, behind bool) {
	timeoutMs, busy := -1, w.taken >= busyAt
	if behind || w.napping {
		timeoutMs = 1
	}
	if w.ringed && busy != w.napping {
		w.Plane.Kernel.Awake(w.index, busy)
	}
	if w.taken, w.napping = 0, busy; !busy {
		_, _ = unix.Poll(fds, timeoutMs)
		return
	}
	// Go's scheduler is not told. It would hand our place to another thread, and then watch every 20 µs for a while.
	length := unix.NsecToTimespec(int64(nap))
	unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&length)), 0, 0)
}

// Handle forwards the n datagrams that a source had in hand by the time took.
func (w *Worker) Handle(in Source, n int, took time.Time) { w.handle(in, &w.overloads[0], n, took) }

func (w *Worker) handle(in Source, queue *overload, n int, took time.Time) {
	if n == 0 {
		*queue, w.pressure = overload{}, calm
		return
	}
	waited := in.Waited(took)
	fresh := w.begin(took, n, waited)
	if w.pressure = queue.judge(w.Plane.Clock(took), waited, n == BatchSize); w.pressure >= pressed {
		w.Plane.pressedUntil.Store(int64(w.Plane.Clock(took) + pressedAfter))
	}
	if fresh {
		w.takeAll(in, n)
	}
}

func (w *Worker) add(to relay.Peer, packet []byte) {
	if to.TLS {
		w.Send(to, packet)
		return
	}
	for _, out := range w.sinks {
		room, takes := out.Room(w.now, to)
		if !takes {
			continue
		}
		if room == nil {
			return
		}
		if datagram := w.wrap(room, to, packet); datagram != nil {
			out.Add(datagram, packet)
		}
		return
	}
}

// wrap copies a packet into room, in an envelope if it is for a browser. It returns nil if that browser has gone.
func (w *Worker) wrap(room []byte, to relay.Peer, packet []byte) []byte {
	if to.Browser {
		return w.Plane.seal(room, to.Addr, packet)
	}
	return append(room, packet...)
}

// An inbox is a socket as a Source.
type inbox struct {
	batch
	meter    *Meter
	stamp    [32]byte
	browsers bool
}

func (in *inbox) FDs() []int { return []int{in.fd} }

func (in *inbox) Fill(most int) int {
	in.headers[0].SetControllen(len(in.stamp))
	if in.n, _ = mmsg.Receive(in.fd, in.headers[:most]); in.n > 0 {
		in.meter.socketIn.Add(uint64(in.n))
	}
	return in.n
}

func (in *inbox) Waited(now time.Time) time.Duration {
	return waitedUntil(now, in.stamp[:in.headers[0].Controllen])
}

func (in *inbox) Datagram(i int) (relay.Peer, []byte) {
	return relay.Peer{Addr: in.names[i].addr(), Browser: in.browsers}, in.packets[i][:in.headers[i].Len]
}
