package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestARelayThatOnceHungDoesNotWaitForAWayThatNeverAnswers(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	relay := serve(t, k, func(c *tls.Conn) { io.Copy(c, c) })
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer silent.Close()
	s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
	s.access.Proxy, _ = ParseProxy(silent.Addr().String())
	hung := time.Now()
	s.access.doubts.set(Step{Network: s.Name, How: TCP, To: relay.String()}, hung)
	if insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: []byte{1}}, arrived); time.Since(hung) >= doubtFor {
		t.Errorf("it was reached after %v", time.Since(hung))
	}
}
