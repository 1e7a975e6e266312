package envelope

import (
	"net/netip"
	"testing"
	"time"

	"github.com/pion/stun/v4"
)

func TestABrowserIsToldItsAddressButNotWithoutEnd(t *testing.T) {
	answers := map[netip.AddrPort]int{}
	d := NewSessions(Config{Write: func(to netip.AddrPort, datagram []byte) {
		var seen stun.XORMappedAddress
		if m := (&stun.Message{Raw: datagram}); m.Decode() != nil || seen.GetFrom(m) != nil || seen.String() != to.String() {
			t.Errorf("%v was told that it is at %v", to, seen)
		}
		answers[to]++
	}})
	ask := func(from netip.AddrPort) {
		d.Open(time.Hour, from, stun.MustBuild(stun.TransactionID, stun.BindingRequest).Raw, nil)
	}
	for range 1000 {
		ask(address(0))
	}
	for i := range 5000 {
		ask(address(1 + i))
	}
	if answers[address(0)] != reflectAtOnce || len(answers) != 1+anyReflectAtOnce-reflectAtOnce {
		t.Errorf("one address got %d answers, and %d addresses got some", answers[address(0)], len(answers))
	}
	if n := d.Sweep(time.Hour); n > 0 {
		t.Errorf("%d sessions were opened", n)
	}
}
