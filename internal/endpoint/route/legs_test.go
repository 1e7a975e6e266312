package route_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// surveying starts a call among twelve relays, between parties that offer the given features.
func surveying(t *testing.T, leader, follower feature.Set, capacities ...int) (w *world, phone, clinic *party) {
	w = newWorld(t, 1, append(capacities, slices.Repeat([]int{0}, 12-len(capacities))...)...)
	w.features[0], w.features[1] = leader, follower
	phone, clinic = w.join(0, 25*ms), w.join(1, 5*ms)
	return w, phone, clinic
}

func TestAStrandedCallTakesNoSeatAtASlowRelay(t *testing.T) {
	w, phone, clinic := surveying(t, feature.Legs, feature.Legs, 100, 0, 100, 100)
	slow := w.relays[2:4]
	slow[0].away, slow[1].away = 300*ms, 320*ms
	w.run(5 * time.Second)
	w.inUse().dead = true
	w.run(4 * time.Second)
	for range 20 {
		if w.run(500 * ms); slow[0].Load().Calls+slow[1].Load().Calls > 0 {
			t.Fatal("it sits where no frame would play")
		}
	}
	slow[1].away = 45 * ms
	if w.run(5 * time.Second); w.now-phone.got[clinic.slot] > 100*ms {
		t.Error("it has not gone to the one that has recovered")
	}
}

func TestARelayThatIsSlowStillServesIfItIsTheOnlyOneAlive(t *testing.T) {
	w := newWorld(t, 1, 100, 100)
	w.features[0], w.features[1] = feature.Legs, feature.Legs
	w.relays[1].away = 250 * ms
	phone, clinic := w.join(0, 25*ms), w.join(1, 5*ms)
	w.run(8 * time.Second)
	w.relays[0].dead = true
	if w.run(8 * time.Second); w.now-phone.got[clinic.slot] > 100*ms {
		t.Error("the parties have lost touch")
	}
}

// A calm party beats 25 times a second even with no media, and one with thin media sends about 10 packets in all.
func TestALongSearchAsksFewerRelaysThanACalmCallSendsPackets(t *testing.T) {
	t.Run("whole media", func(t *testing.T) { expectLongSearch(t, 0, 20) })
	t.Run("thin media", func(t *testing.T) { expectLongSearch(t, 160*ms, 10) })
}

func expectLongSearch(t *testing.T, beat time.Duration, most int) {
	w := newWorld(t, 1, append([]int{100}, make([]int, 11)...)...)
	w.features[0], w.features[1], w.beat = feature.Legs, feature.Legs, beat
	phone, _ := w.join(0, 25*ms), w.join(1, 5*ms)
	w.run(5 * time.Second)
	w.inUse().dead = true
	w.run(10 * time.Second)
	requests := 0
	w.loses = func(from *party, d wire.Datagram) bool {
		if h, _ := wire.ParseHeader(d.Data); from == phone && !h.Type.Sealed() {
			requests++
		}
		return false
	}
	if w.run(20 * time.Second); requests > 20*most {
		t.Errorf("%.1f requests a second, want at most %d", float64(requests)/20, most)
	}
}

func TestACallLeavesARelayThatTurnsSlowWhicheverPartySurveys(t *testing.T) {
	for _, offers := range [][2]feature.Set{{feature.Legs, 0}, {0, feature.Legs}, {feature.Legs, feature.Legs}} {
		t.Run(fmt.Sprintf("%q leads %q", offers[0], offers[1]), func(t *testing.T) {
			w, phone, clinic := surveying(t, offers[0], offers[1], 100, 100, 100)
			w.run(5 * time.Second)
			home := w.inUse()
			for range 12 { // by steps that raise no alarm
				home.away += 10 * ms
				w.run(250 * ms)
			}
			w.run(12 * time.Second)
			if by := phone.using[clinic.slot].Relay; by == home.id || by != clinic.using[phone.slot].Relay {
				t.Errorf("they use %s and %s, and %s is slow", by, clinic.using[phone.slot].Relay, home.id)
			}
			w.expectSeats(1)
		})
	}
}
