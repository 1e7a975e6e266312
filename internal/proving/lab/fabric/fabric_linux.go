package fabric

import (
	"bytes"
	"context"
	"fmt"
	"hash/fnv"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/proving/lab/plumb"
	"github.com/harborline/harborline/internal/proving/link"
	"golang.org/x/sys/unix"
)

// CoreDelay is the one-way delay between nodes that a scenario does not list.
const CoreDelay = 10 * time.Millisecond

// Config is what holds for a whole fabric.
type Config struct {
	Seed uint64
	// WebRTC says that the parties speak that, so their feedback is RTCP.
	WebRTC bool
	// Stale lists the windows in which feedback is held.
	Stale []link.Stale
	// Delay, if set, replaces CoreDelay.
	Delay func(from, to *Node) time.Duration
	// Threads is how many threads carry packets. Parties behind access links all use the first.
	Threads int
	// Grain lets packets wait this long for others, which saves waking up for each.
	Grain time.Duration
}

// A Fabric is a running network. Its methods, and those that change its nodes,
// are for one goroutine at a time.
type Fabric struct {
	config Config
	clock  *clock
	ctx    context.Context
	stop   context.CancelCauseFunc
	jobs   sync.WaitGroup // all but the loops
	loops  []*loop
	looped sync.WaitGroup

	queues   *plumb.Space
	shapers  []*shaper
	shared   map[string]*pipe
	servers  int
	lastAddr netip.Addr
	atStart  []func(start time.Duration)
	atClose  []func()

	ports sync.Map // netip.Addr to *Port
	held  heldOnce
}

// New makes an empty network. The caller must Close it.
func New(c Config) (*Fabric, error) {
	queues, err := plumb.NewSpace()
	if err != nil {
		return nil, err
	}
	// RFC 2544 sets 198.18.0.0/15 aside for tests, and no code takes it for private.
	f := &Fabric{config: c, clock: newClock(), queues: queues, shared: map[string]*pipe{},
		lastAddr: netip.MustParseAddr("198.18.0.0"), atClose: []func(){queues.Close}}
	f.ctx, f.stop = context.WithCancelCause(context.Background())
	for range max(1, c.Threads) {
		l, err := newLoop(f.clock, c.Grain)
		if err != nil {
			f.Close()
			return nil, err
		}
		f.loops = append(f.loops, l)
		f.atClose = append(f.atClose, func() { unix.Close(l.alarm) })
		f.looped.Go(func() { f.fail(plumb.Punctually(l.run)) })
	}
	return f, nil
}

// Start sets the scenario's 0 s, from which traces and cross traffic run. Add every node and link first.
func (f *Fabric) Start(at time.Time) {
	start := at.Sub(f.clock.made)
	f.clock.start.Store(int64(start))
	for _, begin := range f.atStart {
		begin(start)
	}
	for _, s := range f.shapers {
		f.jobs.Go(func() { f.fail(plumb.Punctually(func() error { return s.replay(f.ctx) })) })
	}
}

// later runs job on a goroutine of its own at a time in the scenario.
func (f *Fabric) later(t time.Duration, job func() error) {
	f.atStart = append(f.atStart, func(start time.Duration) {
		f.jobs.Go(func() {
			select {
			case <-time.After(start + t - f.clock.uptime()):
				f.fail(job())
			case <-f.ctx.Done():
			}
		})
	})
}

// fail notes that the network itself went wrong, if err is not nil.
func (f *Fabric) fail(err error) {
	if err != nil {
		f.stop(fmt.Errorf("the lab's network failed: %w", err))
	}
}

// Err returns why the network can no longer be trusted, or nil. Ask before Close.
func (f *Fabric) Err() error { return context.Cause(f.ctx) }

// Timing is how punctual a fabric was.
type Timing struct {
	Packets     Lateness `json:"packets"`
	RateChanges Lateness `json:"rate_changes"`
}

// Close removes the network.
func (f *Fabric) Close() (t Timing) {
	f.stop(nil)
	f.jobs.Wait()
	for _, l := range f.loops {
		l.at(0, func() { l.stopped = true })
	}
	f.looped.Wait()
	for _, l := range f.loops {
		t.Packets.add(l.late)
	}
	for _, s := range f.shapers {
		t.RateChanges.add(s.late)
	}
	// Removing a device waits for the kernel's readers, and these waits can overlap.
	var closing sync.WaitGroup
	for _, release := range slices.Backward(f.atClose) {
		closing.Go(release)
	}
	closing.Wait()
	f.loops, f.atClose = nil, nil
	return t
}

func (f *Fabric) newAddr() netip.Addr {
	for f.lastAddr = f.lastAddr.Next(); f.lastAddr.As4()[3]%255 == 0; {
		f.lastAddr = f.lastAddr.Next()
	}
	return f.lastAddr
}

func (f *Fabric) newSpace() (*plumb.Space, error) {
	space, err := plumb.NewSpace()
	if err == nil {
		f.atClose = append(f.atClose, space.Close)
	}
	return space, err
}

// newHost makes a namespace with one interface.
func (f *Fabric) newHost(addr netip.Addr) (*plumb.Space, *plumb.Tap, error) {
	space, err := f.newSpace()
	if err != nil {
		return nil, nil, err
	}
	tap, err := plumb.NewTap(space, addr)
	if err == nil {
		f.atClose = append(f.atClose, tap.Close)
	}
	return space, tap, err
}

// read passes what a namespace sends to take, on the given loop.
func (f *Fabric) read(on *loop, tap *plumb.Tap, take func(*packet)) {
	const batch = 256 // so that one busy node cannot make the loop late
	read := func() {
		for range batch {
			data := tap.Read()
			if data == nil {
				return
			}
			if isIPv4(data) || isIPv6Unicast(data) {
				take(&packet{data: bytes.Clone(data), at: f.clock.uptime()})
			}
		}
	}
	on.do(func() { on.watch(tap.Fd(), read) })
}

func hash(name string) uint64 {
	h := fnv.New64a()
	h.Write([]byte(name))
	return h.Sum64()
}
