package endpoint_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/proving/need"
)

// upsets are troubles that the coordinators have yet to recover from, each with how long a set-up may then take.
var upsets = map[string]struct {
	befall func(*world)
	setUp  time.Duration
}{
	"one lost":      {func(w *world) { w.restart(w.rand.IntN(3)) }, 5 * time.Second},
	"one down":      {func(w *world) { w.registrars[w.rand.IntN(3)].down = true }, 5 * time.Second},
	"all restarted": {func(w *world) { w.reboot(0); w.reboot(1); w.reboot(2) }, 5 * time.Second},
	"two lost":      {func(w *world) { w.restart(0); w.restart(1) }, 15 * time.Second},
	"all lost":      {func(w *world) { w.restart(0); w.restart(1); w.restart(2) }, 15 * time.Second},
}

// duringUpsets has a party dial into a call just before each upset, or while there is no leader. The test runs once it should have its answer.
func duringUpsets(t *testing.T, parties []string, party, machine string, test func(w *world, in []*device, next *device, since time.Duration)) {
	need.Time(t)
	for _, name := range slices.Sorted(maps.Keys(upsets)) {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				in, upset := w.gather(parties...), upsets[name]
				since := w.Now()
				w.After(100*time.Millisecond, func() { upset.befall(w) })
				w.run(time.Duration(w.rand.Int64N(int64(recovers))) >> w.rand.IntN(5))
				next := w.dial(party, machine)
				w.Run(since + 100*time.Millisecond + upset.setUp)
				test(w, in, next, since)
			})
		})
	}
}

func TestAPartyThatDialsWhileThereIsNoLeaderJoinsAndDisturbsNobody(t *testing.T) {
	duringUpsets(t, three, "late", "phone", func(w *world, in []*device, late *device, since time.Duration) {
		if !late.Admitted() {
			w.t.Error("it is still waiting")
		}
		w.run(2 * time.Second)
		w.talk(since, in...)
		w.talk(w.Now()-time.Second, append(in, late)...)
	})
}

func TestAFifthPartyThatDialsWhileThereIsNoLeaderIsRefused(t *testing.T) {
	duringUpsets(t, four, "e", "phone", func(w *world, in []*device, fifth *device, since time.Duration) {
		w.turnedAway(fifth, endpoint.ErrFull)
		w.talk(since, in...)
	})
}

func TestASecondDeviceThatDialsWhileThereIsNoLeaderIsRefused(t *testing.T) {
	for _, parties := range [][]string{{"a"}, two} {
		duringUpsets(t, parties, "a", "another", func(w *world, in []*device, second *device, since time.Duration) {
			w.turnedAway(second, endpoint.ErrInUse)
			w.talk(since, in...)
		})
	}
}

func TestADeviceThatDialsAgainWhileThereIsNoLeaderTakesOver(t *testing.T) {
	duringUpsets(t, three, "b", "b's", func(w *world, in []*device, again *device, since time.Duration) {
		w.run(2 * time.Second)
		w.talk(since, in[0], in[2])
		if w.talk(w.Now()-time.Second, in[0], again, in[2]); in[1].Err() != endpoint.ErrReplaced {
			w.t.Errorf("the stay that was replaced got %v", in[1].Err())
		}
	})
}

// The earlier places are shown from the moment of the upset, and those who talk reach no coordinator for a second after it.
func TestOldPlacesThatANewLeaderSeesFirstPutNobodyOut(t *testing.T) {
	need.Time(t)
	for _, name := range slices.Sorted(maps.Keys(upsets)) {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				namesake, other := w.keepPlace("a", w.anySlot(), time.Hour), w.keepPlace("x", w.anySlot(), time.Hour)
				in := w.gather(two...)
				for _, d := range in {
					d.cut = [3]bool{true, true, true}
				}
				w.After(recovers+time.Second, w.heal)
				since := w.Now()
				upsets[name].befall(w)
				w.insist(namesake, other)
				w.talk(since, in...)
			})
		})
	}
}

// The one coordinator that is left may have an empty disk. The tokens expire meanwhile, and the relay is lost.
func TestWithNoMajorityNobodyGetsInAndACallFailsOverAndSettles(t *testing.T) {
	need.Time(t)
	eachSeed(t, 4, func(w *world) {
		w.standby, w.tokenLife = w.newRelay("b", spareAddr), 10*time.Second
		w.run(time.Second)
		in := w.gather(two...)
		if w.registrars[0].down, w.registrars[1].down = true, true; w.rand.IntN(2) == 0 {
			w.restart(2)
		}
		w.tokenLife = time.Hour
		since, second, late := w.Now(), w.dial("a", "another"), w.dial("late", "phone")
		w.run(30 * time.Second)
		w.killBusiest(in[0])
		w.run(5 * time.Second)
		w.keptWithin(1500*time.Millisecond, since, in...)
		if second.Admitted() || late.Admitted() {
			w.t.Error("one coordinator has given a place")
		}
		w.settle(4, in...)
	})
}

// settle hangs up, and requires that each has so many ledgers, all confirmed.
func (w *world) settle(ledgers int, all ...*device) {
	w.t.Helper()
	for _, d := range all {
		d.Hangup(w.now())
	}
	for i, r := range w.filed(5*time.Second, all...) {
		if len(r.Ledgers) != ledgers {
			w.t.Errorf("%s has %d ledgers", all[i].label, len(r.Ledgers))
		}
		for _, l := range r.Ledgers {
			if !l.Confirmed {
				w.t.Errorf("%s has %+v", all[i].label, l)
			}
		}
	}
}

// It wakes during the upset, and may be the first to show its place.
func TestASleeperDoesNotPutOutASuccessorThatHasItsPlace(t *testing.T) {
	need.Time(t)
	for _, name := range slices.Sorted(maps.Keys(upsets)) {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				in := w.gather(two...)
				in[0].off = true
				next := w.dial("a", "another")
				w.run(8 * time.Second)
				since := w.Now()
				upsets[name].befall(w)
				w.run(time.Duration(w.rand.Int64N(int64(recovers))))
				in[0].off = false
				w.run(upsets[name].setUp)
				if w.talk(since, next, in[1]); in[0].Err() != endpoint.ErrReplaced {
					w.t.Errorf("the sleeper got %v", in[0].Err())
				}
			})
		})
	}
}

// The other two are a majority throughout.
func TestASlotComesFreeThoughOneRegistrarNeverStaysUpForLong(t *testing.T) {
	need.Time(t)
	for flapping := range 3 {
		t.Run(fmt.Sprint(flapping), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1)
			in := w.gather(four...)
			in[0].off = true
			since, next := w.Now(), w.dial("e", "e's")
			for range 6 {
				w.run(time.Second)
				w.registrars[flapping].down = true
				w.run(time.Second)
				w.reboot(flapping)
			}
			if w.talk(since, in[1:]...); !next.Admitted() {
				t.Error("it has no slot, though a party has been silent for 12 s")
			}
		})
	}
}

// Two talk and two more dial, with loss, while each registrar may restart or lose its disk.
func TestPartiesThatJoinAsRegistrarsRestartLoseNoMessageOrVerdict(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		if w.rand.IntN(2) == 0 {
			w.standby = w.newRelay("b", spareAddr)
		}
		first := w.gather(two...)
		w.loss = float64(w.rand.IntN(2)) / 50
		in, since := append(slices.Clone(first), w.dial("c", "c's"), w.dial("d", "d's")), w.Now()
		for k := range w.registrars {
			w.After(time.Duration(w.rand.IntN(3000))*time.Millisecond>>w.rand.IntN(5), []func(){func() {}, func() { w.reboot(k) }, func() { w.restart(k) }}[w.rand.IntN(3)])
		}
		const last = 150
		for n := range byte(last) {
			for _, d := range in {
				d.Send(w.now(), []byte{n})
			}
			w.run(100 * time.Millisecond)
		}
		w.loss = 0
		w.run(2 * time.Second)
		w.talk(w.Now()-time.Second, in...)
		w.keptWithin(1500*time.Millisecond, since, first...)
		for i, d := range in {
			next := map[string]byte{}
			if i < len(first) {
				next[first[i^1].who.Party] = 0
			}
			for _, m := range eventsOf[event.Message](d) {
				if due, met := next[m.From]; met && m.Data[0] != due {
					w.t.Errorf("%s got message %d of %s where %d was due", d.label, m.Data[0], m.From, due)
				}
				next[m.From] = m.Data[0] + 1
			}
			if !slices.Equal(slices.Collect(maps.Values(next)), []byte{last, last, last}) {
				w.t.Errorf("%s got messages up to %v", d.label, next)
			}
		}
		w.settle(12, in...)
	})
}
