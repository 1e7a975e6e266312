package server

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"

	"github.com/coder/websocket"
)

// mostRequest is several times what a browser says to open a WebSocket.
const mostRequest = 16 << 10

// acceptWebSocket returns the bytes of a WebSocket's messages as a stream, so that a browser's
// lane is a TLS lane in all but its dress. Pages of any origin may come: a ticket is what admits them.
func acceptWebSocket(conn net.Conn, secure *tls.Config) (io.ReadWriter, error) {
	if secure != nil {
		conn = tls.Server(conn, secure)
	}
	// Nothing follows the request until it is answered, so this reader's buffer can be dropped.
	request, err := http.ReadRequest(bufio.NewReader(io.LimitReader(conn, mostRequest)))
	if err != nil {
		return nil, err
	}
	socket, err := websocket.Accept(upgrade{conn, http.Header{}}, request, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	socket.SetReadLimit(-1) // nothing is kept of a message but one packet
	return &messages{socket: socket}, nil
}

// messages is websocket.NetConn without its deadlines, which take a fifth of a lane's time. Those of the connection beneath serve.
type messages struct {
	socket  *websocket.Conn
	reading io.Reader
}

func (m *messages) Read(b []byte) (n int, err error) {
	for n == 0 && err == nil {
		if m.reading == nil {
			if _, m.reading, err = m.socket.Reader(context.Background()); err != nil {
				return 0, err
			}
		}
		if n, err = m.reading.Read(b); err == io.EOF {
			m.reading, err = nil, nil
		}
	}
	return n, err
}

func (m *messages) Write(b []byte) (int, error) {
	if err := m.socket.Write(context.Background(), websocket.MessageBinary, b); err != nil {
		return 0, err
	}
	return len(b), nil
}

// An upgrade is as much of an HTTP server as one answer needs.
type upgrade struct {
	net.Conn
	header http.Header
}

func (u upgrade) Header() http.Header { return u.header }

func (u upgrade) WriteHeader(status int) {
	out := bufio.NewWriter(u.Conn)
	(&http.Response{StatusCode: status, ProtoMajor: 1, ProtoMinor: 1, Header: u.header}).Write(out)
	out.Flush()
}

func (u upgrade) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return u.Conn, bufio.NewReadWriter(bufio.NewReader(u.Conn), bufio.NewWriter(u.Conn)), nil
}
