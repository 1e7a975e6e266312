// Package bundle carries many small packets between machines in a few large datagrams. It is for load tests on
// networks that pass too few packets a second. A Card in each relay takes the bundles apart, so the relay
// still handles each packet by itself, and sees each party at an address of its own.
package bundle

import (
	"context"
	"encoding/binary"
	"errors"
	"iter"
	"maps"
	"math"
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
//	packet = region(1) party(3) weight(2) length(2) data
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

// A Packet is a datagram between a party and a relay.
type Packet struct {
	// Party is unique in the whole run, and Region is its place in the fleet's list.
	Party  uint32
	Region uint8
	// Weight is for how long each copy stands for a whole call's media, in whole microseconds up to 65 ms.
	Weight time.Duration
	Data   []byte
}

// Append appends the packet as Packets reads it.
func (p Packet) Append(b []byte) []byte {
	head := uint64(p.Region)<<56 | uint64(p.Party)<<32 | uint64(min(p.Weight.Microseconds(), math.MaxUint16))<<16 | uint64(len(p.Data))
	return append(binary.BigEndian.AppendUint64(b, head), p.Data...)
}

// Packets yields those in b, whose bytes they share. It stops at one that is cut short.
func Packets(b []byte) iter.Seq[Packet] {
	return func(yield func(Packet) bool) {
		for len(b) >= headSize {
			head := binary.BigEndian.Uint64(b)
			end := headSize + int(uint16(head))
			weight := time.Duration(uint16(head>>16)) * time.Microsecond
			if end > len(b) || !yield(Packet{Region: uint8(head >> 56), Party: uint32(head>>32) & 0xffffff, Weight: weight, Data: b[headSize:end:end]}) {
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

// PutAll copies in the packets of a bundle.
func (q *Queue) PutAll(packets []byte) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for p := range Packets(packets) {
		if len(q.filling) < q.Limit {
			q.filling = p.Append(q.filling)
		}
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
	// numbered has the first of them again, from 1.
	numbered [1 << 12]atomic.Pointer[Peer]
	// Came counts bundles, and Lost those that never did.
	Came, Lost atomic.Int64
}

// A Peer is the other end of a stream of bundles.
type Peer struct {
	conn *net.UDPConn
	addr netip.AddrPort
	// number is its place in the socket's numbered, or 0.
	number uint32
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
		p := &Peer{conn: s.conn, addr: addr, bundle: make([]byte, sequenceSize)}
		if peers[addr] = p; len(peers) < len(s.numbered) {
			p.number = uint32(len(peers))
			s.numbered[p.number].Store(p)
		}
	}
	s.peers.Store(&peers)
	return peers[addr]
}

// Numbered returns the peer that has a Number, or nil.
func (s *Socket) Numbered(n uint32) *Peer { return s.numbered[n].Load() }

// Number stands for the peer in a few bits.
func (p *Peer) Number() uint16 { return uint16(p.number) }

// Run sends the bundles on time, and hands over each that comes, for Packets, until ctx ends. take must not keep the bytes.
func (s *Socket) Run(ctx context.Context, take func(from *Peer, packets []byte)) {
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
		take(from, b[sequenceSize:n])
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

// A Peak is the greatest of some figures. It is safe for concurrent use.
type Peak struct{ greatest atomic.Int64 }

// Note takes one.
func (p *Peak) Note(n int64) {
	for was := p.greatest.Load(); n > was && !p.greatest.CompareAndSwap(was, n); {
		was = p.greatest.Load()
	}
}

// Take returns the greatest since the last call.
func (p *Peak) Take() int64 { return p.greatest.Swap(0) }
