package egress

import (
	"math"
	"testing"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/flight"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/leg"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

type silence struct{}

func (silence) Due(forecast.Seconds) (flight.Set, forecast.Seconds) { return 0, math.Inf(1) }
func (silence) Largest() int                                        { return 0 }
func (silence) Board(_ forecast.Seconds, b []byte, _ int, _ flight.Set, aboard []*flight.Cargo) ([]byte, []*flight.Cargo) {
	return b, aboard
}

// A copy goes only when its original does, so MostRate bounds it without being charged for it.
func TestACopyDoesNotHoldUpItsOriginal(t *testing.T) {
	spent := func(relays ...string) forecast.Seconds {
		const receiver = 1
		s := Scheduler{
			Log: &flight.Log{Maker: leg.Maker{}}, Audio: silence{}, Start: func(b []byte) []byte { return b },
			Seal: func(route.Path, wire.Mask, []byte) (wire.Datagram, uint32, bool) { return wire.Datagram{}, 0, true },
		}
		var candidates []route.Candidate
		for _, relay := range relays {
			candidates = append(candidates, route.Candidate{Path: route.Path{Far: route.Leg{Lane: wire.NewLane(receiver, 0)}, Relay: relay}})
		}
		s.Routes[receiver], _ = s.Log.Paths(receiver, candidates)
		s.Offer(0, Item{Class: Video, To: flight.Only(receiver), Tail: body.Media{Data: make([]byte, 1000)}})
		sent := 0
		if s.Poll(0, func(wire.Datagram) { sent++ }); sent != len(relays) {
			t.Fatalf("%d packets went by %d relays", sent, len(relays))
		}
		return s.spent[receiver]
	}
	if alone, copied := spent("a"), spent("a", "b"); alone == 0 || copied != alone {
		t.Errorf("a packet takes %v s of the greatest rate, and with a copy %v", alone, copied)
	}
}
