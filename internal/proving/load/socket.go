package load

import (
	"bytes"
	"errors"
	"net"
	"net/netip"

	"golang.org/x/net/ipv4"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const (
	batchSize = 64
	// socketBuffer holds a failover's burst. The system may grant less: see net.core.rmem_max.
	socketBuffer = 8 << 20
)

// A socket reads and writes in batches, where the system can.
type socket struct {
	conn    *ipv4.PacketConn
	addr    netip.AddrPort
	out     []ipv4.Message
	waiting int
}

func listen(local netip.Addr) (*socket, error) {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(local, 0)))
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(socketBuffer), conn.SetWriteBuffer(socketBuffer)
	return &socket{conn: ipv4.NewPacketConn(conn), addr: addrOf(conn.LocalAddr()), out: newBatch()}, nil
}

func newBatch() []ipv4.Message {
	batch := make([]ipv4.Message, batchSize)
	for i := range batch {
		batch[i].Buffers = [][]byte{make([]byte, wire.MaxDatagram)}
	}
	return batch
}

func (s *socket) close() { s.conn.Close() }

// read hands over batches, which are the taker's to keep, until the socket is closed.
func (s *socket) read(take func([]wire.Datagram)) {
	for in := newBatch(); ; {
		n, err := s.conn.ReadBatch(in, 0)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		batch := make([]wire.Datagram, max(n, 0))
		for i := range batch {
			batch[i] = wire.Datagram{Addr: addrOf(in[i].Addr), Data: bytes.Clone(in[i].Buffers[0][:in[i].N])}
		}
		take(batch)
	}
}

// write queues a datagram.
func (s *socket) write(d wire.Datagram) {
	if s.waiting == len(s.out) {
		s.flush()
	}
	m := &s.out[s.waiting]
	m.Buffers[0], m.Addr = append(m.Buffers[0][:0], d.Data...), net.UDPAddrFromAddrPort(d.Addr)
	s.waiting++
}

// flush sends what is queued. A datagram that the system refuses is lost, as on any network.
func (s *socket) flush() {
	for at := 0; at < s.waiting; {
		n, _ := s.conn.WriteBatch(s.out[at:s.waiting], 0)
		at += max(n, 1)
	}
	s.waiting = 0
}
