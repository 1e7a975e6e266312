package bundle

import (
	"context"
	"iter"
	"math/rand/v2"
	"net/netip"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// step is the resolution of the delays.
const step = 2 * time.Millisecond

// longestArrivals is about 150 ms of a link's work, so a run that fills it is void. A longer queue would keep an overload going.
const longestArrivals = 3 << 19

// A Relay is one that listens on the shim's machine, at 127.0.0.1.
type Relay struct {
	Port uint16
	// Delays are one way, to the parties of each region.
	Delays []time.Duration
	// Events are the relay's, in order. The shim applies cuts, degradings and their healing.
	Events []scenario.Event
}

// A Shim stands for the network between the parties and one machine's relays.
type Shim struct {
	*Socket
	// In counts the packets given to the relays, and Out those taken from them.
	In, Out atomic.Int64
	Lag     Lag

	start time.Time
	// links share out each relay's parties. byPort has the same.
	links  []*link
	byPort map[uint16][]*link
	// homes has where each party's packets last came from. Only the pages that are touched take memory.
	homes []atomic.Uint32
	// peers are numbered in homes, from 1.
	peers [1 << 12]*Peer
}

// A link carries some of one relay's parties, and has a goroutine of its own.
type link struct {
	Relay
	loopback *loopback
	arrivals Queue
	in, out  delayLine
	fault    scenario.Event
}

// NewShim listens for bundles. start is the scenario's 0 s. Run must follow.
func NewShim(addr netip.AddrPort, start time.Time, relays []Relay) (s *Shim, err error) {
	s = &Shim{start: start, byPort: map[uint16][]*link{}, homes: make([]atomic.Uint32, 1<<24)}
	for _, r := range relays {
		// One core carries about 200,000 packets a second each way, and a failover brings a full relay more.
		for range max(runtime.GOMAXPROCS(0)*2/3/len(relays), 1) {
			k := &link{Relay: r, arrivals: Queue{Limit: longestArrivals}}
			if k.loopback, err = openLoopback(r.Port); err != nil {
				s.close()
				return nil, err
			}
			s.links, s.byPort[r.Port] = append(s.links, k), append(s.byPort[r.Port], k)
		}
	}
	if s.Socket, err = Listen(addr); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *Shim) close() {
	for _, k := range s.links {
		k.loopback.close()
	}
}

// Run serves until ctx ends.
func (s *Shim) Run(ctx context.Context) {
	defer s.close()
	var links sync.WaitGroup
	defer links.Wait()
	for _, k := range s.links {
		links.Go(func() { s.serve(ctx, k) })
	}
	numbers := map[*Peer]uint32{}
	s.Socket.Run(ctx, func(from *Peer, p Packet) {
		number := numbers[from]
		if number == 0 && len(numbers)+1 < len(s.peers) {
			number = uint32(len(numbers) + 1)
			numbers[from], s.peers[number] = number, from
		}
		if home := number<<8 | uint32(p.Region); s.homes[p.Party].Load() != home {
			s.homes[p.Party].Store(home)
		}
		if shared := s.byPort[p.Port]; shared != nil {
			shared[int(p.Party/wire.MainPlaces)%len(shared)].arrivals.Put(p)
		}
	})
}

func (s *Shim) serve(ctx context.Context, k *link) {
	began := time.Now()
	for tick, last := time.Tick(step), began; ctx.Err() == nil; <-tick {
		woke := time.Now()
		for ; len(k.Events) > 0 && woke.Sub(s.start) >= k.Events[0].At; k.Events = k.Events[1:] {
			k.fault = k.Events[0]
		}
		s.fromRelay(k, woke.Sub(began))
		s.toRelay(k, woke.Sub(began))
		s.Lag.Note(time.Since(last))
		last = woke
	}
}

func (k *link) delay(region uint8) time.Duration {
	return k.Delays[min(int(region), len(k.Delays)-1)]
}

// toRelay degrades packets on their way in, as the simulator does.
func (s *Shim) toRelay(k *link, now time.Duration) {
	var n int64
	for p := range k.in.due(now) {
		if k.fault.Do != scenario.Cut || k.fault.OneWay {
			k.loopback.write(p.Party, p.Data)
			n++
		}
	}
	k.loopback.flush()
	s.In.Add(n)
	for p := range Packets(k.arrivals.Take()) {
		if k.fault.LossPct == 0 || 100*rand.Float64() >= k.fault.LossPct {
			k.in.add(k.delay(p.Region)+k.fault.Delay, p)
		}
	}
}

func (s *Shim) fromRelay(k *link, now time.Duration) {
	for p := range k.out.due(now) {
		if to := s.peers[s.homes[p.Party].Load()>>8]; to != nil {
			to.Send(p)
		}
	}
	var n int64
	for party, data := range k.loopback.read {
		if n++; k.fault.Do != scenario.Cut {
			k.out.add(k.delay(uint8(s.homes[party].Load())), Packet{Party: party, Port: k.Port, Data: data})
		}
	}
	s.Out.Add(n)
}

// A delayLine holds packets for a time, in slots of step. Its zero value is ready.
type delayLine struct {
	// slots begin with the one that is due at next.
	slots [][]byte
	next  time.Duration
}

// add counts the delay from the last call of due.
func (l *delayLine) add(delay time.Duration, p Packet) {
	slot := max(int(delay/step)-1, 0)
	for len(l.slots) <= slot {
		l.slots = append(l.slots, nil)
	}
	l.slots[slot] = p.Append(l.slots[slot])
}

func (l *delayLine) due(now time.Duration) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for ; l.next <= now; l.next += step {
			if len(l.slots) == 0 {
				continue
			}
			slot := l.slots[0]
			l.slots = append(l.slots[1:], slot[:0])
			for p := range Packets(slot) {
				if !yield(p) {
					return
				}
			}
		}
	}
}
