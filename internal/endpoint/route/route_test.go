package route_test

import (
	"fmt"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// calls runs a test on several calls between a phone and a clinic, with relays a and b near and c far.
func calls(t *testing.T, prepare func(*world), test func(w *world, phone, clinic *party)) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			w := newWorld(t, seed, 100, 100, 100)
			if prepare != nil {
				prepare(w)
			}
			test(w, w.join(wire.Slot(seed%2), 25*ms), w.join(wire.Slot(1-seed%2), 5*ms))
		})
	}
}

// settled is calls, some seconds in.
func settled(t *testing.T, prepare func(*world), test func(w *world, phone, clinic *party)) {
	calls(t, prepare, func(w *world, phone, clinic *party) {
		w.run(5*time.Second + time.Duration(w.rand.IntN(2000))*ms)
		phone.gap, clinic.gap, phone.moves, phone.overhead = [4]time.Duration{}, [4]time.Duration{}, 0, 0
		test(w, phone, clinic)
	})
}

func direct(w *world)   { w.direct = true }
func noRelays(w *world) { w.direct, w.relays = true, nil }

func TestSetUpIsQuick(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*world)
		loss    float64
		within  time.Duration
	}{
		"relayed":          {nil, 0, 450 * ms},
		"relayed, lossy":   {nil, 0.3, 1500 * ms},
		"no relays":        {noRelays, 0, 750 * ms},
		"no relays, lossy": {noRelays, 0.3, 1800 * ms},
		"near relays dead": {func(w *world) { w.run(ms); w.relays[0].dead, w.relays[1].dead = true, true }, 0, 1800 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			calls(t, c.prepare, func(w *world, phone, _ *party) {
				phone.networks[0].loss = c.loss
				w.run(c.within)
				w.expectGaps(c.within)
			})
		})
	}
}

func TestACalmCallHoldsOneSeatAndCostsLittle(t *testing.T) {
	settled(t, nil, func(w *world, phone, _ *party) {
		w.run(30 * time.Second)
		w.expectGaps(20 * ms)
		w.expectSeats(1)
		// 2% of a call at the floor is 5 kbit/s.
		if kbps := phone.overhead * 8 / 30 / 1000; kbps >= 5 || phone.moves > 0 {
			w.t.Errorf("%d kbit/s of overhead and %d moves", kbps, phone.moves)
		}
	})
}

func TestMediaResumesWhenItsRelayFails(t *testing.T) {
	for name, c := range map[string]struct {
		fault  func(w *world, phone *party)
		within time.Duration
	}{
		"crash":        {func(w *world, _ *party) { w.inUse().dead = true }, 160 * ms},
		"one way":      {func(w *world, _ *party) { w.inUse().mute = true }, 160 * ms},
		"for one":      {func(w *world, p *party) { w.inUse().shuns = p }, 160 * ms},
		"whole region": {func(w *world, _ *party) { w.relays[0].dead, w.relays[1].dead = true, true }, 450 * ms},
		"standby dead": {func(w *world, _ *party) { w.otherNear().dead = true; w.run(9 * time.Second); w.inUse().dead = true }, 260 * ms},
		"receive only": {func(w *world, _ *party) { w.parties[1].silent = true; w.run(3 * time.Second); w.inUse().dead = true }, 200 * ms},
		"lossy link":   {func(w *world, p *party) { p.networks[0].loss = 0.3; w.run(5 * time.Second); w.inUse().dead = true }, 1000 * ms},
	} {
		for _, lateBy := range []time.Duration{0, 2 * time.Second} {
			t.Run(fmt.Sprint(name, ", feedback ", lateBy), func(t *testing.T) {
				settled(t, nil, func(w *world, phone, _ *party) {
					w.noRegistrar, w.lateBy = true, lateBy
					w.run(3 * time.Second)
					c.fault(w, phone)
					w.run(8 * time.Second)
					w.expectGaps(c.within)
					if name != "lossy link" {
						w.expectSeats(1)
					}
				})
			})
		}
	}
}

func TestAFullStandbyIsPassedOver(t *testing.T) {
	w := newWorld(t, 1, 100, 0, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.run(3 * time.Second)
	w.inUse().dead = true
	w.run(3 * time.Second)
	w.expectGaps(300 * ms)
}

func TestDrainMovesACallWithNoGap(t *testing.T) {
	settled(t, nil, func(w *world, phone, _ *party) {
		old := w.inUse()
		old.Drain(true)
		w.run(5 * time.Second)
		w.expectGaps(20 * ms)
		w.expectSeats(1)
		if old.Load().Calls != 0 || phone.moves != 1 {
			w.t.Errorf("%d calls left behind after %d moves", old.Load().Calls, phone.moves)
		}
	})
}

func TestACallLeavesASlowRelayButNotForASlowAccessLink(t *testing.T) {
	for _, lateBy := range []time.Duration{0, 1500 * ms} {
		settled(t, nil, func(w *world, phone, _ *party) {
			w.lateBy = lateBy
			first := w.inUse()
			for range 30 {
				phone.networks[0].delay += 4 * ms
				w.run(300 * ms)
			}
			if phone.moves != 0 {
				w.t.Errorf("%d moves for a queue that all relays share", phone.moves)
			}
			for range 10 {
				first.away += 4 * ms
				w.run(20 * ms)
			}
			if w.run(12 * time.Second); w.inUse() == first {
				w.t.Error("stayed at a relay that was 80 ms slower")
			}
		})
	}
}

func TestACallComesHomeWhenItsRegionReturns(t *testing.T) {
	settled(t, nil, func(w *world, phone, _ *party) {
		w.relays[0].dead, w.relays[1].dead = true, true
		w.run(10 * time.Second)
		w.relays[0].dead, w.relays[1].dead = false, false
		w.expectGaps(450 * ms)
		w.run(2 * time.Minute)
		w.expectGaps(20 * ms)
		if w.inUse().id == "c" || phone.moves != 2 {
			w.t.Errorf("at %s after %d moves", w.inUse().id, phone.moves)
		}
	})
}

func TestAnOutageMovesNothingAndTheCallResumesByItself(t *testing.T) {
	for name, prepare := range map[string]func(*world){"relayed": nil, "no relays": noRelays} {
		for _, outage := range []time.Duration{300 * ms, 3 * time.Second, 30 * time.Second} {
			t.Run(fmt.Sprint(name, " ", outage), func(t *testing.T) {
				settled(t, prepare, func(w *world, phone, clinic *party) {
					used := phone.using[clinic.slot]
					phone.networks[0].dead, w.noRegistrar = true, true
					w.run(outage)
					if c := phone.Candidates(clinic.slot); len(c) == 0 || c[0].Path != used || c[0].State != route.Doubted {
						w.t.Errorf("in the outage, the paths are %+v", c)
					}
					phone.networks[0].dead = false
					w.run(6 * time.Second)
					w.expectGaps(outage + 600*ms)
					w.expectSeats(min(len(w.relays), 1))
					if phone.using[clinic.slot] != used {
						w.t.Errorf("moved from %v to %v", used, phone.using[clinic.slot])
					}
				})
			})
		}
	}
}

func TestADirectCallHoldsNoSeatUntilItNeedsOne(t *testing.T) {
	settled(t, direct, func(w *world, _, _ *party) {
		w.expectSeats(0)
		w.direct = false
		w.run(3 * time.Second)
		w.expectGaps(200 * ms)
		w.expectSeats(1)
		w.direct = true
		w.run(4 * time.Second)
		w.expectSeats(0)
	})
}

func TestACallSurvivesANewAddress(t *testing.T) {
	// A relay may not send to an unproven address. The least possible gap is a round trip to get
	// a cookie, another to use it, and at each end the wait for the next packet.
	const least = 2*2*(25*ms+core) + 2*20*ms
	for name, c := range map[string]struct {
		prepare func(*world)
		within  time.Duration
	}{"relayed": {nil, least}, "direct": {direct, 300 * ms}, "no relays": {noRelays, 2 * time.Second}} {
		t.Run(name, func(t *testing.T) {
			settled(t, c.prepare, func(w *world, phone, clinic *party) {
				used := phone.using[clinic.slot]
				phone.networks[0].rebind()
				w.run(6 * time.Second)
				w.expectGaps(c.within)
				if phone.using[clinic.slot] != used {
					w.t.Errorf("moved from %v to %v", used, phone.using[clinic.slot])
				}
			})
		})
	}
}

func TestCopiedPacketsFromAnotherAddressRedirectNothing(t *testing.T) {
	settled(t, noRelays, func(w *world, phone, clinic *party) {
		thief := netip.MustParseAddrPort("203.0.113.9:9")
		w.tap = func(to *party, d wire.Datagram) {
			if to == clinic && d.Addr != thief {
				d.Addr = thief
				clinic.receive(d)
			}
		}
		w.run(3 * time.Second)
		w.expectGaps(20 * ms)
		media := wire.Header{Type: wire.Media}.Append(nil)
		if d, _ := clinic.Address(w.now, clinic.using[phone.slot], media); d.Addr != phone.networks[0].public {
			w.t.Errorf("media goes to %v", d.Addr)
		}
	})
}

func TestHandoverIgnoresNetworksThatCarryNothing(t *testing.T) {
	settled(t, nil, func(w *world, phone, _ *party) {
		for i := range 5 {
			phone.plug(fmt.Sprint("dead", i), 5*ms).dead = true
		}
		phone.plug("wifi", 5*ms)
		w.run(8 * time.Second)
		w.expectGaps(20 * ms)
		phone.setNetworks(phone.networks[1:])
		w.run(3 * time.Second)
		w.expectGaps(130 * ms)
	})
}

func TestNetworksThatHaveDiedGiveUpTheirLanes(t *testing.T) {
	settled(t, nil, func(w *world, phone, _ *party) {
		phone.plug("cable", 5*ms)
		w.run(5 * time.Second)
		phone.networks[0].blockUDP, phone.networks[1].blockUDP = true, true
		w.run(12 * time.Second)
		phone.networks[0].dead, phone.networks[1].dead = true, true
		w.run(3 * time.Second)
		phone.plug("4g", 25*ms)
		w.run(2 * time.Second)
		w.expectGaps(5 * time.Second)
		w.run(2 * time.Second)
		w.expectGaps(130 * ms)
	})
}

func TestBlockedUDPFallsBackToTLSAndReturns(t *testing.T) {
	calls(t, nil, func(w *world, phone, clinic *party) {
		phone.networks[0].blockUDP = true
		w.run(5 * time.Second)
		w.expectGaps(20 * ms)
		w.inUse().dead = true
		w.run(3 * time.Second)
		w.expectGaps(160 * ms)
		overTLS := phone.using[clinic.slot]
		phone.networks[0].blockUDP = false
		w.run(6 * time.Second)
		w.expectGaps(20 * ms)
		if phone.using[clinic.slot].Near == overTLS.Near {
			w.t.Error("still on TLS")
		}
	})
}

func TestLateJoinersFindTheCallWhereverItHasGone(t *testing.T) {
	w := newWorld(t, 1, 100, 100, 100)
	w.join(2, 25*ms)
	w.join(3, 5*ms)
	w.run(3 * time.Second)
	first := w.inUse()
	first.dead = true
	w.run(5 * time.Second)
	first.dead = false
	w.run(5 * time.Second)
	w.expectGaps(160 * ms)
	w.join(0, 20*ms)
	w.join(1, 5*ms)
	w.run(600 * ms)
	w.expectGaps(100 * ms)
	w.expectSeats(1)
	w.run(3 * time.Second)
	w.inUse().dead = true
	w.run(3 * time.Second)
	w.expectGaps(180 * ms)
	for _, p := range w.parties {
		p.Leave(w.now, p)
	}
	w.run(100 * ms)
	w.expectSeats(0)
}

func TestALateJoinerFindsTheCallThoughEveryNoteIsLost(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 100, 100, 100)
		w.join(1, 25*ms)
		w.join(2, 5*ms)
		w.run(3 * time.Second)
		first := w.inUse()
		first.dead = true
		w.run(6 * time.Second)
		first.dead = false
		w.registrar = registrar.New(registrar.Config{Secret: fmt.Append(nil, seed), Fleet: fleetKey})
		w.run(time.Second)
		w.expectGaps(160 * ms)
		w.join(wire.Slot(seed%2*3), 20*ms)
		w.run(2 * time.Second)
		w.expectGaps(100 * ms)
	}
}
