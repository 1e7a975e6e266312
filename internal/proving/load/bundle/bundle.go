// Package bundle carries many small packets between machines in a few large datagrams. It is for load tests on
// networks that pass too few packets a second. A Shim beside the relays takes the bundles apart, so a relay
// still reads and writes each packet by itself, and sees each party at an address of its own.
package bundle

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// All numbers are big-endian.
//
//	bundle = sequence(4) packet...
//	packet = region(1) party(3) port(2) length(2) data
const (
	sequenceSize, headSize = 4, 8
	// sendEvery has a machine with 50 peers send 10,000 bundles a second.
	sendEvery = 5 * time.Millisecond
	// largest makes a bundle leave early. It wants a network with a large MTU.
	largest = 32000
	// socketBuffer holds a few tenths of a second at full load.
	socketBuffer = 32 << 20
	// MaxParties is how many have an address in 127.0.0.0/8, leaving out its first and last /16.
	MaxParties = 1<<24 - 2<<16
)

// A Packet is a datagram between a party and the relay that has Port on the shim's machine.
type Packet struct {
	// Party is unique in the whole run, and Region is its place in the fleet's list.
	Party  uint32
	Region uint8
	Port   uint16
	Data   []byte
}

// Append appends the packet as Packets reads it.
func (p Packet) Append(b []byte) []byte {
	head := uint64(p.Region)<<56 | uint64(p.Party)<<32 | uint64(p.Port)<<16 | uint64(len(p.Data))
	return append(binary.BigEndian.AppendUint64(b, head), p.Data...)
}

// Packets yields those in b, whose bytes they share. It stops at one that is cut short.
func Packets(b []byte) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for len(b) >= headSize {
			head := binary.BigEndian.Uint64(b)
			end := headSize + int(uint16(head))
			if end > len(b) || !yield(Packet{Region: uint8(head >> 56), Party: uint32(head>>32) & 0xffffff, Port: uint16(head >> 16), Data: b[headSize:end:end]}) {
				return
			}
			b = b[end:]
		}
	}
}

// A Queue passes packets from any goroutine to one.
type Queue struct {
	// Limit is how many bytes may wait. Packets beyond it are dropped.
	Limit int

	mu             sync.Mutex
	filling, taken []byte
}

// Put copies a packet in.
func (q *Queue) Put(p Packet) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.filling) < q.Limit {
		q.filling = p.Append(q.filling)
	}
}

// Take empties the queue. The result is for Packets, and lasts until the next call.
func (q *Queue) Take() []byte {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.filling, q.taken = q.taken[:0], q.filling
	return q.taken
}

// A Socket sends and receives bundles. It is safe for concurrent use.
type Socket struct {
	conn *net.UDPConn
	// peers is replaced whole, under adding.
	peers  atomic.Pointer[map[netip.AddrPort]*Peer]
	adding sync.Mutex
	// Came counts bundles, and Lost those that never did.
	Came, Lost atomic.Int64
}

// A Peer is the other end of a stream of bundles.
type Peer struct {
	conn *net.UDPConn
	addr netip.AddrPort
	// newest is the highest sequence number that has come. Only Run touches it.
	newest uint32

	mu     sync.Mutex
	sent   uint32
	bundle []byte
}

// Listen opens a socket. Run must follow, and closes it.
func Listen(addr netip.AddrPort) (*Socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(addr))
	if err != nil {
		return nil, err
	}
	enlarge(conn)
	s := &Socket{conn: conn}
	s.peers.Store(&map[netip.AddrPort]*Peer{})
	return s, nil
}

// Addr is where the socket listens.
func (s *Socket) Addr() netip.AddrPort { return s.conn.LocalAddr().(*net.UDPAddr).AddrPort() }

// Peer returns the one at an address.
func (s *Socket) Peer(addr netip.AddrPort) *Peer {
	if p := (*s.peers.Load())[addr]; p != nil {
		return p
	}
	s.adding.Lock()
	defer s.adding.Unlock()
	peers := maps.Clone(*s.peers.Load())
	if peers[addr] == nil {
		peers[addr] = &Peer{conn: s.conn, addr: addr, bundle: make([]byte, sequenceSize)}
	}
	s.peers.Store(&peers)
	return peers[addr]
}

// Run sends the bundles on time, and hands over each packet that comes, until ctx ends. take must not keep the bytes.
func (s *Socket) Run(ctx context.Context, take func(from *Peer, p Packet)) {
	go s.flush(ctx)
	for b := make([]byte, 1<<16); ; {
		n, addr, err := s.conn.ReadFromUDPAddrPort(b)
		if errors.Is(err, net.ErrClosed) {
			return
		} else if n < sequenceSize {
			continue
		}
		from := s.Peer(wire.Unmapped(addr))
		// One that comes out of order was counted as lost, and is taken off again.
		newest := max(from.newest, binary.BigEndian.Uint32(b))
		s.Came.Add(1)
		s.Lost.Add(int64(newest-from.newest) - 1)
		from.newest = newest
		for p := range Packets(b[sequenceSize:n]) {
			take(from, p)
		}
	}
}

func (s *Socket) flush(ctx context.Context) {
	defer s.conn.Close()
	for tick := time.Tick(sendEvery); ctx.Err() == nil; <-tick {
		for _, p := range *s.peers.Load() {
			p.mu.Lock()
			p.flush()
			p.mu.Unlock()
		}
	}
}

// Addr is where the peer listens.
func (p *Peer) Addr() netip.AddrPort { return p.addr }

// Send copies a packet into the next bundle.
func (p *Peer) Send(packet Packet) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.bundle = packet.Append(p.bundle); len(p.bundle) > largest {
		p.flush()
	}
}

func (p *Peer) flush() {
	if len(p.bundle) > sequenceSize {
		p.sent++
		binary.BigEndian.PutUint32(p.bundle, p.sent)
		_, _ = p.conn.WriteToUDPAddrPort(p.bundle, p.addr) // the other end counts it as lost
		p.bundle = p.bundle[:sequenceSize]
	}
}

// A Lag is the longest that any of several loops has kept work waiting.
type Lag struct{ longest atomic.Int64 }

// Note takes the time from one pass's start to the next one's end.
func (l *Lag) Note(d time.Duration) {
	for was := l.longest.Load(); int64(d) > was && !l.longest.CompareAndSwap(was, int64(d)); {
		was = l.longest.Load()
	}
}

// Take returns the longest since the last call.
func (l *Lag) Take() time.Duration { return time.Duration(l.longest.Swap(0)) }
