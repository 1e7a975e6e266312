package envelope

import (
	"crypto/rand"
	"crypto/tls"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pion/dtls/v3"
	"github.com/pion/stun/v4"
	"github.com/pion/transport/v5/packetio"

	"github.com/harborline/harborline/internal/proving/need"
)

// A world is one relay of one core, and browsers a satellite's hop away, in virtual time.
type world struct {
	*Sessions
	identity tls.Certificate
	began    time.Time
	// suffix ends the names of the browsers that dial.
	suffix   func(i int) string
	browsers sync.Map // by address
}

const hop = 300 * time.Millisecond

func newWorld(t *testing.T) *world {
	identity, err := Identity([]byte("relay"))
	if err != nil {
		t.Fatal(err)
	}
	w := &world{identity: identity, began: time.Now(), suffix: func(int) string { return "" }}
	w.Sessions = NewSessions(Config{Identity: identity, Write: func(to netip.AddrPort, datagram []byte) {
		if b, ok := w.browsers.Load(to); ok && !stun.IsMessage(datagram) {
			datagram = slices.Clone(datagram)
			time.AfterFunc(hop, func() { b.(*browser).Write(datagram, nil) })
		}
	}})
	t.Cleanup(func() {
		time.Sleep(2 * hop)
		w.Close()
		time.Sleep(time.Second) // for the pacer to find nothing left
	})
	return w
}

func (w *world) send(from netip.AddrPort, datagram []byte) {
	time.AfterFunc(hop, func() { w.Open(time.Hour+time.Since(w.began), from, datagram, nil) })
}

func address(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(i >> 16), byte(i >> 8), byte(i)}), 1)
}

func checkFor(name string) []byte {
	return stun.MustBuild(stun.TransactionID, stun.BindingRequest, stun.NewUsername(name+":page"), stun.NewShortTermIntegrity(name)).Raw
}

// A browser is the net.PacketConn that its DTLS runs over.
type browser struct {
	*packetio.Buffer
	world *world
	addr  netip.AddrPort
}

// dial checks every half second until it has shaken hands, and returns when that was, or 0 if it gave up.
func (w *world) dial(i int) time.Duration {
	b, check := &browser{packetio.NewBuffer(), w, address(i)}, checkFor(rand.Text()+w.suffix(i))
	w.browsers.Store(b.addr, b)
	conn, _ := dtls.ServerWithOptions(b, b.LocalAddr(), dtls.WithCertificates(w.identity), dtls.WithInsecureSkipVerifyHello(true), dtls.WithLoggerFactory(silence),
		dtls.WithClientAuth(dtls.RequireAnyClientCert), dtls.WithSRTPProtectionProfiles(dtls.SRTP_AEAD_AES_128_GCM))
	defer b.Close()
	done := make(chan error, 1)
	go func() { done <- conn.Handshake() }()
	for time.Since(w.began) < strangerLife {
		w.send(b.addr, slices.Clone(check))
		select {
		case err := <-done:
			if err != nil {
				return 0
			}
			return time.Since(w.began)
		case <-time.After(500 * time.Millisecond):
		}
	}
	return 0
}

func (b *browser) WriteTo(datagram []byte, _ net.Addr) (int, error) {
	b.world.send(b.addr, slices.Clone(datagram))
	return len(datagram), nil
}

func (b *browser) ReadFrom(datagram []byte) (int, net.Addr, error) {
	n, _, err := b.Read(datagram, nil)
	return n, b.LocalAddr(), err
}

func (b *browser) LocalAddr() net.Addr              { return net.UDPAddrFromAddrPort(b.addr) }
func (b *browser) SetDeadline(t time.Time) error    { return b.SetReadDeadline(t) }
func (b *browser) SetWriteDeadline(time.Time) error { return nil }

// crowd returns when each of so many browsers that dial at once had shaken hands, in order.
func (w *world) crowd(size int) []time.Duration {
	times := make([]time.Duration, size)
	var dialling sync.WaitGroup
	for i := range times {
		dialling.Go(func() { times[i] = w.dial(i) })
	}
	dialling.Wait()
	slices.Sort(times)
	return times
}

func TestEveryBrowserOfACrowdShakesHandsAndNotAllAtOnce(t *testing.T) {
	need.Time(t)
	synctest.Test(t, func(t *testing.T) {
		times := newWorld(t).crowd(1400)
		if failed, _ := slices.BinarySearch(times, 1); failed > 0 || times[len(times)-1] > 6*time.Second {
			t.Fatalf("%d of %d gave up, and the last of the others took %v", failed, len(times), times[len(times)-1])
		}
		for i, at := range times[20:] {
			if at-times[i] < 10*time.Millisecond {
				t.Fatalf("21 handshakes ended within %v", at-times[i])
			}
		}
	})
}

func TestBrowsersShakeHandsThroughAFloodOfForgedChecks(t *testing.T) {
	need.Time(t)
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		var flooding sync.WaitGroup
		defer flooding.Wait()
		flooding.Go(func() {
			for i := 1000; time.Since(w.began) < 10*time.Second; i++ {
				w.send(address(i), checkFor(rand.Text()))
				time.Sleep(700 * time.Microsecond)
			}
		})
		time.Sleep(2 * time.Second)
		if times := w.crowd(20); times[0] == 0 || times[len(times)-1] > 10*time.Second {
			t.Errorf("they had shaken hands at %v", times)
		}
	})
}

func TestHandshakesSlowToATrickleWhileTheRelayIsPressed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t)
		w.pacer.pressed = func() bool { return true }
		times := w.crowd(40)
		if took := times[len(times)-1] - times[0]; times[0] == 0 || took < 500*time.Millisecond {
			t.Errorf("they had shaken hands at %v", times)
		}
	})
}

func TestABusyRelaySpendsNoHandshakeOnThoseThatItWouldRefuse(t *testing.T) {
	for _, ends := range []string{"the pressure", "the want of room"} {
		synctest.Test(t, func(t *testing.T) {
			const seated, older, change = 0, 1, 5 * time.Second
			w := newWorld(t)
			var pressed, full atomic.Bool
			pressed.Store(true)
			full.Store(true)
			w.pacer.pressed, w.config.Refuses = pressed.Load, func(seat uint32) bool { return full.Load() && seat != 0xbeef }
			w.suffix = func(i int) string { return []string{seated: "+beef", older: "", "+f00d"}[min(i, 2)] }
			time.AfterFunc(change, func() {
				pressed.Store(ends != "the pressure")
				full.Store(ends != "the want of room")
			})
			if times := w.crowd(12); times[0] == 0 || times[1] > 2*time.Second || times[2] < change {
				t.Errorf("with %s ending at %v, they had shaken hands at %v", ends, change, times)
			}
		})
	}
}
