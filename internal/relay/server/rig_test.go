package server

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/wait"
)

// The tests wait this long for what must happen, and try again this often: a busy machine may drop a packet.
const (
	patience = 20 * time.Second
	retry    = 100 * time.Millisecond
)

// A place runs a function where its sockets should be.
type place func(func() error) error

func here(f func() error) error { return f() }

// A world is where a relay and its parties are. Slot n is at sides[n%2].
type world struct {
	relay place
	sides [2]place
	// v4 and v6 are the relay's addresses.
	v4, v6 netip.Addr
}

var loopback = world{here, [2]place{here, here}, netip.MustParseAddr("127.0.0.1"), netip.IPv6Loopback()}

// A rig is one relay on one path.
type rig struct {
	testing.TB
	world
	path    Path
	keysDir string
	keys    *auth.Keys
	addr    netip.AddrPort
	web     *table.Web
	server  *Server // unless it is in another process
	// events, if set, is told of that server's.
	events func(time.Duration, relay.Event)
	// mostKbps, unless it is 0, is a ceiling that it gives, and that its parties offer to obey.
	mostKbps int
}

// onEveryPath holds each way of forwarding to the same test, over IPv4 and IPv6.
func onEveryPath(t *testing.T, test func(*rig)) {
	t.Parallel()
	for _, path := range []Path{Plain, Portable, Kernel} {
		for _, family := range []string{"ipv4", "ipv6"} {
			t.Run(string(path)+"/"+family, func(t *testing.T) {
				t.Parallel()
				r := &rig{TB: t, world: loopback, path: path, keysDir: t.TempDir()}
				if path == Kernel {
					r.world = routedWorld(t)
				}
				if r.addr = netip.AddrPortFrom(r.v4, 0); family == "ipv6" {
					r.addr = netip.AddrPortFrom(r.v6, 0)
					r.needIPv6()
				}
				r.must(auth.Generate(r.keysDir))
				var err error
				r.keys, err = auth.Load(r.keysDir, auth.Relay)
				r.must(err)
				test(r)
			})
		}
	}
}

func (r *rig) needIPv6() {
	if err := r.relay(func() error {
		conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(r.addr))
		if err == nil {
			conn.Close()
		}
		return err
	}); err != nil && os.Getenv("CI") != "true" {
		r.Skip("no IPv6 here:", err)
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func testConfig(keys *auth.Keys, path Path, listen netip.AddrPort) Config {
	return Config{Relay: relay.Config{ID: "a", Capacity: 300, Web: table.Web{Seats: 1000}}, Keys: keys, Listen: listen, Path: path, Cores: 3, Log: slog.New(slog.DiscardHandler)}
}

func (r *rig) features() feature.Set {
	if r.mostKbps == 0 {
		return 0
	}
	return feature.Ceilings
}

// start runs the relay in this process.
func (r *rig) start() {
	r.must(r.relay(func() (err error) {
		c := testConfig(r.keys, r.path, r.addr)
		c.Relay.Events, c.Relay.MostKbps, c.Relay.Features = r.events, r.mostKbps, r.features()
		r.server, err = Listen(c)
		return err
	}))
	r.addr, r.web = r.server.Addr(), r.server.relay.Entry().Web
	ctx, cancel := context.WithCancel(context.Background())
	server, done := r.server, make(chan struct{})
	go func() {
		defer close(done)
		server.Run(ctx)
	}()
	r.Cleanup(func() { cancel(); <-done })
}

func (r *rig) eventually(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("waited in vain for %s", what)
		}
	}
}

// A caller is one lane of one party, on a real socket.
type caller struct {
	*rig
	bearer ticket.Bearer
	seat   uint32
	lane   wire.Lane
	conn   net.Conn
	// counters is for each type of sealed packet, and then for requests.
	counters        [4]uint32
	sealed, replies chan []byte
}

// ticketsIssued dates every ticket, so that two callers of one party always have the same.
var ticketsIssued = time.Now()

func (r *rig) caller(seat uint32, lane wire.Lane, run uint64) *caller {
	t := ticket.Ticket{Call: fmt.Sprint("c", seat), Seat: seat, Slot: lane.Slot(), Expiry: time.Duration(ticketsIssued.Add(2 * time.Hour).UnixNano())}
	issued, secret := ticket.NewFleetKey(r.keys.Current().Fleet).Issue(t)
	bearer, err := ticket.NewBearer(issued, secret, "a", run)
	r.must(err)
	return &caller{rig: r, bearer: bearer, seat: seat, lane: lane, sealed: make(chan []byte, 4096), replies: make(chan []byte, 4096)}
}

// seated returns the first lane of a party that has joined over UDP.
func (r *rig) seated(seat uint32, slot wire.Slot) *caller {
	return r.caller(seat, wire.NewLane(slot, 0), 1).dial("udp", r.addr).join()
}

// keepSeat gives the party a last lane that sends keep-alives, for a test in which its call may be silent for seconds.
func (c *caller) keepSeat() *caller {
	keeper := c.caller(c.seat, wire.NewLane(c.lane.Slot(), 3), 1).dial("udp", c.addr).join()
	go func() {
		for wait.For(keeper.Context(), wire.SeatTimeout/8) {
			keeper.request(wire.Ping{})
		}
	}()
	return c
}

// dial gives the caller a new socket, and so a new address.
func (c *caller) dial(network string, to netip.AddrPort) *caller {
	c.must(c.sides[c.lane.Slot()%2](func() (err error) {
		c.conn, err = net.Dial(network, to.String())
		return err
	}))
	conn := c.conn
	c.Cleanup(func() { conn.Close() })
	if network == "tcp" {
		c.conn = tls.Client(conn, c.keys.Pin.ClientTLS(auth.Relay))
	}
	go c.listen(c.conn)
	return c
}

func (c *caller) listen(conn net.Conn) {
	in := wire.NewStream(conn)
	for {
		packet, err := readPacket(conn, in)
		if err != nil {
			return
		}
		box := c.replies
		if wire.Type(packet[0]).Sealed() {
			box = c.sealed
		}
		select {
		case box <- slices.Clone(packet):
		case <-c.Context().Done():
			return
		}
	}
}

func readPacket(conn net.Conn, in wire.Stream) (packet []byte, err error) {
	if _, framed := conn.(*tls.Conn); framed {
		return in.Next()
	}
	packet = make([]byte, 2048)
	n, err := conn.Read(packet)
	return packet[:n], err
}

func (c *caller) send(packet []byte) {
	if _, framed := c.conn.(*tls.Conn); framed {
		packet = append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...)
	}
	c.conn.Write(packet)
}

func (c *caller) request(m wire.Message) {
	c.counters[3]++
	c.send(c.bearer.Request(nil, wire.Header{From: c.lane, Counter: c.counters[3]}, m))
}

// await calls send until the caller gets a message of type M.
func await[M wire.Message](c *caller, send func()) (reply M) {
	c.Helper()
	c.eventually(fmt.Sprintf("a %T", reply), func() bool {
		send()
		for timeout := time.After(retry); ; {
			select {
			case packet := <-c.replies:
				var ok bool
				_, m, _ := c.bearer.Reply(packet)
				if reply, ok = m.(M); ok {
					return true
				}
			case <-timeout:
				return false
			}
		}
	})
	return reply
}

func (c *caller) join() *caller {
	c.Helper()
	// A new run needs a cookie from a later tick of the relay's clock than the last run's, so each try knocks again.
	await[wire.Admit](c, func() {
		cookie := await[wire.KnockReply](c, func() { c.request(wire.Knock{}) }).Cookie
		c.request(wire.Join{Priority: wire.Failover, Cookie: cookie, Features: c.features()})
	})
	return c
}

func (c *caller) packet(kind wire.Type, size int, to wire.Mask) []byte {
	c.counters[kind-wire.Media]++
	packet := wire.Header{Type: kind, From: c.lane, To: to, Seat: c.seat, Counter: c.counters[kind-wire.Media]}.Append(nil)
	packet = append(packet, make([]byte, size-len(packet))...)
	rand.Read(packet[wire.HeaderSize:])
	c.bearer.Sign(packet)
	return packet
}

// sameButForStamp compares all the bytes that a relay may not change.
func sameButForStamp(got, sent []byte) bool {
	if len(got) != len(sent) {
		return false
	}
	sent = slices.Clone(sent)
	wire.ParseStamp(got).Put(sent)
	return slices.Equal(got, sent)
}

// gets reports whether the packet arrives soon, byte for byte but for its stamp. It discards those before it.
func (c *caller) gets(packet []byte) bool {
	for timeout := time.After(retry); ; {
		select {
		case got := <-c.sealed:
			if sameButForStamp(got, packet) {
				return true
			}
		case <-timeout:
			return false
		}
	}
}

// reach sends until one packet has reached all the others, and returns it.
func (c *caller) reach(kind wire.Type, size int, others ...*caller) (packet []byte) {
	c.Helper()
	var to wire.Mask
	for _, o := range others {
		to |= o.lane.Mask()
	}
	c.eventually(fmt.Sprintf("%d bytes from lane %d to reach lanes %b", size, c.lane, to), func() bool {
		packet = c.packet(kind, size, to)
		wide := wire.Widen(slices.Clone(packet), to)
		c.bearer.Sign(wide)
		c.send(wide)
		return !slices.ContainsFunc(others, func(o *caller) bool { return !o.gets(packet) })
	})
	return packet
}

// dropped sends until the relay has counted one more drop for the reason.
func (r *rig) dropped(why relay.Drop, send func()) {
	r.Helper()
	before := r.server.drops()[why.String()]
	r.eventually("a drop as "+why.String(), func() bool {
		send()
		return r.server.drops()[why.String()] > before
	})
}
