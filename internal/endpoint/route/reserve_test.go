package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
)

// The one relay with seats has just begun to take only failovers. The call's first Joins there are moves, and
// the last of their refusals comes once it has claimed a failover. The Join that claims it is lost.
func TestARefusedMoveDoesNotHoldUpTheFailoverThatFollows(t *testing.T) {
	for _, away := range []time.Duration{25 * ms, 40 * ms, 70 * ms} {
		t.Run(fmt.Sprint(away, " away"), func(t *testing.T) {
			w := newWorld(t, 1, 100, 100, 0)
			w.relays[2].away = core
			w.join(0, 25*ms)
			w.join(1, 25*ms)
			w.run(time.Second)
			standby := w.otherNear()
			standby.away = away
			w.run(4 * time.Second)
			for i := range time.Duration(3) {
				standby.Observe(w.now+i*time.Second, 1, 0)
			}
			claimed := map[*party]bool{}
			w.loses = func(from *party, d wire.Datagram) bool {
				_, m, _ := wire.ParseControl(d.Data)
				if join, ok := m.(wire.Join); !ok || join.Priority != wire.Failover || d.Addr != standby.addr || claimed[from] {
					return false
				}
				claimed[from] = true
				return true
			}
			w.inUse().dead = true
			w.run(3 * time.Second)
			w.expectGaps(800 * ms)
		})
	}
}
