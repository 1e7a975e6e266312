package server

import (
	"net/netip"
	"testing"
)

func TestALowPortForBrowsersNeedsAPublicAddress(t *testing.T) {
	for addr, want := range map[string]bool{
		"203.0.113.7:443": true, "[2001:db8::1]:80": true, "10.0.0.7:7501": true,
		"10.0.0.7:443": false, "100.64.0.1:443": false, "[fd00::1]:443": false, "127.0.0.1:80": false, "203.0.113.7:993": false,
	} {
		if a := netip.MustParseAddrPort(addr); browsersSendTo(a.Addr(), a.Port()) != want {
			t.Errorf("%s: want %v", addr, want)
		}
	}
}
