package route_test

import (
	"fmt"
	"testing"
	"time"
)

// ail has a relay find that packets wait in it, for as long as the world then runs.
func (w *world) ail(y *testRelay, d time.Duration) {
	for ; d > 0; d -= 100 * ms {
		y.Observe(w.now, 0, time.Second)
		w.run(100 * ms)
	}
}

// The home's neighbour is dead, or so full that it refuses the call. The only other relay is some way off.
func TestACallLeavesAnAilingRelayOnlyForOneWhereItCanPlay(t *testing.T) {
	for away, moves := range map[time.Duration]bool{45 * ms: true, 120 * ms: true, 200 * ms: false, 330 * ms: false} {
		for _, dead := range []bool{false, true} {
			t.Run(fmt.Sprint(away, " away, dead ", dead), func(t *testing.T) {
				w := newWorld(t, 1, 100, 0, 100)
				home, other := w.relays[0], w.relays[2]
				w.relays[1].dead, other.away = dead, away
				w.join(0, 25*ms)
				w.join(1, 5*ms)
				w.run(5 * time.Second)
				if w.inUse() != home {
					t.Fatal("the call did not begin at the near relay")
				}
				w.ail(home, 12*time.Second)
				if moved := w.inUse() == other; moved != moves {
					t.Errorf("moved: %v, want %v", moved, moves)
				}
				w.expectGaps(300 * ms)
			})
		}
	}
}
