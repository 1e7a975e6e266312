package server

import (
	"crypto/tls"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

func TestRejoiningDoesNotResetAPartysRate(t *testing.T) {
	const size = 1100
	onEveryPath(t, func(r *rig) {
		r.start()
		for seat, freeTheSeat := range []bool{false, true} {
			b, began, forwarded := r.seated(uint32(seat), 1), time.Now(), 0
			for run := range uint64(20) {
				a := r.caller(b.seat, 0, run).dial("udp", r.addr).join()
				for range 3 { // a few at a time, so that no socket overflows
					for range 40 {
						a.send(a.packet(wire.Media, size, b.lane.Mask()))
					}
					await[wire.Pong](a, func() { a.request(wire.Ping{}) })
				}
				for await[wire.Pong](b, func() { b.request(wire.Ping{}) }); len(b.sealed) > 0; <-b.sealed {
					forwarded++
				}
				if freeTheSeat {
					a.request(wire.Leave{})
					b.request(wire.Leave{})
					await[wire.Pong](a, func() { a.request(wire.Ping{}) })
					b.join()
				}
			}
			if allowed := 1 + int((time.Since(began)+relay.MediaBurst)/(size*relay.ByteCost)); forwarded > allowed || forwarded == 0 {
				r.Errorf("%d packets were forwarded, of %d allowed (the seat was freed between runs: %v)", forwarded, allowed, freeTheSeat)
			}
		}
	})
}

func TestBareConnectionsFromOneAddressCannotShutOutAnother(t *testing.T) {
	r := loopbackRig(t)
	slow, err := net.Dial("tcp", r.addr.String()) // a party on a long link, between its SYN and its first Join
	r.must(err)
	defer slow.Close()
	stranger := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 2)}}
	var strangers []net.Conn
	for range strangerLimit + 1 {
		conn, err := stranger.Dial("tcp", r.addr.String())
		if err != nil && len(strangers) == 0 && os.Getenv("CI") != "true" {
			t.Skip("loopback has only one address here:", err)
		}
		r.must(err)
		defer conn.Close()
		strangers = append(strangers, conn)
	}
	r.awaitClosed(strangers[0])
	r.must(tls.Client(slow, r.keys.Pin.ClientTLS(auth.Relay)).HandshakeContext(t.Context()))
}

func (r *rig) awaitClosed(conn net.Conn) {
	r.Helper()
	conn.SetReadDeadline(time.Now().Add(patience))
	if _, err := conn.Read(make([]byte, 1)); os.IsTimeout(err) {
		r.Fatal("the connection was left open")
	}
}

func TestOneTicketKeepsOneConnectionForEachLane(t *testing.T) {
	r := loopbackRig(t)
	b, a := r.seated(1, 1), r.caller(1, 0, 1)
	for range 10 {
		a.dial("tcp", r.addr).join().reach(wire.Media, 100, b)
	}
	r.eventually("the lane's old connections to be closed", func() bool {
		r.server.tls.mu.Lock()
		defer r.server.tls.mu.Unlock()
		open := 0
		for range r.server.tls.open.Range {
			open++
		}
		return r.server.tls.lanes == 1 && open == 1
	})
}

func TestOneAddressGetsHandshakesOnlySoFast(t *testing.T) {
	need.TimeOrCI(t)
	const burst, every = 2048, 5 * time.Millisecond
	r := loopbackRig(t)
	shake := func(from byte) error {
		conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, from)}}).Dial("tcp", r.addr.String())
		if err != nil {
			return err
		}
		defer conn.Close()
		return tls.Client(conn, r.keys.Pin.ClientTLS(auth.Relay)).HandshakeContext(t.Context())
	}
	began := time.Now()
	if err := shake(2); err != nil && os.Getenv("CI") != "true" {
		t.Skip("loopback has only one address here:", err)
	}
	var done atomic.Int64
	var flood sync.WaitGroup
	for range 8 {
		flood.Go(func() {
			for range burst / 4 {
				if shake(2) == nil {
					done.Add(1)
				}
			}
		})
	}
	flood.Wait()
	if allowed := burst + int64(time.Since(began)/every); done.Load() > allowed || done.Load() < burst-1 {
		t.Errorf("it got %d handshakes, want %d to %d", done.Load(), burst, allowed)
	}
	r.must(shake(1))
}
