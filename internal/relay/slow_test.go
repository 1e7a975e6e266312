package relay

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestAMachineThatLosesTimeIsALastResortForAWhileButRefusesNobody(t *testing.T) {
	r := newRig(t, Config{Capacity: 10})
	r.wait(time.Minute, func() { r.Lose(0.1) })
	if r.Lose(10); r.Load().Health < 0.8 {
		t.Errorf("a usual host and one stall take health to %v", r.Load().Health)
	}
	r.wait(5*time.Second, func() { r.Lose(0.7) })
	if r.wait(5 * time.Second); r.Load().Health >= table.PoorHealth {
		t.Errorf("five seconds after it lost most of its time, health is %v", r.Load().Health)
	}
	if !admitted(r.caller(1, 0).join(wire.NewCall)) {
		t.Error("it refuses a call that has nowhere else to go")
	}
	if r.wait(time.Minute); r.Load().Health != 1 {
		t.Errorf("a minute later, health is %v", r.Load().Health)
	}
}

func TestARelayBelievesThatItLagsOnlyIfAllCoordinatorsSaySo(t *testing.T) {
	r := newRig(t, Config{Capacity: 10})
	say := func(lagging bool) func() {
		return func() { r.Learn(r.now, []table.Entry{{ID: "a", Lagging: lagging}}) }
	}
	if r.wait(5*time.Second, say(false), say(true)); r.Load().Health != 1 {
		t.Errorf("on one coordinator's word, health is %v", r.Load().Health)
	}
	if r.wait(2*time.Second, say(true), say(true)); r.Load().Health != slowHealth {
		t.Errorf("on the word of both, health is %v", r.Load().Health)
	}
}
