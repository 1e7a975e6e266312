package transport

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// The addresses are the examples of RFC 6052, section 2.4.
func TestAPrefixOfAnyLengthIsFoundAndUsed(t *testing.T) {
	for prefix, want := range map[string]string{
		"2001:db8::/32":         "2001:db8:c000:221::",
		"2001:db8:100::/40":     "2001:db8:1c0:2:21::",
		"2001:db8:122::/48":     "2001:db8:122:c000:2:2100::",
		"2001:db8:122:300::/56": "2001:db8:122:3c0:0:221::",
		"2001:db8:122:344::/64": "2001:db8:122:344:c0:2:2100:0",
		"2001:db8:122:344::/96": "2001:db8:122:344::c000:221",
	} {
		answer := []netip.Addr{onlyIPv4Addrs[0], embed(netip.MustParsePrefix(prefix), onlyIPv4Addrs[1])}
		if got := embed(prefixIn(answer), netip.MustParseAddr("192.0.2.33")); got.String() != want {
			t.Errorf("%s gave %v, want %s", prefix, got, want)
		}
	}
	if got := prefixIn(onlyIPv4Addrs); got != wellKnown {
		t.Errorf("with no DNS64, the prefix is %v", got)
	}
}

// The state is driven by hand, since a busy machine could put any time between two answers.
func TestLossAloneChangesNoFamily(t *testing.T) {
	s, _ := open(t, nil)
	four, six := netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("[::1]:0")
	o := &doubt{counter: 7}
	r := &remote{addr: four, ways: []netip.AddrPort{four, six}, doubt: o}
	s.mu.Lock()
	s.remotes = append(s.remotes, r)
	s.mu.Unlock()
	answer := wire.AppendControl(nil, wire.Header{Counter: 7}, wire.KnockReply{})
	for range enough {
		if _, passed := s.unroute(six, answer); passed {
			t.Error("the endpoint got a cookie for a way that is not in use")
		}
	}
	time.Sleep(2 * grace)
	if _, passed := s.unroute(four, answer); passed {
		t.Error("a request that was lost looks to the endpoint like a slow one")
	}
	if s.change(r, o) || r.ways[0] != four {
		t.Errorf("the ways are %v, though IPv4 has answered", r.ways)
	}
}

// To wait for the Ping, and then for one answer by the other family, would cost a round trip and 250 ms.
func TestAPingToTheRelayInUseRacesTheFamiliesAtOnce(t *testing.T) {
	s, arrived := open(t, nil)
	four, six := netip.MustParseAddrPort("127.0.0.1:0"), netip.MustParseAddrPort("[::1]:0")
	start := time.Now()
	send := func(at time.Duration, packet []byte) {
		s.sendMapped(start.Add(at), wire.Datagram{Addr: four, Addr6: six.Addr(), Data: packet})
	}
	pong := func(n uint32) []byte { return wire.AppendControl(nil, wire.Header{Counter: n}, wire.Pong{}) }
	races := func(at time.Duration, n uint32) bool {
		send(at, wire.AppendControl(nil, wire.Header{Counter: n}, wire.Ping{}))
		return s.remotes[0].doubt.racing
	}
	if races(0, 1) {
		t.Error("a Ping to a standby began a race")
	}
	media := []byte{byte(wire.Media)}
	if send(0, media); !races(0, 2) {
		t.Fatal("a Ping to the relay in use began no race")
	}
	if _, passed := s.unroute(four, pong(2)); !passed {
		t.Error("the endpoint did not get a prompt answer")
	}
	for _, n := range []uint32{3, 4} {
		if !races(raceEvery/4, n) {
			t.Error("a false alarm held up the next race")
		}
		s.unroute(four, pong(n))
	}
	if races(raceEvery-time.Millisecond, 5) {
		t.Error("a fourth race followed too soon")
	}
	send(raceEvery, media)
	races(raceEvery, 6)
	for range enough {
		s.unroute(six, pong(6))
	}
	select {
	case d := <-arrived:
		if !d.Switched {
			t.Error("the endpoint was not told of the change")
		}
	case <-time.After(time.Minute):
		t.Error("IPv6 won, and the endpoint did not get its answer")
	}
}

func TestASocketWhoseReadsFailForEverIsBroken(t *testing.T) {
	s, _ := open(t, nil)
	s.own.SetReadDeadline(time.Now())
	for limit := time.Now().Add(time.Minute); !s.Broken(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it is still taken for sound")
		}
	}
}
