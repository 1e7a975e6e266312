package reports

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"time"

	"github.com/hashicorp/raft"

	"github.com/harborline/harborline/internal/wait"
)

// streams carries Raft's connections as upgraded HTTPS requests, so that a coordinator needs one port.
type streams struct {
	ctx      context.Context
	config   Config
	accepted chan net.Conn
	// spares offer a connection to each peer that is already made.
	spares []chan net.Conn
}

// spareLife bounds how long a spare may have been dead unnoticed.
const spareLife = 5 * time.Second

const (
	upgradeRequest = "GET " + PeerPrefix + "raft HTTP/1.1\r\nHost: coordinator\r\nConnection: Upgrade\r\nUpgrade: raft\r\n\r\n"
	upgradeAnswer  = "HTTP/1.1 101 Switching Protocols\r\n\r\n"
)

func newStreams(ctx context.Context, c Config) *streams {
	s := &streams{ctx: ctx, config: c, accepted: make(chan net.Conn)}
	for range c.Peers {
		s.spares = append(s.spares, make(chan net.Conn, 1))
	}
	return s
}

// keepSpare keeps a connection to a peer ready for an election. Followers do not otherwise talk Raft, and when
// their leader dies a new connection takes three round trips, behind all the parties that have lost it too.
func (s *streams) keepSpare(id int) {
	for pause := time.Duration(0); wait.For(s.ctx, pause); {
		conn, err := s.dial(id, peerTimeout)
		if pause = watchEvery; err != nil {
			continue
		}
		select {
		case old := <-s.spares[id]:
			old.Close()
		default:
		}
		s.spares[id] <- conn
		pause = spareLife
	}
}

// Dial implements raft.StreamLayer. The address is a peer's number.
func (s *streams) Dial(address raft.ServerAddress, timeout time.Duration) (net.Conn, error) {
	id, err := strconv.Atoi(string(address))
	if err != nil || id < 0 || id >= len(s.config.Peers) {
		return nil, fmt.Errorf("no coordinator %q", address)
	}
	select {
	case conn := <-s.spares[id]:
		return conn, nil
	default:
		return s.dial(id, timeout)
	}
}

func (s *streams) dial(id int, timeout time.Duration) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(s.ctx, timeout)
	defer cancel()
	conn, err := (&tls.Dialer{Config: s.config.TLS}).DialContext(ctx, "tcp", s.config.Peers[id])
	if err != nil {
		return nil, err
	}
	conn.SetDeadline(time.Now().Add(timeout))
	answer := make([]byte, len(upgradeAnswer))
	if _, err = io.WriteString(conn, upgradeRequest); err == nil {
		_, err = io.ReadFull(conn, answer)
	}
	if err == nil && string(answer) != upgradeAnswer {
		err = errors.New("that coordinator's store is shut")
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	conn.SetDeadline(time.Time{})
	return s.own(conn), nil
}

// accept hands a request's connection to Raft.
func (s *streams) accept(w http.ResponseWriter) error {
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return err
	}
	conn = s.own(conn)
	io.WriteString(conn, upgradeAnswer) // if this fails, so will Raft's first read
	select {
	case s.accepted <- conn:
	case <-s.ctx.Done():
	}
	return nil
}

// own closes a connection when the store stops, which the library does not.
func (s *streams) own(conn net.Conn) net.Conn {
	return ownedConn{conn, context.AfterFunc(s.ctx, func() { conn.Close() })}
}

type ownedConn struct {
	net.Conn
	release func() bool
}

func (c ownedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// Accept implements raft.StreamLayer.
func (s *streams) Accept() (net.Conn, error) {
	select {
	case conn := <-s.accepted:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements raft.StreamLayer. The store's context does the closing.
func (s *streams) Close() error { return nil }

// Addr implements raft.StreamLayer.
func (s *streams) Addr() net.Addr { return peerNumber(s.config.ID) }

type peerNumber int

func (peerNumber) Network() string  { return "coordinator" }
func (n peerNumber) String() string { return strconv.Itoa(int(n)) }
