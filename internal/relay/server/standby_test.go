package server

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// A party that has only TLS keeps a connection to each of its standbys. The relay takes the addresses of four calls for each seat.
func TestARelayKeepsTheConnectionsOfThoseWhoseStandbyItIs(t *testing.T) {
	need.TimeOrCI(t)
	const parties = 1200 // four for each of its 300 seats
	r := loopbackRig(t)
	ask := func(c *caller, in wire.Stream) (wire.Pong, error) {
		c.request(wire.Ping{})
		packet, err := in.Next()
		if err != nil {
			return wire.Pong{}, err
		}
		_, m, err := c.bearer.Reply(packet)
		pong, _ := m.(wire.Pong)
		return pong, err
	}
	callers, streams := make([]*caller, parties), make([]wire.Stream, parties)
	for i := range callers {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 1, byte(i/200), byte(1+i%200))}}).Dial("tcp", r.addr.String())
		need.That(t, err == nil, "many loopback addresses")
		defer conn.Close()
		c := r.caller(uint32(i), 0, 1)
		c.conn = tls.Client(conn, r.keys.Pin.ClientTLS(auth.Relay))
		callers[i], streams[i] = c, wire.NewStream(c.conn)
		pong, err := ask(c, streams[i])
		r.must(err)
		c.request(wire.Join{Listen: true, Cookie: pong.Cookie})
	}
	closed := 0
	for i, c := range callers {
		if _, err := ask(c, streams[i]); err != nil {
			closed++
		}
	}
	if closed > 0 {
		t.Errorf("an empty relay closed the connections of %d of %d parties, each with its own ticket and address", closed, parties)
	}
}
