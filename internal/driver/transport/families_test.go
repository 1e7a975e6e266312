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

func TestASocketWhoseReadsFailForEverIsBroken(t *testing.T) {
	s, _ := open(t, nil)
	s.own.SetReadDeadline(time.Now())
	for limit := time.Now().Add(time.Minute); !s.Broken(); time.Sleep(time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("it is still taken for sound")
		}
	}
}
