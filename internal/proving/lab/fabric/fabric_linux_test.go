package fabric

import (
	"net"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/link"
	"github.com/harborline/harborline/internal/proving/need"
)

// These tests hold on a busy machine: they bound only what lateness cannot spoil.
// BenchmarkCalibration measures the rest.

func TestChangingRateNeverCarriesMoreThanTheTrace(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, Config{})
	spec := link.Spec{Trace: link.Trace{{Kbps: 300}, {At: 50 * ms, Kbps: 200}, {At: 100 * ms}}, QueueBytes: 30000}
	phone, port := r.party("phone", Cone, LinkSpec{Spec: spec})
	server := r.server("server")
	r.begin()
	flood(phone, server, 2000, 1200, 3*time.Second)

	// A free bucket at each change would nearly double it.
	got, fits := total(port.Up, 3*time.Second), capacity(spec, 0, 3*time.Second)
	if share := float64(got.DeliveredBytes) / fits; share > 1.1 || share < 0.5 || got.OverflowDrops == 0 {
		t.Errorf("a link that fits %.0f bytes counted %+v", fits, got)
	}
}

func TestOutageKeepsTheQueueAndDropsItsTail(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, Config{})
	outage := link.Trace{{}, {At: 2 * time.Second, Kbps: 3000}, {At: time.Hour}}
	phone, port := r.party("phone", Cone, LinkSpec{Spec: link.Spec{Trace: outage, QueueBytes: 5000}})
	server := r.server("server")
	r.begin()
	for n := range uint64(8) {
		phone.send(server.addr(), wire.Media, n, 1000)
	}
	for n := range uint64(5) {
		if p := server.expect(n); p.heard < 2*time.Second {
			t.Errorf("probe %d left during the outage, at %v", n, p.heard)
		}
	}
	want := link.Counts{OfferedBytes: 8000, OfferedPackets: 8, DeliveredBytes: 5000, OverflowDrops: 3}
	if got := total(port.Up, time.Minute); got != want {
		t.Errorf("counted %+v, want %+v", got, want)
	}
}

func TestEveryPacketIsDelayedInOrderOrCountedLost(t *testing.T) {
	need.TimeOrCI(t)
	r := newRig(t, Config{Seed: 1})
	phone, port := r.party("phone", Cone, LinkSpec{Spec: link.Spec{Kbps: 9000, QueueBytes: 1 << 20, LossPct: 30, Delay: 40 * ms}})
	server := r.server("server")
	r.begin()
	heard := flood(phone, server, 800, 200, time.Second)
	for i, p := range heard {
		if p.heard-p.sent < 40*ms+CoreDelay || i > 0 && p.number < heard[i-1].number {
			t.Fatalf("probe %d came early or out of order, after %v", p.number, p.heard-p.sent)
		}
	}
	got := total(port.Up, time.Minute)
	if got.RandomDrops < 100 || got.RandomDrops > 200 || got.OfferedBytes != got.DeliveredBytes+200*got.RandomDrops {
		t.Errorf("30%% loss of 500 packets counted %+v", got)
	}
}

func TestCrossTrafficSharesTheQueue(t *testing.T) {
	need.TimeOrCI(t)
	for name, spec := range map[string]LinkSpec{
		"constant": {Spec: link.Spec{Kbps: 2000, QueueBytes: 20000, CrossKbps: 1500}},
		"tcp":      {Spec: link.Spec{Kbps: 2000, QueueBytes: 20000}, CrossTCP: [][2]time.Duration{{0, 2 * time.Second}}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{})
			phone, port := r.party("phone", Cone, spec)
			server := r.server("server")
			r.begin()
			flood(phone, server, 1000, 1200, 2*time.Second)
			got := total(port.Up, 2*time.Second)
			if got.CrossBytes < 50000 || got.DeliveredBytes < 50000 || got.CrossBytes+got.DeliveredBytes > 505000 {
				t.Errorf("a link that fits 500000 bytes counted %+v", got)
			}
		})
	}
}

func TestNATsLetAHoleBePunchedAndNothingElseIn(t *testing.T) {
	r := newRig(t, Config{})
	a, _ := r.party("a", Cone, clean)
	b, _ := r.party("b", Cone, clean)
	mirror := r.server("mirror")
	r.begin()
	a.send(mirror.addr(), wire.Media, 1, 100)
	publicA := mirror.expect(1).from
	b.send(mirror.addr(), wire.Media, 2, 100)
	publicB := mirror.expect(2).from
	if publicA.Addr().IsPrivate() || publicA.Port() == 7000 {
		t.Errorf("the mirror saw %v, which was not translated", publicA)
	}

	a.send(publicB, wire.Media, 3, 100)
	b.expectNothing()
	b.send(publicA, wire.Media, 4, 100)
	if got := a.expect(4).from; got != publicB {
		t.Errorf("b is %v to a and %v to the mirror", got, publicB)
	}
	a.send(publicB, wire.Media, 5, 100)
	b.expect(5)

	r.Block(a.node, b.node)
	a.send(publicB, wire.Media, 6, 100)
	b.expectNothing()
}

func TestRebindMovesAPartyUnannounced(t *testing.T) {
	r := newRig(t, Config{})
	phone, port := r.party("phone", Cone, clean)
	server := r.server("server")
	r.begin()
	phone.send(server.addr(), wire.Media, 1, 100)
	old := server.expect(1).from
	r.must(port.Rebind())
	phone.send(server.addr(), wire.Media, 2, 100)
	now := server.expect(2).from
	if now.Addr() == old.Addr() || now.Port() == old.Port() {
		t.Errorf("moved from %v only to %v", old, now)
	}
	server.send(old, wire.Media, 3, 100)
	server.send(now, wire.Media, 4, 100)
	phone.expect(4)
}

func TestInterfacesComeAndGo(t *testing.T) {
	r := newRig(t, Config{})
	phone, port := r.party("phone", Cone, clean)
	server := r.server("server")
	r.begin()
	for n, available := range []bool{false, true, false, true} {
		r.must(port.SetAvailable(available))
		var addrs []net.Addr
		r.must(phone.node.Do(func() error {
			lte, err := net.InterfaceByName("lte")
			if err == nil && lte.Flags&net.FlagUp != 0 {
				addrs, err = lte.Addrs()
			}
			return err
		}))
		if available != (len(addrs) == 1) {
			t.Errorf("available is %v, and the party sees %v", available, addrs)
		}
		phone.send(server.addr(), wire.Media, uint64(n), 100)
		if available {
			server.expect(uint64(n))
		}
	}
}

func TestBlockingUDPLetsTCPThrough(t *testing.T) {
	r := newRig(t, Config{})
	hotel := clean
	hotel.BlocksUDP = true
	phone, _ := r.party("phone", Cone, hotel)
	server := r.server("server")
	var listener net.Listener
	r.must(server.node.Do(func() (err error) { listener, err = net.Listen("tcp4", ":7000"); return err }))
	defer listener.Close()
	r.begin()
	conn, err := phone.node.Dial(t.Context(), "tcp4", server.addr().String())
	r.must(err)
	conn.Close()
	phone.send(server.addr(), wire.Media, 1, 100)
	server.expectNothing()
}

func TestCutAndDegradeLastUntilHealed(t *testing.T) {
	r := newRig(t, Config{Threads: 2})
	relay, other := r.server("relay"), r.server("other")
	r.begin()
	relay.node.Cut(true)
	other.send(relay.addr(), wire.Media, 1, 100)
	relay.expect(1)
	relay.send(other.addr(), wire.Media, 2, 100)
	other.expectNothing()

	relay.node.Cut(false)
	other.send(relay.addr(), wire.Media, 3, 100)
	relay.expectNothing()

	relay.node.Heal()
	r.must(relay.node.Degrade(link.Spec{Kbps: 500, QueueBytes: 75000, Delay: 200 * ms}))
	other.send(relay.addr(), wire.Media, 4, 100)
	if p := relay.expect(4); p.heard-p.sent < 200*ms {
		t.Errorf("a degraded relay heard after only %v", p.heard-p.sent)
	}
	r.must(relay.node.Degrade(link.Spec{LossPct: 100}))
	relay.node.Heal()
	other.send(relay.addr(), wire.Media, 5, 100)
	relay.expect(5)
}

func TestFeedbackIsHeldOnceOnItsWayThroughARelay(t *testing.T) {
	need.TimeOrCI(t)
	const hold = 2 * time.Second
	for name, someTLS := range map[string]bool{"all UDP": false, "some TLS": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Config{Stale: []link.Stale{{To: time.Hour, Min: hold, Max: hold}}})
			sender, _ := r.party("sender", Cone, clean)
			receiver, _ := r.party("receiver", Cone, clean)
			r.party("guest", Cone, LinkSpec{Spec: clean.Spec, BlocksUDP: someTLS})
			relay := r.server("relay")
			r.begin()
			sender.send(relay.addr(), wire.Media, 1, 100)
			back := relay.expect(1).from

			receiver.send(relay.addr(), wire.Feedback, 2, 100)
			first := relay.expect(2)
			if heldFirst := first.heard-first.sent >= hold; heldFirst != someTLS {
				t.Errorf("feedback reached the relay after %v", first.heard-first.sent)
			}
			_, _ = relay.WriteToUDPAddrPort(first.data, back)
			if p := sender.expect(2); p.heard-p.sent < hold || p.heard-p.sent >= 2*hold {
				t.Errorf("feedback took %v, want it held once for %v", p.heard-p.sent, hold)
			}

			// What reached the relay over TLS is new to the network, and media overtakes it.
			relay.send(back, wire.Feedback, 3, 100)
			relay.send(back, wire.Media, 4, 100)
			sender.expect(4)
			sender.expect(3)
		})
	}
}

func TestARelaysNewsIsWithheldOnlyWhileFeedbackIsHeld(t *testing.T) {
	stamp := wire.Stamp{Clock: 5, Count: 6, News: wire.News{Newest: 7, At: 8, Arrived: 9}}
	for from, want := range map[time.Duration]wire.Stamp{0: {Clock: 5, Count: 6}, time.Hour: stamp} {
		t.Run("held from "+from.String(), func(t *testing.T) {
			r := newRig(t, Config{Stale: []link.Stale{{From: from, To: 2 * time.Hour, Min: time.Second, Max: time.Second}}})
			party, _ := r.party("party", Cone, clean)
			relay := r.server("relay")
			r.begin()
			party.send(relay.addr(), wire.Media, 1, 100)
			first := relay.expect(1)
			stamp.Put(first.data)
			_, _ = relay.WriteToUDPAddrPort(first.data, first.from)
			if got := wire.ParseStamp(party.expect(1).data); got != want {
				t.Errorf("the stamp is %+v, want %+v", got, want)
			}
		})
	}
}

func FuzzAnyPacketCanBeClassified(f *testing.F) {
	f.Add(append([]byte{0x4f, 9: 17}, make([]byte, 30)...))
	f.Fuzz(func(_ *testing.T, data []byte) {
		if p := (&packet{data: data}); isIPv4(data) && p.source() != p.destination() && p.feedback(false) {
			p.tag()
		}
	})
}
