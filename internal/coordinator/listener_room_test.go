package coordinator

import (
	"context"
	"net"
	"testing"
	"testing/synctest"
	"time"
)

type connFrom struct {
	net.Conn
	host byte
}

func (c *connFrom) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)} }
func (c *connFrom) Close() error         { return nil }

func TestTwoNewConnectionsFromOneAddressDoNotShutAFullListener(t *testing.T) {
	d := newListener(64)
	for host := range byte(62) {
		d.enter(context.Background(), &connFrom{host: host})
	}
	d.born = d.born.Add(-2 * loiterAfter)
	for range 2 {
		d.enter(context.Background(), &connFrom{host: 100})
	}
	if !d.makeRoom() {
		t.Error("62 connections have been idle for long enough, and none was closed")
	}
}

func TestAHerdFromAFewAddressesDoesNotPushOutItsOwnHandshakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, first := newListener(64), &connFrom{}
		d.enter(t.Context(), first)
		for n := range 1000 {
			if !d.makeRoom() {
				t.Fatal("other addresses would wait behind it")
			}
			d.enter(t.Context(), &connFrom{host: byte(n % 4)})
		}
		if d.inside[first] == nil {
			t.Error("the first was closed before it had had its time")
		}
	})
}

func TestAFullListenerKeepsAConnectionUntilItsPartyHasShownItsPlaceAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d := newListener(64)
		for host := range byte(64) {
			d.enter(t.Context(), &connFrom{host: host})
		}
		if time.Sleep(4 * time.Second); d.makeRoom() {
			t.Error("one was closed after 4 s")
		}
		if time.Sleep(2 * time.Second); !d.makeRoom() {
			t.Error("none was closed after 6 s")
		}
	})
}
