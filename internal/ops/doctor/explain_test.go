package doctor

import (
	"net/netip"
	"strings"
	"testing"
)

func TestFindingsAreExplainedInPlainWords(t *testing.T) {
	addr := netip.MustParseAddrPort
	for want, c := range map[string]struct {
		harm    func(f *Findings, udp, tls, mirror *Way)
		canCall bool
	}{
		"little delay or loss":     {func(*Findings, *Way, *Way, *Way) {}, true},
		"keeps one public address": {func(*Findings, *Way, *Way, *Way) {}, true},
		"its own address":          {func(_ *Findings, udp, _, _ *Way) { udp.Public = addr("192.0.2.1:10") }, true},
		"has no NAT":               {func(f *Findings, udp, _, _ *Way) { f.Networks[0].Local = udp.Public }, true},
		"cannot be told":           {func(_ *Findings, _, _, mirror *Way) { mirror.Works = false }, true},
		"UDP to port 7500":         {func(_ *Findings, udp, _, _ *Way) { udp.Works = false }, true},
		"blocks TLS":               {func(_ *Findings, _, tls, _ *Way) { tls.Works = false }, true},
		"loses 25%":                {func(_ *Findings, udp, _, _ *Way) { udp.LossPct = 25 }, true},
		"satellite":                {func(_ *Findings, udp, _, _ *Way) { udp.RTTMs = 600 }, true},
		"180 ms longer":            {func(_ *Findings, udp, _, _ *Way) { udp.SlowMs = 200 }, true},
		"Only 1 of 2":              {func(f *Findings, _, _, _ *Way) { f.Coordinators[0].Error = "down" }, true},
		"but no relay":             {func(_ *Findings, udp, tls, _ *Way) { udp.Works, tls.Works = false, false }, false},
		"no majority": {func(f *Findings, _, _, _ *Way) {
			f.Coordinators = []Coordinator{{Error: "down"}, {NoPlace: "no majority"}}
		}, false},
		"No relay has a seat": {func(f *Findings, _, _, _ *Way) { f.Full = true }, false},
		"offers no relay":     {func(f *Findings, _, _, _ *Way) { f.Relays = 0 }, false},
		"no call can start":   {func(f *Findings, _, _, _ *Way) { f.Coordinators = []Coordinator{{Error: "down"}} }, false},
	} {
		ways := []Way{
			{Relay: "a", Addr: addr("203.0.113.1:7500"), Works: true, RTTMs: 20, Public: addr("192.0.2.1:9")},
			{Relay: "a", Addr: addr("203.0.113.1:7500"), Works: true, RTTMs: 20, Public: addr("192.0.2.1:77"), TLS: true},
			{Addr: addr("203.0.113.2:7400"), Works: true, Public: addr("192.0.2.1:9")},
		}
		f := Findings{Coordinators: make([]Coordinator, 2), Relays: 1, Networks: []Network{{"wifi", addr("10.0.0.2:9"), ways}}}
		c.harm(&f, &ways[0], &ways[1], &ways[2])
		if v := f.Explain(); v.CanCall != c.canCall || !strings.Contains(strings.Join(v.Advice, " "), want) {
			t.Errorf("got %+v, want %q and %v", v, want, c.canCall)
		}
	}
}
