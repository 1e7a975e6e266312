package transport

import (
	"crypto/tls"
	"io"
	"testing"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestALanesBytesIncludeItsHandshakeAndHeaders(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	relay := serve(t, k, func(c *tls.Conn) { io.Copy(c, c) })
	s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
	insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: []byte{1}}, arrived)
	s.Close()
	const handshake = 500 // less than either side's
	if got := s.TakeTCP(); got.SentBytes < handshake || got.ReceivedBytes < handshake {
		t.Errorf("counted %+v", got)
	}
	if got := s.TakeTCP(); got.SentBytes != 0 {
		t.Errorf("counted %+v again", got)
	}
}
