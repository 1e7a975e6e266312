package client

import (
	"crypto/tls"
	"net"
	"runtime"
	"testing"
	"weak"
)

func TestAnEndedClientsTransportKeepsNothingOfItsDialer(t *testing.T) {
	dialer := new(net.Dialer)
	kept, c := weak.Make(dialer), newClient(new(tls.Config), dialer.DialContext)
	transport := c.transport
	c.End()
	*c = Client{}
	if runtime.GC(); kept.Value() != nil {
		t.Error("the dialer is still in memory")
	}
	runtime.KeepAlive(transport)
}
