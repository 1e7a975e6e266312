package envelope

import (
	"net/netip"
	"slices"
	"testing"
)

func TestAnUnansweredGreetingGoesToEachAddressThatSentACheck(t *testing.T) {
	four, six := netip.MustParseAddrPort("192.0.2.1:1"), netip.MustParseAddrPort("[2001:db8::1]:1")
	var greeted []netip.AddrPort
	s := newSession(0, "name", four, func(to netip.AddrPort, _ []byte) { greeted = append(greeted, to) })
	s.hearCheck(four, 100)
	s.hearCheck(six, 100)
	s.WriteTo([]byte("hello"), nil)
	s.WriteTo([]byte("hello"), nil)
	s.hearHandshake(six, []byte("answer"))
	s.WriteTo([]byte("finished"), nil)
	if !slices.Equal(greeted, []netip.AddrPort{four, six, six}) {
		t.Error(greeted)
	}
}
