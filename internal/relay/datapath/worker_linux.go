package datapath

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/cpu"
	"github.com/harborline/harborline/internal/sys/mmsg"
)

// A worker runs a Shard for its share of one port's packets.
type worker struct {
	*Shard
	// inlets are read in order and handled in reverse, so that a Join is always ahead of the Media that followed it.
	inlets    []inlet
	overloads [2]overload // by inlet
	outlets   []outlet
	port      *batchedPort
	index     int
	ringed    bool
	home      cpu.Home
	// taken counts packets since it last rested.
	taken   int
	napping bool
}

// ringAt is where a ring is among the inlets of a worker that has one: after its socket.
const ringAt = 1

// An inlet is a Source that a worker fills.
type inlet interface {
	Source
	// FDs can be polled for more.
	FDs() []int
	// Fill takes a batch in hand. What it does not lend lasts until Done.
	Fill(most int) int
	Done()
}

// An outlet is a Sink that a worker empties.
type outlet interface {
	Sink
	// Flush sends what it can, and reports whether it must be called again soon.
	Flush() (behind bool)
}

func (p *batchedPort) worker(plane *Plane, index, workers int) *worker {
	w := &worker{Shard: NewShard(plane, plane.Capacity/workers), port: p, index: index}
	for _, fd := range p.socketsOf(index) {
		in := &inbox{browsers: p.browsers, meter: &plane.Meter}
		in.init(fd)
		in.headers[0].Control = &in.stamp[0]
		w.inlets = append(w.inlets, in)
	}
	if p.browsers {
		plane.rings.equip(w)
	}
	w.outlets = append(w.outlets, newOutbox(plane.Natives, index, &w.Hand))
	if plane.Browsers != nil {
		w.outlets = append(w.outlets, newOutbox(plane.Browsers, index, &w.Hand))
	}
	for _, out := range w.outlets {
		w.sinks = append(w.sinks, out)
	}
	return w
}

func (w *worker) run() {
	filled := make([]int, len(w.inlets))
	fds := []unix.PollFd{{Fd: int32(w.port.closing), Events: unix.POLLIN}}
	for _, in := range w.inlets {
		for _, fd := range in.FDs() {
			fds = append(fds, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
		}
	}
	defer w.home.Stay(false)
	for !w.port.stopped.Load() {
		w.home.Stay(w.Plane.rings.homes.taken.Load())
		for i, in := range w.inlets {
			filled[i] = in.Fill(BatchSize)
		}
		took := time.Now()
		for i, in := range slices.Backward(w.inlets) {
			if w.handle(in, &w.overloads[i], filled[i], took); w.ringed && i == ringAt {
				w.Plane.Kernel.Behind(w.index, w.pressure >= standing)
			}
			in.Done()
		}
		behind := false
		for _, out := range w.outlets {
			behind = out.Flush() || behind
		}
		if k := w.Plane.Kernel; k != nil && !w.port.browsers && filled[1] < BatchSize {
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
func (w *worker) rest(fds []unix.PollFd, behind bool) {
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
	cpu.Nap(nap)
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

func (in *inbox) Datagram(i int) (from relay.Peer, datagram []byte, lent bool) {
	return relay.Peer{Addr: in.names[i].addr(), Browser: in.browsers}, in.packets[i][:in.headers[i].Len], true
}

func (*inbox) Done() {}
