package endpoint_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// Older tokens, copies and newer ones, with a place in every slot, lie to registrars that all lose their disks. It waits from the start, or its peer has crashed.
func TestAPartyThatWaitsAloneIsNotPutOutThoughTheRegistrarsLoseTheirDisks(t *testing.T) {
	need.Time(t)
	eachSeed(t, 30, func(w *world) {
		var all []*intruder
		for _, name := range []string{"a", "w", "x", "y", "z"} {
			all = append(all, w.hoards(name, time.Hour)...)
		}
		w.run(15 * time.Second)
		in := w.gather(two[:1+w.rand.IntN(2)]...)
		all = slices.Concat(all, w.hoards("a", time.Hour), []*intruder{w.intruder(in[0].who, 0), w.intruder(in[0].who, 1)})
		w.run(5 * time.Second)
		for step := range 600 {
			w.join(w.lie(all), wire.Join{})
			if w.run(30 * time.Millisecond); w.rand.IntN(30) == 0 {
				w.restart(w.rand.IntN(3))
			}
			if step == 100 && len(in) == 2 {
				in[1].off = true
			}
		}
		if w.run(10 * time.Second); in[0].Err() != nil {
			w.t.Fatal(in[0].Err())
		}
		b := w.dial("b", "b's")
		w.run(15 * time.Second)
		w.talk(w.Now()-time.Second, in[0], b)
	})
}

// They have just joined up by themselves. One dials again all the same, or several at about the same time.
func TestPairsThatBeganApartJoinUpWhenAnyOfThemDialsAgain(t *testing.T) {
	need.Time(t)
	eachSeed(t, 60, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		in := append(w.apart(0, two...), w.apart(1, "c", "d")...)
		w.heal()
		w.run(10 * time.Second)
		for _, d := range in {
			if told := eventsOf[event.Apart](d); len(told) > 0 {
				w.t.Errorf("%s was told %v", d.label, told)
			}
		}
		for _, i := range w.rand.Perm(4)[:1+w.rand.IntN(4)] {
			w.After(time.Duration(w.rand.IntN(3000))*time.Millisecond, func() {
				old := in[i]
				old.Hangup(w.now())
				w.After(1500*time.Millisecond, func() { in[i] = w.dial(old.who.Party, fmt.Sprint(old.who.Party, "'s ", i/2)) })
			})
		}
		w.run(25 * time.Second)
		w.talk(w.Now()-time.Second, in...)
	})
}

// All the registrars restart every 4.5 s, which is less than a roll takes.
func TestASlotComesFreeThoughTheRegistrarsKeepRestarting(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		in := w.gather(four...)
		in[0].off = w.rand.IntN(4) > 0
		since, next := w.Now(), w.dial("e", "e's")
		for range 3 {
			w.run(4500 * time.Millisecond)
			for i := range w.registrars {
				w.reboot(i)
			}
		}
		if w.talk(since, in[1:]...); in[0].off {
			w.talk(w.Now()-time.Second, append(in[1:], next)...)
		} else {
			w.turnedAway(next, endpoint.ErrFull)
		}
	})
}

// Dialling together makes some change slots after they have met.
func TestAChangeOfSlotsIsNoLeaving(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		in := w.gather(four...)
		w.run(3 * time.Second)
		for _, d := range in {
			if seen := eventsOf[event.Peer](d); len(seen) != 3 || len(d.Roster()) != 3 {
				w.t.Errorf("%s saw %v", d.label, seen)
			}
		}
	})
}

func TestASlotComesFreeOnceTheRegistrarsStayUp(t *testing.T) {
	need.Time(t)
	expectASlotAfterRestarts(t, recovers+3*time.Second)
}

func TestASlotComesFreeThoughEveryRegistrarRestartsEachTwoSeconds(t *testing.T) {
	need.Time(t)
	need.Fix(t, "K120")
	expectASlotAfterRestarts(t, 0)
}

// expectASlotAfterRestarts restarts each registrar every 2 s, which is too often for a leader to call a roll.
func expectASlotAfterRestarts(t *testing.T, within time.Duration) {
	w := newWorld(t, 1)
	in := w.gather(four...)
	in[0].off = true
	since, next := w.Now(), w.dial("e", "e's")
	for range 6 {
		w.run(2 * time.Second)
		for i := range w.registrars {
			w.reboot(i)
		}
	}
	w.run(within)
	if w.talk(since, in[1:]...); !next.Admitted() {
		t.Error("it has no slot, though a party has long been silent")
	}
}
