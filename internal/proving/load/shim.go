package load

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/load/bundle"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
)

// NewShim puts the scenario's distances and faults in front of the relays that have these ports, by their ids.
func NewShim(s *scenario.Scenario, start time.Time, listen netip.AddrPort, ports map[string]int) (*bundle.Shim, error) {
	all := s.AllRelays()
	var relays []bundle.Relay
	for id, port := range ports {
		i := slices.IndexFunc(all, func(r scenario.Relay) bool { return r.ID == id })
		if i < 0 || port != int(uint16(port)) {
			return nil, fmt.Errorf("%s=%d is not one of the scenario's relays and a port", id, port)
		}
		r := bundle.Relay{Port: uint16(port)}
		for _, region := range s.Fleet.Regions {
			r.Delays = append(r.Delays, s.Fleet.RTT(region.Name, all[i].Region)/2)
		}
		for _, e := range s.Events {
			if slices.Contains(crowd.Targets(s, e), id) {
				r.Events = append(r.Events, e)
			}
		}
		relays = append(relays, r)
	}
	return bundle.NewShim(listen, start, relays)
}

// RunShim serves until ctx ends, and calls progress each second.
func RunShim(ctx context.Context, s *bundle.Shim, progress func(record.Pulse)) {
	go takePulse(ctx, func() record.Pulse {
		return record.Pulse{
			Shim: true, ToRelays: s.In.Swap(0), FromRelays: s.Out.Swap(0),
			Bundles: s.Came.Swap(0), LostBundles: s.Lost.Swap(0), BehindMs: s.Lag.Take().Milliseconds(),
		}
	}, progress)
	s.Run(ctx)
}
