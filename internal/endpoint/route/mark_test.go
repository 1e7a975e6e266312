package route_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/relay"
)

// A relay of 2af154d0 drops a marked packet as malformed, and a call that is under way may get no new list.
func TestSoundIsNotMarkedForARelayThatHasGoneBackToAnEarlierRelease(t *testing.T) {
	w := newWorld(t, 1, 100)
	y := w.relays[0]
	start := func(features feature.Set) {
		y.Relay = relay.New(w.now, relay.Config{ID: y.id, Region: "eu", Addr: y.addr, Capacity: 100, Features: features, Keys: []ticket.RelayKey{fleetKey.For(y.id)}})
	}
	start(feature.SoundMark)
	w.features[0], w.features[1] = feature.SoundMark, feature.SoundMark
	phone, _ := w.join(0, 25*ms), w.join(1, 5*ms)
	if w.run(3 * time.Second); !phone.SparesSound(y.id) {
		t.Fatal("sound is not marked for a relay that spares it")
	}
	w.noRegistrar = true
	start(0)
	if w.run(time.Second); y.Load().Calls != 1 || phone.SparesSound(y.id) {
		t.Errorf("the relay has %d calls, and sound is marked: %v", y.Load().Calls, phone.SparesSound(y.id))
	}
}
