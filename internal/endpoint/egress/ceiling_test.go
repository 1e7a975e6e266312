package egress

import (
	"net/netip"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestACeilingHoldsOnlyThePathsThroughItsRelay(t *testing.T) {
	by := func(relay string) *flight.Path {
		return &flight.Path{Candidate: route.Candidate{Path: route.Path{Relay: relay}}}
	}
	squeezed, elsewhere := netip.MustParseAddrPort("192.0.2.1:7500"), netip.MustParseAddrPort("192.0.2.2:7500")
	var c Ceilings
	c.Follow([]route.Ceiling{{Relay: "a", Addr: squeezed, Kbps: 800}})
	if c.On(by("a")).Rate != 100_000 || c.On(by("b")).Rate != 0 || c.On(by("")).Rate != 0 {
		t.Error("the ceiling is not on just the path through its relay")
	}
	if c.spend(1, wire.Datagram{Addr: elsewhere, Data: make([]byte, 20_000)}); c.On(by("a")).Ahead(1, 0) > 0 {
		t.Error("what went elsewhere was charged to it")
	}
	c.spend(1, wire.Datagram{Addr: squeezed, Data: make([]byte, 20_000)})
	if c.Follow([]route.Ceiling{{Relay: "a", Addr: squeezed, Kbps: 900}}); c.On(by("a")).Ahead(1, 0) < 0.1 {
		t.Error("what went to the relay was not charged, or was forgotten as the ceiling rose")
	}
	if c.Follow(nil); c.Any() {
		t.Error("it was not lifted")
	}
}
