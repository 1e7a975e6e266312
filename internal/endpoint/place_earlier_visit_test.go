package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// An oldPlace is what a party of an earlier visit has kept.
type oldPlace struct {
	who   registrar.Caller
	hello meet.Hello
}

// keepPlace has a place from before any other.
func (w *world) keepPlace(name string, slot wire.Slot, life time.Duration) *oldPlace {
	old, _ := w.hoard(w.token(name, life), slot)
	return old
}

// insist shows the places to every registrar for ten seconds. Each says that it hears all the others.
func (w *world) insist(places ...*oldPlace) {
	for range 100 {
		for _, p := range places {
			for i, o := range places {
				p.hello.Peers[i] = meet.Silence{Holder: meet.HolderOf(o.who.Party, o.hello.Device), Ms: 1}
			}
			w.say(p)
		}
		w.run(100 * time.Millisecond)
	}
}

// They may make a party change slots, but then it must be talking again.
func TestTheLastVisitsPlacesPutNobodyOut(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	for _, c := range []struct{ old, live []string }{
		{[]string{"a", "x"}, two},
		{[]string{"x"}, four},
		{[]string{"x", "y"}, four},
		{[]string{"x", "y", "z"}, two},
	} {
		for _, life := range []time.Duration{time.Hour, time.Second} {
			t.Run(fmt.Sprint(c, life), func(t *testing.T) {
				t.Parallel()
				attack := func(w *world, trouble func()) {
					var places []*oldPlace
					for i, name := range c.old {
						places = append(places, w.keepPlace(name, wire.Slot(3*i%wire.MainPlaces), life))
					}
					w.run(15 * time.Second)
					in := w.gather(c.live...)
					trouble()
					w.insist(places...)
					since := w.Now()
					w.insist(places...)
					w.talk(since, in...)
				}
				if attack(newWorld(t, 1), func() {}); long {
					throughEachTrouble(t, attack)
				}
			})
		}
	}
}

// TestAnOldPlaceCannotPutOutTheDeviceThatIsInTheCall tries each trouble on one seed, and so on one order of slots.
// One place under a party's name is enough if it is also in the slot of the only peer that could vouch for that party.
func TestOneOldPlacePutsNobodyOutWhicheverSlotsThePartiesDrew(t *testing.T) {
	need.Time(t)
	for _, trouble := range []string{"all well", "one restarted"} {
		for seed := range uint64(40) {
			t.Run(fmt.Sprint(trouble, ", seed ", seed), func(t *testing.T) {
				t.Parallel()
				w := newWorld(t, seed)
				w.direct = seed%2 == 0
				old := w.keepPlace("a", 0, time.Second) // its token has expired by the time of the call
				w.run(15 * time.Second)
				in := w.gather(two...)
				troubles[trouble](w)
				for range 100 {
					old.hello.Note.Version++
					for _, n := range w.registrars {
						answer, _ := n.Hello(w.now(), old.who, old.hello)
						n.wake(answer.Wake)
					}
					w.run(100 * time.Millisecond)
				}
				w.talk(w.Now()-5*time.Second, in...)
			})
		}
	}
}
