package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
)

func TestAFalseWordThatASilentRelayHasMovedDoesNotLoseIt(t *testing.T) {
	w := newWorld(t, 1, 100, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(5)
	liar, spare := w.inUse(), w.otherNear()
	lie := spare.Entry()
	lie.Addr, lie.Seq = address(1, 9, 0), lie.Seq+1000
	w.noRegistrar = true
	for second := range 40 {
		spare.dead = second < 20
		liar.Learn(w.now, []table.Entry{lie})
		w.run(time.Second)
	}
	liar.dead = true
	w.run(3 * time.Second)
	w.expectGaps(1500 * ms)
}

// No coordinator answers meanwhile.
func loseHomeAfterTheSpareMoved(t *testing.T) (*world, *testRelay) {
	w := newWorld(t, 1, 100, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(5)
	home, spare := w.inUse(), w.otherNear()
	spare.addr, w.noRegistrar = address(1, 9, 0), true
	spare.Relay = relay.New(w.now, relay.Config{ID: spare.id, Region: "eu", Addr: spare.addr, Capacity: 100, Keys: []ticket.RelayKey{fleetKey.For(spare.id)}})
	w.runWithNews(15)
	home.dead = true
	return w, home
}

func TestACallFailsOverToARelayThatMovedWhileNoCoordinatorAnswered(t *testing.T) {
	w, _ := loseHomeAfterTheSpareMoved(t)
	w.runWithNews(3)
	w.expectGaps(1500 * ms)
}

func TestAListThatLacksARelayDoesNotUndoItsMove(t *testing.T) {
	w, home := loseHomeAfterTheSpareMoved(t)
	w.run(3 * time.Second)
	for _, p := range w.parties {
		p.Welcome(w.now, meet.Welcome{Relays: []table.Entry{home.Entry()}})
	}
	w.run(3 * time.Second)
	w.expectGaps(1500 * ms)
}
