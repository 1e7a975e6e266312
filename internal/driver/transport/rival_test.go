package transport

import (
	"crypto/tls"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestALaneThatDiesInSilenceIsReplacedBeforeItIsGivenUp(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	var dialled, dead atomic.Int32
	relay := serve(t, k, func(c *tls.Conn) {
		n := dialled.Add(1)
		unframe(c, func(packet []byte) {
			if n > dead.Load() {
				c.Write(wire.Framed(packet))
			}
		})
	})
	s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
	media := wire.Datagram{Addr: relay, TLS: true, Data: []byte{byte(wire.Media)}}
	insist(t, s, media, arrived)
	dead.Store(dialled.Load())
	ping, died := wire.Datagram{Addr: relay, TLS: true, Data: []byte{byte(wire.TypePing)}}, time.Now()
	for s.Send(media); insist(t, s, ping, arrived).Data[0] != ping.Data[0]; {
	}
	if took := time.Since(died); took >= silenceLimit {
		t.Errorf("the relay was out of reach for %v", took)
	}
}
