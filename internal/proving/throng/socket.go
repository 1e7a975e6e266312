package throng

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"

	"github.com/harborline/harborline/internal/protocol/wire"
)

const socketCount, socketBuffer = 4, 4 << 20

// A socket carries many parties' watches. What comes back names their seat.
type socket struct {
	conn *net.UDPConn

	mu sync.Mutex
	// bySeat's slices are never changed where they lie.
	bySeat map[uint32][]*Line
}

func (s *Site) listen() error {
	for _, name := range s.config.Coordinators {
		addr, err := net.ResolveUDPAddr("udp", name)
		if err != nil {
			return err
		}
		s.mirrors = append(s.mirrors, wire.Unmapped(addr.AddrPort()))
	}
	for range socketCount {
		conn, err := net.ListenUDP("udp", nil)
		if err != nil {
			return err
		}
		conn.SetReadBuffer(socketBuffer) // what does not fit is sent again
		k := &socket{conn: conn, bySeat: map[uint32][]*Line{}}
		s.sockets = append(s.sockets, k)
		go s.read(k)
	}
	return nil
}

func (s *Site) socketOf(seat uint32) *socket { return s.sockets[seat%socketCount] }

func (s *Site) read(k *socket) {
	for b := make([]byte, wire.MaxDatagram); ; {
		n, from, err := k.conn.ReadFromUDPAddrPort(b)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		coordinator := slices.Index(s.mirrors, wire.Unmapped(from))
		h, err := wire.ParseHeader(b[:n])
		if err != nil || coordinator < 0 {
			continue
		}
		k.mu.Lock()
		lines := k.bySeat[h.Seat]
		k.mu.Unlock()
		for _, l := range lines {
			if h.Type == wire.TypeNotice {
				l.notice(wire.Datagram{Data: bytes.Clone(b[:n])})
			} else if l.watchAnswered(coordinator, b[:n]) {
				s.Watches.Add(1)
				break
			}
		}
	}
}

func (k *socket) add(seat uint32, l *Line) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.bySeat[seat] = append(slices.Clip(k.bySeat[seat]), l)
}

func (k *socket) remove(seat uint32, l *Line) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.bySeat[seat] = slices.DeleteFunc(slices.Clone(k.bySeat[seat]), func(o *Line) bool { return o == l }); len(k.bySeat[seat]) == 0 {
		delete(k.bySeat, seat)
	}
}
