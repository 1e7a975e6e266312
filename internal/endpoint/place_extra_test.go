package endpoint_test

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/protocol/feature"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

var fourExtra = []string{"w", "x", "y", "z"}

// upgrade gives the relay extra places, and the devices and relays that start from now on.
func (w *world) upgrade() {
	w.features = feature.ExtraPlaces
	w.relay = w.newRelay("a", relayAddr)
	w.run(time.Second)
}

func (d *device) extra() bool { return d.who.Profile.NoPicture }

func (w *world) dialExtra(party string) *device {
	w.noPicture = true
	defer func() { w.noPicture = false }()
	return w.dial(party, party+"'s")
}

func (w *world) gatherExtra(parties ...string) (all []*device) {
	for _, party := range parties {
		all = append(all, w.dialExtra(party))
	}
	w.run(3 * time.Second)
	return all
}

// dialOlder dials as a release that knows of no extra places.
func (w *world) dialOlder(party string) *device {
	was := w.features
	defer func() { w.features = was }()
	w.features = 0
	return w.dial(party, party+"'s")
}

// pictures counts those that a device reads from now on, by sender.
func (d *device) pictures() map[string]int {
	counts := map[string]int{}
	d.read = func(f frame.Played) {
		if f.Kind == event.Video {
			counts[f.From]++
		}
	}
	return counts
}

func TestEightPartiesHearEachOtherSeeTheFourAndSettleEveryLedger(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.upgrade()
		w.tap = func(from *device, d wire.Datagram) {
			if len(d.Data) > wire.BaseDatagram {
				w.t.Fatalf("%s sent %d bytes", from.label, len(d.Data))
			}
		}
		in := w.gather(four...)
		in[0].size = func(frame.Order) int { return 9000 + w.rand.IntN(1500) } // so that some packets are full
		since := w.Now()
		all := append(slices.Clone(in), w.gatherExtra(fourExtra...)...)
		w.talk(since, in...)
		since = w.Now()
		seen := make([]map[string]int, len(all))
		for i, d := range all {
			seen[i] = d.pictures()
		}
		w.run(2 * time.Second)
		w.talk(since, all...)
		for i, d := range all {
			for _, o := range all {
				if n := seen[i][o.who.Party]; o != d && (o.extra() && n > 0 || !o.extra() && n < 50) {
					w.t.Errorf("%s saw %d pictures of %s", d.label, n, o.label)
				}
				if told := (event.Peer{Party: o.who.Party, NoPicture: o.extra()}); o != d && !slices.Contains(eventsOf[event.Peer](d), told) {
					w.t.Errorf("%s was not told %+v", d.label, told)
				}
			}
			d.Hangup(d.now())
		}
		reports := w.filed(10*time.Second, all...)
		for i, r := range reports {
			filmed := func(l report.Ledger) bool { return l.From == r.Party && l.Kind == "video" && l.Captured > 0 }
			if slices.ContainsFunc(r.Ledgers, filmed) == all[i].extra() {
				w.t.Errorf("the ledgers of %s are %+v", r.Party, r.Ledgers)
			}
			if err := r.Check(); err != nil {
				w.t.Errorf("the report of %s: %v", r.Party, err)
			}
		}
		if allAgreed(w.t, reports); len(report.Reconcile("c", reports).Accounts) < 8*7 {
			w.t.Errorf("there are %d accounts", len(report.Reconcile("c", reports).Accounts))
		}
	})
}

func TestNeitherKindOfPartyTakesTheOthersPlace(t *testing.T) {
	for _, extraFirst := range []bool{false, true} {
		w := newWorld(t, 1)
		w.upgrade()
		w.noPicture = extraFirst
		in := w.gather(four...)
		since, fifth := w.Now(), w.dial("fifth", "phone")
		w.noPicture = !extraFirst
		other := w.dial("other", "phone")
		w.run(7 * time.Second)
		w.turnedAway(fifth, endpoint.ErrFull)
		w.talk(since, in...)
		w.talk(w.Now()-time.Second, append(in, other)...)
	}
}

func TestAnExtraPartyThatSendsPicturesAnywayIsNotSeen(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	host := w.gather("host")[0]
	seen, guest := host.pictures(), w.dial("guest", "guest's") // its endpoint does not know what its token says
	guest.who.Profile.NoPicture = true
	if _, err := guest.Publish(w.now(), event.Track{Name: "screen", Content: event.Detail}, 0); err != nil {
		t.Fatal(err)
	}
	w.run(3 * time.Second)
	for _, track := range []string{"camera", "screen"} {
		if err := host.Want(w.now(), "guest", track, endpoint.Want{On: true}); !errors.Is(err, endpoint.ErrNoTrack) {
			t.Errorf("wanting its %s gave %v", track, err)
		}
	}
	w.run(time.Second)
	if w.talk(w.Now()-time.Second, host, guest); len(seen) > 0 {
		t.Errorf("the host saw %v", seen)
	}
	if _, err := w.dialExtra("honest").Publish(w.now(), event.Track{Name: "screen", Content: event.Detail}, 0); !errors.Is(err, endpoint.ErrForbiddenTrack) {
		t.Errorf("publishing a picture gave %v", err)
	}
}

func TestAnOlderPartyAndAnExtraOneAreNeverInOneCallAndTheLaterIsToldWhy(t *testing.T) {
	eachSeed(t, 4, func(w *world) {
		w.upgrade()
		old, a := w.dialOlder("old"), w.gather("a")[0]
		since, first := w.Now(), w.dialExtra("x")
		w.run(6 * time.Second)
		w.turnedAway(first, endpoint.ErrOlderParty)
		w.talk(since, old, a)

		old.Hangup(old.now())
		x := w.dialExtra("x")
		w.run(8 * time.Second)
		since, late := w.Now(), w.dialOlder("late")
		w.run(6 * time.Second)
		w.turnedAway(late, endpoint.ErrOutdated)
		w.talk(since, a, x)

		x.off = true // and so keeps nobody out
		late = w.dialOlder("late")
		w.run(10 * time.Second)
		w.talk(w.Now()-time.Second, a, late)
	})
}

func TestAnOlderPartyThatWakesToFindAnExtraOneIsToldWhyAndIsNotHeardByIt(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	old, a := w.dialOlder("old"), w.gather("a")[0]
	old.off = true
	x := w.dialExtra("x")
	w.run(12 * time.Second)
	old.off = false
	since := w.Now()
	w.run(15 * time.Second)
	if w.talk(since, a, x); old.Err() != endpoint.ErrOutdated || len(x.heard[old.label]) > 0 {
		t.Errorf("it was told %v, and %d of its frames were heard", old.Err(), len(x.heard[old.label]))
	}
}

func TestAnOlderPartyWithATokenForAnExtraPlaceIsToldToUpgrade(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	w.gather("a")
	w.noPicture = true
	old := w.dialOlder("old")
	w.run(time.Second)
	w.turnedAway(old, meet.TooOld)
}

func TestAPartyWithNoPictureTakesNoMainPlaceFromAnOlderCoordinator(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	a, x := w.gather("a")[0], w.dialExtra("x")
	x.who.Profile = meet.Profile{} // as that reads its token
	w.run(5 * time.Second)
	if w.turnedAway(x, endpoint.ErrOlderParty); w.registrars[0].Roster().Call("c").Named("x") != nil || len(a.listed()) > 0 {
		t.Errorf("it keeps its place, and a lists %v", a.listed())
	}
}

func TestEverybodyIsToldOfATelephone(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	a, x := w.gather("a")[0], w.dialExtra("x")
	x.who.Profile.Telephone = true
	w.run(2 * time.Second)
	if told := eventsOf[event.Peer](a); !slices.Equal(told, []event.Peer{{Party: "x", NoPicture: true, Telephone: true}}) || !a.Roster()[0].Telephone {
		t.Errorf("a was told %+v", told)
	}
}

func TestPartiesFromBeforeTheCoordinatorsHadExtraPlacesKeepNobodyOut(t *testing.T) {
	w := newWorld(t, 0)
	w.upgrade()
	troubles["one down, and the others lost"](w) // so the leader cannot know the first one's release
	in := w.gather(two...)
	w.run(w.roll)
	x := w.dialExtra("x")
	if w.run(5 * time.Second); x.Admitted() || x.Err() != nil || !in[0].Admitted() {
		t.Fatalf("it did not wait: %v", x.Err())
	}
	w.restart(0)
	w.run(10 * time.Second)
	w.talk(w.Now()-time.Second, append(in, x)...)
}

func TestACallOnAnOlderRelayMovesToOneThatSeatsItsExtraParty(t *testing.T) {
	for seed := range uint64(3) {
		w := newWorld(t, seed)
		w.features = feature.ExtraPlaces
		in := w.gather(two...)
		w.standby = w.newRelay("b", spareAddr)
		w.run(time.Second)
		w.tap = func(from *device, d wire.Datagram) {
			if h, _ := wire.ParseHeader(d.Data); d.Addr == relayAddr && h.Type.Sealed() && h.To&wire.ExtraLanes != 0 {
				t.Fatalf("%s sent the older relay a packet that it drops whole", from.label)
			}
		}
		since, x := w.Now(), w.dialExtra("x")
		w.run(8 * time.Second)
		if list := w.registrars[0].Welcome(w.now(), x.who, x.Hello()).Relays; len(list) != 1 || list[0].ID != "b" {
			t.Errorf("the call is offered %+v", list)
		}
		w.talk(since, in...)
		w.talk(w.Now()-time.Second, append(in, x)...)
	}
}

func TestEightPartiesFailOverWithinASecondAndAHalf(t *testing.T) {
	need.Time(t)
	for seed := range uint64(3) {
		w := newWorld(t, seed)
		w.upgrade()
		w.standby = w.newRelay("b", spareAddr)
		w.run(time.Second)
		all := append(w.gather(four...), w.gatherExtra(fourExtra...)...)
		w.run(2 * time.Second)
		for _, addr := range []netip.AddrPort{relayAddr, spareAddr} {
			since := w.Now()
			w.dead = addr
			w.run(8 * time.Second)
			w.keptWithin(1500*time.Millisecond, since, all...)
		}
	}
}

func TestExtraPartiesKeepTheirPlacesThroughTheCoordinatorsTroubles(t *testing.T) {
	need.Time(t)
	throughEachTrouble(t, func(w *world, trouble func()) {
		w.upgrade()
		all := append(w.gather(two...), w.gatherExtra("x", "y")...)
		since := w.Now()
		trouble()
		late := w.dial("late", "phone")
		w.run(8*time.Second + w.roll)
		w.talk(since, all...)
		w.talk(w.Now()-time.Second, append(all, late)...)
		w.remove("x")
		if w.run(3 * time.Second); all[2].Err() != endpoint.ErrRemoved || fmt.Sprint(all[0].listed()) != "[b late y]" {
			w.t.Errorf("x was told %v, and a lists %v", all[2].Err(), all[0].listed())
		}
	})
}

// Ten names dial for either kind of place, move, sleep, crash, hang up and are removed, on a lossy network whose relays die in turn.
func TestAtRandomThoseWhoAreLeftHearEachOtherAndNoKindHasMoreThanFour(t *testing.T) {
	need.Time(t)
	eachSeed(t, 6, func(w *world) {
		w.upgrade()
		w.standby, w.loss = w.newRelay("b", spareAddr), 0.03
		for step := range 30 {
			name, what := fmt.Sprint("p", w.rand.IntN(10)), w.rand.IntN(12)
			if w.noPicture = w.rand.IntN(2) == 0; step < 8 || what < 4 {
				w.dial(name, fmt.Sprint(name, w.rand.IntN(2))).who.TakesOver = what%2 == 0
				continue
			}
			switch d := w.devices[w.rand.IntN(len(w.devices))]; what {
			case 4, 5:
				d.Hangup(d.now())
			case 6, 7, 8:
				d.off = !d.off
			case 9:
				w.remove(name)
			case 10:
				w.dead = []netip.AddrPort{relayAddr, spareAddr}[step%2]
			}
			w.run(time.Duration(w.rand.IntN(2500)) * time.Millisecond)
		}
		w.loss, w.dead = 0, netip.AddrPort{}
		for _, d := range w.devices {
			d.off = false
		}
		w.run(20 * time.Second)
		var left []*device
		kinds := map[bool]int{}
		for _, d := range w.devices {
			if !d.Done() && d.Err() == nil && !d.Hello().Leaving {
				left = append(left, d)
				kinds[d.extra()]++
				d.listed()
			}
		}
		if w.talk(w.Now()-time.Second, left...); max(kinds[false], kinds[true]) > 4 {
			w.t.Errorf("by whether they have no picture, there are %v", kinds)
		}
	})
}
