package load

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/proving/crowd"
	"github.com/harborline/harborline/internal/proving/load/bundle"
	"github.com/harborline/harborline/internal/proving/record"
	"github.com/harborline/harborline/internal/proving/scenario"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/datapath"
)

// cardOffset is how far above its own port a relay takes bundles.
const cardOffset = 1000

func cardOf(relay netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(relay.Addr(), relay.Port()+cardOffset)
}

func relayAt(card netip.AddrPort) netip.AddrPort {
	return netip.AddrPortFrom(card.Addr(), card.Port()-cardOffset)
}

// A Card has one of a scenario's relays take bundles too, behind the scenario's distances and faults.
type Card struct {
	scenario.Relay
	card     *bundle.Card
	progress func(record.Pulse)
}

// NewCard is for the relay with this id, which listens at addr. progress is called each second while it is served.
func NewCard(s *scenario.Scenario, start time.Time, id string, addr netip.AddrPort, progress func(record.Pulse)) (c *Card, err error) {
	all := s.AllRelays()
	i := slices.IndexFunc(all, func(r scenario.Relay) bool { return r.ID == id })
	if i < 0 {
		return nil, fmt.Errorf("%s has no relay %q", s.Name, id)
	}
	c = &Card{Relay: all[i], progress: progress}
	place := bundle.Place{Start: start, Carries: float64(c.Capacity) / crowd.BusyWhenFull}
	for _, region := range s.Fleet.Regions {
		place.Delays = append(place.Delays, s.Fleet.RTT(region.Name, c.Region)/2)
	}
	for _, e := range s.Events {
		if slices.Contains(crowd.Targets(s, e), id) {
			place.Events = append(place.Events, e)
		}
	}
	c.card, err = bundle.NewCard(cardOf(addr), place)
	return c, err
}

// Beside returns the relay's own port, with the card beside it. It can be served once.
func (c *Card) Beside(own datapath.Port) datapath.Port { return cardPort{own, c} }

type cardPort struct {
	datapath.Port
	*Card
}

func (p cardPort) Send(to netip.AddrPort, packet []byte) error {
	if p.card.Send(to, packet) {
		return nil
	}
	return p.Port.Send(to, packet)
}

func (p cardPort) Serve(plane *datapath.Plane) {
	var running sync.WaitGroup
	defer running.Wait()
	ctx, stop := context.WithCancel(context.Background())
	defer stop()
	var send func(netip.AddrPort, []byte)
	out := func(to relay.Peer, packet []byte) { send(to.Addr, packet) }
	running.Go(func() {
		p.card.Run(ctx, func(now time.Time, from netip.AddrPort, packet []byte, by func(netip.AddrPort, []byte)) {
			send = by
			plane.Relay.Receive(plane.Clock(now), relay.Peer{Addr: from}, packet, out)
		})
	})
	running.Go(func() { takePulse(ctx, ownCPU, p.pulse, p.progress) })
	p.Port.Serve(plane)
}

func (c *Card) pulse() record.Pulse {
	k := c.card
	return record.Pulse{
		Role: record.Relay, ToRelays: k.In.Swap(0), FromRelays: k.Out.Swap(0), Bundles: k.Came.Swap(0), LostBundles: k.Lost.Swap(0),
		BehindMs: k.Lag.Take(), MediaPct: k.Busy.Take(), Swamped: k.Swamped.Swap(0),
	}
}
