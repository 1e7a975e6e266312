package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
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

// One party has had a seat at the standby, which is gone by the time that the other's move there is refused.
// That looks like a relay which seats the call and shuts one party out.
func TestAMoveThatIsRefusedBehindAPeerDoesNotBarTheFailover(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 100, 100, 0)
		first, second := w.join(0, 25*ms), w.join(1, 25*ms)
		w.run(5 * time.Second)
		home, standby := w.inUse(), w.otherNear()
		path := first.using[second.slot]
		path.Relay = standby.id
		wantIt := func(until func() bool) {
			for i := 0; i < 100 && !until(); i++ {
				first.Want(w.now, path)
				w.run(10 * ms)
			}
		}
		// The relay starts afresh, and poorly, while the second's Join is on its way.
		joining := false
		w.loses = func(from *party, d wire.Datagram) bool {
			_, m, _ := wire.ParseControl(d.Data)
			join, ok := m.(wire.Join)
			joining = joining || ok && !join.Listen && from == second && d.Addr == standby.addr
			return joining && from == first && d.Addr == standby.addr
		}
		wantIt(func() bool { return joining })
		standby.Relay = relay.New(w.now, relay.Config{ID: standby.id, Region: "eu", Addr: standby.addr, Capacity: 100, Keys: []ticket.RelayKey{fleetKey.For(standby.id)}})
		for i := range time.Duration(4) {
			standby.Observe(w.now+i*time.Second, 1, 0)
		}
		if wantIt(func() bool { return second.refusals > 0 }); second.refusals == 0 {
			t.Fatal("the move was not refused")
		}
		w.run(500 * ms)
		w.loses = nil
		home.dead = true
		w.run(3 * time.Second)
		w.expectGaps(800 * ms)
	}
}
