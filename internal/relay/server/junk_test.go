package server

import (
	"crypto/tls"
	"net"
	"testing"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAConnectionThatSendsOnlyJunkIsEndedLongBeforeItIsIdle(t *testing.T) {
	r := loopbackRig(t)
	a, b := r.caller(1, 0, 1).dial("tcp", r.addr).join().keepSeat(), r.seated(1, 1)
	empties := make([]byte, 4096*wire.PrefixSize)
	a.conn.Write(empties)
	a.reach(wire.Media, 100, b) // it has shown a ticket

	tcp, err := net.Dial("tcp", r.addr.String())
	r.must(err)
	defer tcp.Close()
	stranger := tls.Client(tcp, r.keys.Pin.ClientTLS(auth.Relay))
	r.eventually("the stranger to be cut off", func() bool {
		_, err := stranger.Write(empties)
		return err != nil
	})
}
