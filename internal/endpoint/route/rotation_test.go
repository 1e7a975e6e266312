package route_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
)

func TestACallKeepsItsRelaysThroughARotationOfTheFleetKey(t *testing.T) {
	next := ticket.NewFleetKey([]byte("next"))
	next.Rotations = 1
	w := newWorld(t, 1, 100, 100)
	w.join(0, 25*ms)
	w.join(1, 5*ms)
	w.runWithNews(5)
	home := w.inUse()
	for _, y := range w.relays {
		y.Rekey([]ticket.RelayKey{fleetKey.For(y.id), next.For(y.id)})
	}
	w.registrar = registrar.New(registrar.Config{Secret: fmt.Append(nil, 1), Fleet: next})
	w.run(meet.CheckInEvery + 10*time.Second)
	for _, y := range w.relays {
		y.Rekey([]ticket.RelayKey{next.For(y.id)})
	}
	w.run(30 * time.Second)
	if w.expectGaps(100 * ms); w.inUse() != home || home.Drops()["forged"] > 0 {
		t.Fatalf("the call has left its relay, or still shows it the old ticket: %d packets were not taken", home.Drops()["forged"])
	}
	home.dead = true
	w.run(3 * time.Second)
	w.expectGaps(1500 * ms)
}
