package relaybench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/pion/srtp/v3"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// gatherFor is how long a worker that has caught up lets packets gather.
const gatherFor = 250 * time.Microsecond

// A memoryCard runs the relay's own workers, envelopes and logic in this process, with no kernel in their way. Each of the relay's cores has
// queues of its own, which other cores fill and empty. It leaves out a real card's driver, the headers of Ethernet, IP and UDP, and handshakes.
type memoryCard struct {
	*rig
	plane   datapath.Plane
	ports   []*port
	stop    atomic.Bool
	running sync.WaitGroup
}

func (r *rig) runInMemory(ctx context.Context) (o Outcome, err error) {
	all, err := allowedCores()
	if err != nil {
		return o, err
	} else if len(all) < 3*r.Cores {
		return o, fmt.Errorf("a card of memory needs two more cores for each of the relay's, and there are %d in all", len(all))
	}
	r.cores = cores{relay: all[:r.Cores], generators: all[r.Cores : 2*r.Cores], sinks: all[2*r.Cores:]}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2 * len(all)))
	defer keepOff(r.cores.relay)()
	m := &memoryCard{rig: r}
	if err := m.build(); err != nil {
		return o, err
	}
	err = m.load(ctx)
	m.stop.Store(true)
	m.running.Wait()
	r.sumUp(&o)
	for _, p := range m.ports {
		o.Missed += p.missed
	}
	return o, err
}

func (m *memoryCard) build() error {
	fleet := ticket.NewFleetKey([]byte(rand.Text()))
	m.checkEvery = 1
	m.invite(fleet, relayID)
	parties := len(m.crowd.parties)
	m.plane.Capacity, m.plane.Clock = m.Capacity, func(t time.Time) time.Duration { return time.Duration(t.UnixNano()) }
	m.plane.Relay = relay.New(wallClock(), relay.Config{ID: relayID, Capacity: m.Capacity, Web: table.Web{Seats: 2 * parties}, Keys: []ticket.RelayKey{fleet.For(relayID)}})
	m.plane.Sessions = envelope.NewSessions(envelope.Config{Sessions: 2 * parties})
	for _, p := range m.crowd.parties {
		if m.crowd.rand.IntN(100) < m.Browsers {
			if err := m.giveKeys(p); err != nil {
				return err
			}
		}
	}
	m.control = m.addQueue(m.cores.sinks, m.cores.sinks[:1])
	for i, core := range m.cores.relay {
		each := len(m.cores.sinks) / m.Cores
		m.generators = append(m.generators, m.newGenerator(m.addQueue([]int{core}, m.cores.sinks[i*each:][:each])))
	}
	for _, p := range m.seated {
		choice := m.crowd.rand.Uint32()
		if m.ByCall {
			choice = p.seat
		}
		g := m.generators[choice%uint32(m.Cores)]
		g.turns = append(g.turns, slices.Repeat([]*party{p}, p.weight)...)
	}
	m.shuffleTurns()
	return nil
}

// giveKeys makes a party a browser that has shaken hands.
func (m *memoryCard) giveKeys(p *party) error {
	random := func(n int) []byte { return []byte(rand.Text())[:n] }
	keys := srtp.SessionKeys{LocalMasterKey: random(16), LocalMasterSalt: random(12), RemoteMasterKey: random(16), RemoteMasterSalt: random(12)}
	page, err := envelope.NewPage(keys)
	p.browser = &browser{addr: p.addr()}
	p.browser.page.Store(page)
	return errors.Join(err, m.plane.Sessions.AddPage(wallClock(), p.addr(), keys))
}

// addQueue starts a worker on some cores, and a reader on each of some others. It returns what sends to that worker.
func (m *memoryCard) addQueue(working, reading []int) *transmitter {
	p := &port{in: newQueue(), ready: [2]frame{newFrame(), newFrame()}}
	for _, core := range reading {
		q, s := newQueue(), newSink(m.crowd, m.dialect)
		p.out, m.sinks = append(p.out, q), append(m.sinks, s)
		m.running.Go(pinned(func() { m.read(q, s) }, core))
	}
	m.ports = append(m.ports, p)
	m.running.Go(pinned(func() {
		for shard := datapath.NewShard(&m.plane, m.Capacity/m.Cores, p); !m.stop.Load(); {
			n := p.in.take(datapath.BatchSize)
			shard.Handle(p, n, time.Now())
			if p.flush(); n < datapath.BatchSize {
				nap(gatherFor)
			}
		}
	}, working...))
	return &transmitter{relay: relayAddr, rest: rest, queue: p.in}
}

func (m *memoryCard) read(q *queue, s *sink) {
	for !m.stop.Load() {
		n := q.take(batchSize)
		for i := range n {
			if i+1 < n {
				prefetch.Bytes(q.ahead(&q.read, i+1).datagram())
			}
			from := q.ahead(&q.read, i)
			s.takeDatagram(from.at, from.peer.Addr, from.datagram())
		}
		if n < batchSize {
			nap(2 * rest)
		}
	}
}

func (m *memoryCard) load(ctx context.Context) error {
	if err := m.setUp(ctx, m.seated, m.dialect.steps, 0); err != nil {
		return err
	}
	p := m.period()
	profile, err := m.profile(p, os.Getpid())
	if err != nil {
		return err
	}
	senders := m.startSenders(ctx, p)
	for now := wallClock(); now < p.end && ctx.Err() == nil; now = wallClock() {
		time.Sleep(m.plane.Relay.Tick(now, func(relay.Peer, []byte) {}) - now)
	}
	senders.Wait()
	time.Sleep(linger)
	m.counted, m.profiled = p.end-p.counted, profile()
	return ctx.Err()
}

// enqueue is sendTo on a card of memory. A datagram that finds no room shows as lost.
func (t *transmitter) enqueue(to, from netip.AddrPort, payload []byte) {
	if s := t.queue.next(); s != nil {
		s.peer, s.end = relay.Peer{Addr: from, Browser: to != t.relay}, int32(copy(s.frame.bytes(), payload))
		t.queue.wrote()
		prefetch.Room(t.queue.ahead(&t.queue.written, 1).frame.bytes()[:usualFrame])
	}
}
