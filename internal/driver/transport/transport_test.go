package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func onLoopback() []Interface {
	return (&Access{Networks: AnyOf{}, Coordinators: []string{"127.0.0.1:1"}}).List()
}

func open(t *testing.T, trust *tls.Config) (*Socket, <-chan wire.Datagram) {
	t.Helper()
	found := onLoopback()
	if len(found) != 1 || !found[0].Addr.IsLoopback() {
		t.Fatalf("a cluster on loopback is reached by %v, want loopback alone", found)
	}
	arrived := make(chan wire.Datagram, 1000)
	s, err := Open(found[0], trust, func(d wire.Datagram) {
		d.Data = bytes.Clone(d.Data)
		arrived <- d
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(s.Close)
	return s, arrived
}

// insist sends until something arrives, as an endpoint would.
func insist[T any](t *testing.T, s *Socket, d wire.Datagram, arrived <-chan T) T {
	t.Helper()
	for range 600 {
		s.Send(d)
		select {
		case got := <-arrived:
			return got
		case <-time.After(50 * time.Millisecond):
		}
	}
	t.Fatal("nothing arrived")
	panic("unreachable")
}

func TestADatagramSaysWhereItCameFrom(t *testing.T) {
	a, _ := open(t, nil)
	b, arrived := open(t, nil)
	got := insist(t, a, wire.Datagram{Addr: b.Local(), Data: []byte("hello")}, arrived)
	if string(got.Data) != "hello" || got.Addr != a.Local() || got.Network != b.Name || got.TLS {
		t.Errorf("got %+v", got)
	}
}

func keys(t *testing.T, dir string, role auth.Role) *auth.Keys {
	t.Helper()
	auth.Generate(dir) // Load fails if this did, unless they were there already
	k, err := auth.Load(dir, auth.Coordinator)
	if err == nil && role == auth.Relay {
		k, err = k.Enrol(auth.Grant{ID: "a", Addr: netip.MustParseAddrPort("127.0.0.1:1")}, time.Now())
	}
	if err != nil {
		t.Fatal(err)
	}
	return k
}

func serve(t *testing.T, k *auth.Keys, each func(*tls.Conn)) netip.AddrPort {
	t.Helper()
	l, err := tls.Listen("tcp", "127.0.0.1:0", k.ServerTLS())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			go func() {
				defer conn.Close()
				each(conn.(*tls.Conn))
			}()
		}
	}()
	return l.Addr().(*net.TCPAddr).AddrPort()
}

var tieSize = int64(len(wire.Tie{}.Framed()))

func TestABusyLaneSpreadsOverSeveralConnectionsUnlessTheRelayIsOld(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	for echoes, want := range map[bool]int32{true: wire.Strands, false: 1} {
		var dialled, used atomic.Int32
		relay := serve(t, k, func(c *tls.Conn) {
			dialled.Add(1)
			use := sync.OnceFunc(func() { used.Add(1) })
			unframe(c, func(packet []byte) {
				if _, isTie := wire.ParseTie(packet); !isTie {
					use()
				} else if !echoes {
					return
				}
				c.Write(wire.Framed(packet))
			})
		})
		s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
		for left := 2000; left > 0 && (left > 1800 || used.Load() < want || dialled.Load() < wire.Strands); left-- {
			if got := insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: ofType(wire.Media)}, arrived); len(got.Data) != 1000 {
				t.Fatalf("got %x", got.Data)
			}
			time.Sleep(time.Millisecond)
		}
		if got := used.Load(); got != want {
			t.Errorf("%d connections carried packets, want %d", got, want)
		}
	}
}

func ofType(t wire.Type) []byte { return append([]byte{byte(t)}, make([]byte, 999)...) }

// A relay refuses more connections for a lane with no seat. A standby's has none for most of a call, nor perhaps when its media begins.
func TestAStandbysLaneSpreadsOnceItHasASeat(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	var dialled, refused, used atomic.Int32
	relay := serve(t, k, func(c *tls.Conn) {
		if n := dialled.Add(1); n > 1 && n <= wire.Strands {
			refused.Add(1)
			return
		}
		use := sync.OnceFunc(func() { used.Add(1) })
		unframe(c, func(packet []byte) {
			if _, isTie := wire.ParseTie(packet); !isTie {
				use()
			}
			c.Write(wire.Framed(packet))
		})
	})
	s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
	for range 200 {
		insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: ofType(wire.TypeProbe)}, arrived)
	}
	if n := refused.Load(); n > 0 {
		t.Errorf("probes alone opened %d more connections", n)
	}
	for limit := time.Now().Add(20 * time.Second); used.Load() < wire.Strands; time.Sleep(time.Millisecond) {
		if insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: ofType(wire.Media)}, arrived); time.Now().After(limit) {
			t.Fatalf("%d connections carried packets, want %d", used.Load(), wire.Strands)
		}
	}
}

func TestALaneIsDialledAgainAfterItBreaks(t *testing.T) {
	k := keys(t, t.TempDir(), auth.Relay)
	relay := serve(t, k, func(c *tls.Conn) { io.CopyN(c, c, tieSize+2+1) }) // echoes the tie and one packet, and hangs up
	s, arrived := open(t, k.Pin.ClientTLS(auth.Relay))
	for i := range byte(3) {
		got := insist(t, s, wire.Datagram{Addr: relay, TLS: true, Data: []byte{i}}, arrived)
		if !got.TLS || got.Addr != relay || len(got.Data) != 1 {
			t.Fatalf("got %+v", got)
		}
	}
}

func TestALaneGoesOnlyToARelayOfThePinnedCluster(t *testing.T) {
	ours := t.TempDir()
	for name, impostor := range map[string]*auth.Keys{
		"another cluster's relay": keys(t, t.TempDir(), auth.Relay),
		"our own coordinator":     keys(t, ours, auth.Coordinator),
	} {
		handshakes := make(chan error, 100)
		addr := serve(t, impostor, func(c *tls.Conn) { handshakes <- c.Handshake() })
		s, _ := open(t, keys(t, ours, auth.Relay).Pin.ClientTLS(auth.Relay))
		if insist(t, s, wire.Datagram{Addr: addr, TLS: true, Data: []byte{1}}, handshakes) == nil {
			t.Errorf("trusted %s", name)
		}
	}
}

func TestAStalledLaneDropsItsBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := &lane{waiting: make(chan parcel, maxWaiting)}
		relay, party := io.Pipe()
		ctx, cancel := context.WithCancel(t.Context())
		go func() { l.write(ctx, party); party.Close() }()
		const packets = 250
		for i := range byte(packets) { // one each 10 ms, while the relay reads nothing
			l.add([]byte{i})
			time.Sleep(10 * time.Millisecond)
		}
		time.AfterFunc(time.Second, cancel)
		var got []byte
		unframe(relay, func(p []byte) { got = append(got, p[0]) })
		// The first was being written when the stall began.
		if fresh := int(staleAfter / (10 * time.Millisecond)); len(got) != 1+fresh || got[1] != byte(packets-fresh) {
			t.Errorf("after the stall came %v, want the first and the last %d", got, fresh)
		}
	})
}

func TestAnInterfacesOwnAddressIsIPv4IfItHasAny(t *testing.T) {
	v4, v6 := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("2001:db8::1")
	both := []netip.Addr{netip.MustParseAddr("fe80::1"), v6, v4}
	for like, want := range map[netip.Addr]netip.Addr{v4: v4, v6: v4, {}: v4} {
		if got := (Interface{}).pick(both, nil, like); got != want {
			t.Errorf("like %v: picked %v, want %v", like, got, want)
		}
	}
	if got := (Interface{}).pick(both[:1], nil, v6); got.IsValid() {
		t.Errorf("picked %v, which leads nowhere", got)
	}
}

func FuzzUnframe(f *testing.F) {
	f.Add([]byte{0, 2, 'h', 'i', 0, 0, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, stream []byte) {
		var again []byte
		unframe(bytes.NewReader(stream), func(p []byte) {
			again = append(append(again, byte(len(p)>>8), byte(len(p))), p...)
		})
		if !bytes.HasPrefix(stream, again) {
			t.Errorf("%x was read as %x", stream, again)
		}
	})
}
