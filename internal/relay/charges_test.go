package relay

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestWhatACallSentIsNotHeldAgainstTheRelayOnceItHasLeft(t *testing.T) {
	r := newRig(t, Config{Capacity: 10, Budget: Cost{Traffic: Traffic{Bits: 4 * TypicalCall.Bits}}})
	group, sent := r.call(1, 4, wire.NewCall, overUDP), Traffic{Bits: 3.4 * TypicalCall.Bits}
	r.Carry(sent)
	for _, party := range group {
		party.ask(wire.Leave{})
	}
	r.Carry(sent) // for the half second at whose end they left
	r.wait(tickEvery)
	r.Carry(Traffic{})
	if load := r.Load(); load.Capacity != 4 || !admitted(r.caller(2, 0).join(wire.Failover)) {
		t.Errorf("with no call and no traffic it has %+v", load)
	}
	if r.Carry(sent); r.Load().Capacity != 1 {
		t.Errorf("the next call is heavy, and it has %+v", r.Load())
	}
}

func TestChargesFollowThePartiesHoweverTheyComeAndGo(t *testing.T) {
	r := newRig(t, Config{Capacity: 20, Reserve: 1, AddressShare: DefaultAddressShare, Prices: prices, Budget: Cost{Cores: 60 * prices.Typical(ByKernel).Cores}})
	draw, most := rand.New(rand.NewPCG(1, 2)), 0
	var all []*caller
	for n := range uint32(120) {
		c := r.caller(n/4, wire.Slot(n%4))
		other := *c
		other.lane, other.peer, other.counter = wire.NewLane(wire.Slot(n%4), 1), r.newPeer(), 1<<20
		all = append(all, c, &other)
	}
	for step := range 5000 {
		switch c := all[draw.IntN(len(all))]; draw.IntN(20) {
		case 0, 1, 2, 3, 4:
			c.deliver(c.peer, c.request(wire.Leave{}))
		case 5, 6, 7:
			c.deliver(c.peer, c.request(wire.Join{Listen: true, Cookie: c.ping().Cookie}))
		case 8:
			r.wait(time.Duration(draw.IntN(1000)) * time.Millisecond)
		default:
			c.peer.TLS = draw.IntN(8) == 0
			c.deliver(c.peer, c.request(wire.Join{Priority: wire.Priority(draw.IntN(3)), Cookie: c.ping().Cookie}))
		}
		var owed, charged float64
		for s := range r.seats.all {
			owed += prices.call(s.cast()).full.Cores
		}
		for _, held := range r.opened {
			charged += held.booked.Cores
		}
		if booked := r.budget.booked.full.Cores; math.Abs(booked-owed) > 1e-9 || math.Abs(charged-owed) > 1e-9 || r.calls > min(r.Load().Capacity, 20) {
			t.Fatalf("step %d: the seats cost %v, with %v booked and %v charged to addresses, and it has %+v", step, owed, booked, charged, r.Load())
		}
		most = max(most, r.calls)
	}
	if r.wait(time.Minute); most != 20 || r.calls != 0 || len(r.opened) != 0 || r.Strain().Used != 0 {
		t.Errorf("it held at most %d calls, and is left with %d, the accounts %v and %+v", most, r.calls, r.opened, r.Strain())
	}
}

func TestOneBurstDoesNotShutOutFailoversForLongerThanItLasts(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Budget: Cost{Traffic: Traffic{Bits: 100 * TypicalCall.Bits}}})
	for seat := range uint32(80) {
		r.seated(seat, 0)
	}
	for i, step := range []struct {
		sent        float64
		least, most int
	}{{112, 80, 80}, {80, 100, 100}, {112, 80, 80}, {90, 89, 90}, {80, 89, 90}} { // what lasts is remembered
		r.Carry(Traffic{Bits: step.sent * TypicalCall.Bits})
		r.Tick(r.now, r.send)
		if load := r.Load(); load.Capacity < step.least || load.Capacity > step.most {
			t.Errorf("step %d: it has %+v, want a capacity of %d to %d", i, load, step.least, step.most)
		}
	}
}
