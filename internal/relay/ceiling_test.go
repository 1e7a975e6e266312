package relay

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func squeezable(t *testing.T) *rig {
	return newRig(t, Config{Capacity: 100, Reserve: 5, Squeezed: 150, Features: feature.Ceilings})
}

// offer joins with some features, and returns the ceiling if that was admitted.
func (c *caller) offer(f feature.Set, p wire.Priority) (kbps uint16, ok bool) {
	m, ok := c.ask(wire.Join{Priority: p, Cookie: c.ping().Cookie, Features: f}).(wire.Admit)
	return m.CeilingKbps, ok
}

// crowdIn seats the first parties of calls, each of which stands for a typical call, until one is refused.
func (r *rig) crowdIn(f feature.Set, p wire.Priority) (seated []*caller) {
	for {
		c := r.caller(r.addrs, 0)
		if _, ok := c.offer(f, p); !ok {
			return seated
		}
		seated = append(seated, c)
	}
}

func keepAlive(callers []*caller) func() {
	return func() {
		for _, c := range callers {
			c.ping()
		}
	}
}

func TestARelayGivesWayBeforeItRefusesAndKeepsAReserveForFailovers(t *testing.T) {
	r := squeezable(t)
	if load := r.Load(); load.Capacity != 100 || load.Squeezed != 150 || *r.events[0].Capacity != 150 {
		t.Fatalf("it declares %+v, and records %d", load, *r.events[0].Capacity)
	}
	var seated []*caller
	for p, want := range [...]int{wire.NewCall: 119, wire.Move: 120, wire.Failover: 150} {
		if seated = append(seated, r.crowdIn(feature.Ceilings, wire.Priority(p))...); len(seated) != want {
			t.Errorf("at priority %d it fills to %d, want %d", p, len(seated), want)
		}
	}
	if kbps := seated[149].ping().CeilingKbps; kbps != leastKbps {
		t.Errorf("the last to come may send %d before the others have heard", kbps)
	}
	r.wait(hearTicks*tickEvery+tickEvery, keepAlive(seated))
	kbps := float64(seated[0].ping().CeilingKbps)
	seat := r.config.seat()
	if use, _ := r.budget.share(Cost{}.plus(150, seat.at(sharpnessUnder(int(kbps))))); use > 1 || use < 0.95 || kbps < sharpKbps {
		t.Errorf("under a ceiling of %v the calls would take %.2f of what 100 do at full rate", kbps, use)
	}
	// That share is by the relay's own books. Real calls were counted to take the whole budget under about sharpKbps.
	if kbps > sharpKbps+2*stepKbps {
		t.Errorf("the ceiling is %v, under which real calls would not fit", kbps)
	}
	if probed := seated[0].ask(wire.Probe{}).(wire.ProbeReply); float64(probed.CeilingKbps) != kbps || r.Strain().CeilingKbps != int(kbps) {
		t.Errorf("a Probe is told %d and the operator %d, where a Ping is told %v", probed.CeilingKbps, r.Strain().CeilingKbps, kbps)
	}

	for _, c := range seated[100:] {
		c.ask(wire.Leave{})
	}
	if r.wait(time.Second, keepAlive(seated[:100])); seated[0].ping().CeilingKbps == 0 {
		t.Error("the ceiling was lifted at once")
	}
	if r.wait(20*time.Second, keepAlive(seated[:100])); seated[0].ping().CeilingKbps != 0 {
		t.Errorf("with 100 calls the ceiling is still %d", seated[0].ping().CeilingKbps)
	}
}

func TestAPartyThatOffersNothingIsChargedInFullAndNeverSqueezed(t *testing.T) {
	if old := squeezable(t).crowdIn(0, wire.Failover); len(old) != 100 {
		t.Errorf("it took %d calls of old parties, want 100", len(old))
	}
	r := squeezable(t)
	var old []*caller
	for seat := range uint32(80) {
		old = append(old, r.seated(1000+seat, 0))
	}
	obeying := r.crowdIn(feature.Ceilings, wire.Failover)
	if kbps := obeying[0].ping().CeilingKbps; len(obeying) != 56 || kbps != leastKbps {
		t.Errorf("the last fifth of the budget went to %d calls, under a ceiling of %d", len(obeying), kbps)
	}
	if kbps, _ := old[0].offer(0, wire.Failover); kbps != 0 || old[0].ping().CeilingKbps != 0 {
		t.Error("an old party is told of a ceiling")
	}
}

func TestWithoutTheFeatureNothingIsSqueezed(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, Squeezed: 150})
	if n := len(r.crowdIn(feature.Ceilings, wire.Failover)); n != 100 || r.Load().Squeezed != 0 {
		t.Errorf("it took %d calls, and declares %+v", n, r.Load())
	}
}

func TestADeclaredCapacityStaysTheLimitWhenDearCallsAreSqueezed(t *testing.T) {
	r := newRig(t, Config{Capacity: 60, Squeezed: 60, Features: feature.Ceilings, Prices: prices, Budget: Cost{Cores: 50 * prices.Typical(ByKernel).Cores}})
	seated := r.crowdIn(feature.Ceilings, wire.Failover)
	if len(seated) != 60 || seated[0].ping().CeilingKbps == 0 || r.Strain().Refused[table.NoSeats] != 1 {
		t.Errorf("it took %d calls, and says %+v", len(seated), r.Strain())
	}
}

func TestACeilingIsEnforcedOnPicturesOnceItCanHaveBeenHeard(t *testing.T) {
	r := squeezable(t)
	sender, receiver, old := r.caller(1000, 0), r.caller(1000, 1), r.caller(1000, 2)
	sender.offer(feature.Ceilings, wire.NewCall)
	receiver.offer(feature.Ceilings, wire.NewCall)
	old.mustJoin()
	all := append(r.crowdIn(feature.Ceilings, wire.Failover), sender, receiver, old)
	// passes sends 4 Mbit/s of pictures for two seconds, with sound, and returns what arrives of each.
	passes := func(from *caller) (kbps float64, sounds int) {
		receiver.take()
		for n := range 1000 {
			r.now += 2*time.Millisecond - wire.ClockStep
			r.deliver(from.peer, from.sealed(wire.Media, 1000-wire.IPOverhead, receiver.lane.Mask()))
			if kbps += 4 * float64(len(receiver.take())); n%10 == 0 {
				sound := from.sealed(wire.Media, 100, receiver.lane.Mask())
				wire.MarkSound(sound)
				from.bearer.Sign(sound)
				r.Receive(r.now, from.peer, sound, r.send)
				sounds += len(receiver.take())
			}
		}
		keepAlive(all)()
		return kbps, sounds
	}
	if kbps, _ := passes(sender); kbps != 4000 {
		t.Errorf("%v kbit/s passed before the party could know", kbps)
	}
	r.wait(graceTicks*tickEvery, keepAlive(all))
	ceiling := float64(sender.ping().CeilingKbps)
	if kbps, sounds := passes(sender); kbps < ceiling || kbps > 1.25*leeway*ceiling || sounds != 100 {
		t.Errorf("under a ceiling of %v, %v kbit/s of pictures passed, and %d of 100 packets of sound", ceiling, kbps, sounds)
	}
	if kbps, _ := passes(old); kbps != 4000 {
		t.Errorf("%v kbit/s of an old party's passed", kbps)
	}
}

func TestCallsOnWideLinksStaySharpAtHalfAsManyAgainAndNeverPassTheOverdraft(t *testing.T) {
	r := squeezable(t)
	seated := r.crowdIn(feature.Ceilings, wire.Failover)
	// Every stream has all the picture that it may: 1.08 times that on the wire, and 80 kbit/s of sound and reports.
	kbps, bits := 0.0, 0.0
	r.wait(30*time.Second, func() {
		keepAlive(seated)()
		kbps = float64(seated[0].ping().CeilingKbps)
		bits = 1000 * (1.08*min(max(kbps, leastKbps)/2, 2500) + 80) * typicalStreams * float64(len(seated))
		r.Carry(Traffic{Bits: bits})
	})
	if use := bits / (100 * TypicalCall.Bits); kbps < sharpKbps || use > 1+overdraft {
		t.Errorf("under a ceiling of %v they take %.2f of the budget", kbps, use)
	}
	// These use all of theirs.
	r.wait(30*time.Second, func() {
		keepAlive(seated)()
		kbps = float64(seated[0].ping().CeilingKbps)
		bits = 1000 * kbps * typicalStreams * float64(len(seated))
		r.Carry(Traffic{Bits: bits})
	})
	if use := bits / (100 * TypicalCall.Bits); use > 1+2*overdraft || use < 0.8 {
		t.Errorf("greedy calls under a ceiling of %v take %.2f of the budget", kbps, use)
	}
}

func TestCallsThatComeOneByOneAreToldWhatTheOthersAre(t *testing.T) {
	r := squeezable(t)
	var seated []*caller
	for len(seated) < 150 {
		c := r.caller(r.addrs, 0)
		if kbps, ok := c.offer(feature.Ceilings, wire.Failover); !ok || int(kbps) != r.Strain().CeilingKbps {
			t.Fatalf("call %d is told %d, and the others %d", len(seated), kbps, r.Strain().CeilingKbps)
		}
		seated = append(seated, c)
		r.wait(tickEvery, keepAlive(seated))
	}
}
