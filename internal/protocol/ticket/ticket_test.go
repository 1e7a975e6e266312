package ticket

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

var (
	fleet  = NewFleetKey([]byte("fleet"))
	issued = Ticket{Call: "c1", Seat: 77, Slot: 1, Expiry: time.Hour}
)

func join(t testing.TB, by FleetKey, relay string, lane wire.Lane, edit func(ticket []byte)) []byte {
	ticket, secret := by.Issue(issued)
	edit(ticket)
	b, err := NewBearer(ticket, secret, relay, 5)
	if err != nil {
		t.Fatal(err)
	}
	return b.Request(nil, wire.Header{From: lane}, wire.Join{})
}

func check(g *Verifier, packet []byte) (Ticket, bool) {
	h, m, _ := wire.ParseControl(packet)
	j, ok := m.(wire.Join)
	if !ok {
		return Ticket{}, false
	}
	got, _, err := g.Join(packet, h, j)
	return got, err == nil
}

func TestATicketIsGoodOnlyAsIssued(t *testing.T) {
	verifier, asIs, own := NewVerifier(NewFleetKey([]byte("older")).For("a"), fleet.For("a")), func([]byte) {}, wire.NewLane(1, 0)
	if got, ok := check(verifier, join(t, fleet, "a", own, asIs)); !ok || got != issued {
		t.Fatalf("got %+v, %v", got, ok)
	}
	for name, packet := range map[string][]byte{
		"another fleet's":          join(t, NewFleetKey([]byte("other")), "a", own, asIs),
		"shown to another relay":   join(t, fleet, "b", own, asIs),
		"for another party's lane": join(t, fleet, "a", wire.NewLane(2, 0), asIs),
		"extended":                 join(t, fleet, "a", own, func(b []byte) { b[1]++ }),
		"renamed":                  join(t, fleet, "a", own, func(b []byte) { b[len(b)-1]++ }),
		"handed on":                join(t, fleet, "a", own, func(b []byte) { b[fixedSize]++ }),
	} {
		if _, ok := check(verifier, packet); ok {
			t.Errorf("accepted a ticket that was %s", name)
		}
	}
}

func TestATicketIsUselessWithoutItsSecret(t *testing.T) {
	ticket, _ := fleet.Issue(issued)
	thief, _ := NewBearer(ticket, make([]byte, secretSize), "a", 5)
	h, verifier := wire.Header{From: wire.NewLane(1, 0)}, NewVerifier(fleet.For("a"))
	if _, ok := check(verifier, thief.Request(nil, h, wire.Join{})); ok {
		t.Error("joined")
	}
	ping := thief.Request(nil, h, wire.Ping{})
	h, m, _ := wire.ParseControl(ping)
	if _, ok := verifier.Pass(ping, h, m.(wire.Ping).Pass); ok {
		t.Error("pinged")
	}
}

// A party believes a time that two relays give it.
func TestNoTwoRunsTakeEachOthersRepliesFromTwoRelays(t *testing.T) { replayFrom(t, "a", "b") }

// One of the two may lie.
func TestNoTwoRunsTakeEachOthersRepliesFromOneRelay(t *testing.T) {
	replayFrom(t, "b")
}

func replayFrom(t *testing.T, relays ...string) {
	ticket, secret := fleet.Issue(issued)
	pongs := map[string][]byte{}
	for _, relay := range relays {
		first, _ := NewBearer(ticket, secret, relay, 0)
		h, _ := wire.ParseHeader(first.Request(nil, wire.Header{}, wire.Ping{}))
		pongs[relay] = wire.AppendControl(nil, h, wire.Pong{})
		first.passKey.Sign(pongs[relay])
	}
	for n := range uint64(1 << 18) {
		run := n * 0x9e3779b97f4a7c15
		refuses := func(relay string) bool {
			b, _ := NewBearer(ticket, secret, relay, run)
			_, _, err := b.Reply(pongs[relay])
			return err != nil
		}
		if slices.ContainsFunc(relays, refuses) == (run == 0) {
			t.Fatalf("run %#x is wrong about the replies to run 0", run)
		}
	}
}

// stolen is the best fleet key that can be made of some relays' keys.
func stolen(relays ...string) FleetKey {
	thief := FleetKey{id: fleet.id, parts: new([allParts]wire.Key)}
	for _, id := range relays {
		for i, part := range partsOf(id) {
			thief.parts[part] = fleet.For(id).Parts[i]
		}
	}
	return thief
}

func TestStolenRelaysMakeNoTicketForAnyOther(t *testing.T) {
	thief, own, asIs := stolen("a", "b"), wire.NewLane(1, 0), func([]byte) {}
	if _, ok := check(NewVerifier(fleet.For("a")), join(t, thief, "a", own, asIs)); !ok {
		t.Fatal("the test shows nothing: the thief cannot even fool the relay that it stole")
	}
	for i := range 1000 {
		other := fmt.Sprint("relay-", i)
		if _, ok := check(NewVerifier(fleet.For(other)), join(t, thief, other, own, asIs)); ok {
			t.Errorf("%s took a forged ticket", other)
		}
	}
}

func BenchmarkIssue(b *testing.B) {
	for b.Loop() {
		fleet.Issue(issued)
	}
}

func BenchmarkJoin(b *testing.B) {
	verifier, packet := NewVerifier(fleet.For("a")), join(b, fleet, "a", wire.NewLane(1, 0), func([]byte) {})
	for b.Loop() {
		check(verifier, packet)
	}
}

func TestACookieProvesOneAddressForAMinuteAcrossARestart(t *testing.T) {
	here, there := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("192.0.2.1:2")
	c, g := NewVerifier(fleet.For("a")).Cookie(time.Hour, here, false), NewVerifier(fleet.For("a"))
	if !g.Proves(time.Hour+wire.CookieLife, c, here, false) {
		t.Error("a good cookie was refused")
	}
	if g.Proves(time.Hour, c, there, false) || g.Proves(time.Hour, c, here, true) ||
		g.Proves(time.Hour+wire.CookieLife+1, c, here, false) || NewVerifier(fleet.For("b")).Proves(time.Hour, c, here, false) {
		t.Error("a cookie was accepted for another address, transport, time or relay")
	}
}

func FuzzJoin(f *testing.F) {
	f.Add(join(f, fleet, "a", wire.NewLane(1, 0), func([]byte) {}))
	verifier := NewVerifier(fleet.For("a"))
	f.Fuzz(func(t *testing.T, packet []byte) {
		if got, ok := check(verifier, packet); ok && got != issued {
			t.Errorf("accepted %+v, which was never issued", got)
		}
	})
}
