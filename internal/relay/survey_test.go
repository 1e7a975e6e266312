package relay

import (
	"math"
	"testing"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// reporting has each party of ten calls send 200 packets a tick, a tenth fewer after each in which the relay asks for that, and report its loss every 2 s.
// It returns in how many ticks the relay asked, and the last loss of the last party.
func (r *rig) reporting(loss func(tick, party int, rate float64) float64) (slowed int, last float64) {
	return r.callsReporting(10, loss)
}

func (r *rig) callsReporting(calls int, loss func(tick, party int, rate float64) float64) (slowed int, last float64) {
	var parties []*caller
	for n := range 2 * calls {
		parties = append(parties, r.seated(uint32(n/2), wire.Slot(n%2)))
	}
	for tick := range 30 {
		rate := 200 * math.Pow(0.9, float64(slowed))
		for n, c := range parties {
			for range int(rate) {
				r.deliver(c.peer, c.sealed(wire.Media, 100, parties[n^1].lane.Mask()))
			}
			if last = max(loss(tick, n, rate), 0); (tick+n)%4 == 0 {
				c.ask(wire.Probe{Loss: wire.Loss{Known: true, Percent: uint8(100 * last)}})
			}
		}
		if r.Tick(r.now, r.send); r.Load().Health < 1 {
			slowed++
		}
	}
	return slowed, last
}

func TestARelayWhoseOutputIsPolicedSlowsItsCallsAndAdmitsOnlyFailover(t *testing.T) {
	r := newRig(t, Config{Capacity: 100})
	if slowed, last := r.reporting(func(_, _ int, rate float64) float64 { return 1 - 100/rate }); slowed == 0 || last > 0 {
		t.Fatalf("it slowed its calls for %d ticks, and they still lose %.2f", slowed, last)
	}
	for p := range wire.NoRoom {
		if got := admitted(r.caller(50, 0).join(p)); got != (p == wire.Failover) {
			t.Errorf("priority %d: admitted is %v", p, got)
		}
	}
	r.wait(2 * wire.SeatTimeout)
	r.seated(51, 0) // once calls have left, there is room again
}

func TestLossThatFewReportOrThatIsBriefSlowsNoRelay(t *testing.T) {
	for name, loss := range map[string]func(tick, party int, rate float64) float64{
		"13 of 20 lie": func(_, party int, _ float64) float64 { return 0.5 * float64(min(party/7, 1)) },
		"a second":     func(tick, _ int, _ float64) float64 { return 0.5 * float64(tick%10/8) },
	} {
		r := newRig(t, Config{Capacity: 100})
		if slowed, _ := r.reporting(loss); slowed > 0 {
			t.Errorf("%s: it slowed its calls for %d ticks", name, slowed)
		}
		r.seated(50, 0)
	}
}

func TestDownlinksThatLoseAsMuchAtAnyRateCloseNoRelay(t *testing.T) {
	r := newRig(t, Config{Capacity: 100})
	if slowed, _ := r.reporting(func(int, int, float64) float64 { return 0.12 }); slowed > 6 {
		t.Errorf("it slowed its calls for %d ticks", slowed)
	}
	r.seated(50, 0)
}

func TestAJoinOfAnotherProtocolIsRefusedAsOutdated(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	c := r.caller(1, 0)
	for _, protocol := range []uint8{wire.Protocol - 1, wire.Protocol + 1} {
		if m, _ := c.ask(wire.Join{Protocol: protocol, Cookie: c.ping().Cookie}).(wire.Refuse); m.Why != wire.Outdated || r.Load().Calls > 0 {
			t.Errorf("protocol %d got %+v", protocol, m)
		}
	}
	c.mustJoin()
}

func TestARelayWithThreeCallsNoticesThatItsOutputIsPoliced(t *testing.T) {
	need.Fix(t, "R4c")
	if slowed, last := newRig(t, Config{Capacity: 100}).callsReporting(3, func(_, _ int, rate float64) float64 { return 1 - 100/rate }); slowed == 0 {
		t.Errorf("its health is 1 while its calls lose %.2f", last)
	}
}
