package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/proving/need"
)

// takeOver dials as b, from a new device, with a token that says so and was made at some time.
func (w *world) takeOver(machine string, issued time.Duration) *device {
	d := w.dial("b", machine)
	d.who.TakesOver, d.who.Issued = true, issued
	return d
}

// tookOver checks that the others went on, that b's voice and hearing paused only briefly, and that the old device was told.
func (w *world) tookOver(since time.Duration, old, next *device, others ...*device) {
	w.t.Helper()
	const blink = 400 * time.Millisecond
	w.talk(since, others...)
	w.talk(w.Now()-time.Second, append(others, next)...)
	pause := func(before, after []time.Duration) time.Duration { return after[0] - before[len(before)-1] }
	for _, o := range others {
		if w.t.Failed() {
			return
		} else if gap := max(pause(o.heard[old.label], o.heard[next.label]), pause(old.heard[o.label], next.heard[o.label])); gap > blink {
			w.t.Errorf("between %s and b there was a pause of %v", o.label, gap)
		}
	}
	if old.Err() != endpoint.ErrReplaced {
		w.t.Errorf("the old device was told %v", old.Err())
	}
}

func TestAFreshTokenThatSaysSoTakesOverFromAnotherDevice(t *testing.T) {
	eachSeed(t, 6, func(w *world) {
		w.upgrade()
		in := w.gather(four...)
		since, tablet := w.Now(), w.takeOver("tablet", w.now())
		w.run(3 * time.Second)
		w.tookOver(since, in[1], tablet, in[0], in[2], in[3])

		since, back := w.Now(), w.takeOver("b's", w.now())
		w.run(3 * time.Second)
		w.tookOver(since, tablet, back, in[0], in[2], in[3])
	})
}

func TestATokenThatIsCopiedOrKeptOrSaysNothingTakesNothingOver(t *testing.T) {
	for name, dial := range map[string]func(w *world, b *device) *device{
		"with no claim":         func(w *world, _ *device) *device { return w.dial("b", "thief") },
		"the one that was used": func(w *world, b *device) *device { return w.takeOver("thief", b.who.Issued) },
		"from before b joined":  func(w *world, b *device) *device { return w.takeOver("thief", b.who.Issued+5*time.Second) },
		"kept for five minutes": func(w *world, b *device) *device {
			need.TimeOrCI(w.t)
			issued := w.now()
			for _, d := range w.devices {
				d.slow = true
				defer func() { d.slow = false }()
			}
			w.run(5 * time.Minute)
			return w.takeOver("thief", issued)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 1)
			w.upgrade()
			a, b := w.dial("a", "a's"), w.takeOver("phone", w.now()-10*time.Second)
			if name == "the one that was used" {
				b.who.Issued += time.Minute // by a backend whose clock is ahead
			}
			w.run(3 * time.Second)
			thief := dial(w, b)
			w.run(time.Second)
			since := w.Now()
			w.run(6 * time.Second)
			w.turnedAway(thief, endpoint.ErrInUse)
			w.talk(since, a, b)
		})
	}
}

func TestATakeoverOutlastsTheCoordinatorsTroubles(t *testing.T) {
	need.Time(t)
	throughEachTrouble(t, func(w *world, trouble func()) {
		w.upgrade()
		in := w.gather(two...)
		trouble()
		w.run(w.roll + time.Second)
		tablet := w.takeOver("tablet", w.now())
		w.run(8*time.Second + w.roll)
		if !w.registrars[1].Roster().TakesExtra("c") { // one has not been heard since the roster was lost, and may be of any release
			w.turnedAway(tablet, endpoint.ErrInUse)
			tablet = in[1]
		} else if in[1].Err() != endpoint.ErrReplaced {
			w.t.Errorf("the old device was told %v", in[1].Err())
		}
		w.talk(w.Now()-time.Second, in[0], tablet)
	})
}

func TestAMoveThatCannotBeMadeLeavesThePartyWhereItIs(t *testing.T) {
	for want, others := range map[error]func(*world) []*device{
		endpoint.ErrFull:       func(w *world) []*device { return w.gatherExtra(fourExtra...) },
		endpoint.ErrOlderParty: func(w *world) []*device { return []*device{w.dialOlder("a")} },
	} {
		t.Run(want.Error(), func(t *testing.T) {
			w := newWorld(t, 1)
			w.upgrade()
			in := append(w.gather("b"), others(w)...)
			w.run(3 * time.Second)
			w.noPicture = true
			since, telephone := w.Now(), w.takeOver("telephone", w.now())
			w.run(8 * time.Second)
			if w.turnedAway(telephone, want); in[0].Err() != nil {
				t.Fatalf("the device that it was on was told %v", in[0].Err())
			}
			w.talk(since, in...)
		})
	}
}

func TestAPartyMovesToTheOtherKindOfPlaceAndOffAnOlderRelease(t *testing.T) {
	w := newWorld(t, 1)
	w.upgrade()
	a, b := w.gather("a")[0], w.dialOlder("b")
	w.run(3 * time.Second)
	w.noPicture = true
	since, telephone := w.Now(), w.takeOver("telephone", w.now())
	w.run(3 * time.Second)
	w.tookOver(since, b, telephone, a)
}
