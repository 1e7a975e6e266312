package endpoint_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/proving/need"
)

// lure is what a desk says that asks a party to make room.
func (w *world) lure(d *device) meet.Welcome {
	h := d.Hello()
	lure := w.blindGrant(d.who, meet.Hello{Key: h.Key, Device: h.Device, Stay: h.Stay}, d.slot()^2)
	lure.Answers, lure.InTouch, lure.Aside = h.Note.Version, true, true
	return lure
}

// unreached is a pair that talks, and that no desk answers again.
func (w *world) unreached() (a, b *device) {
	in := w.gather(two...)
	w.run(2*time.Second + 20*w.lag)
	for _, d := range in {
		d.cut = [3]bool{true, true, true}
	}
	i := w.rand.IntN(2)
	return in[i], in[1-i]
}

// A desk asks one of a pair to make room, again and again, and something is wrong with what it gives. Then it dies.
func TestNoOfferOfRoomStallsThoseWhoTalk(t *testing.T) {
	need.Time(t)
	for name, spoil := range map[string]func(*meet.Welcome){
		"nothing":       func(*meet.Welcome) {},
		"a wrong date":  func(w *meet.Welcome) { w.Time += 86400 },
		"no relays":     func(w *meet.Welcome) { w.Relays = nil },
		"another key":   func(w *meet.Welcome) { w.Key = make([]byte, len(w.Key)) },
		"a false badge": func(w *meet.Welcome) { w.Badge[0]++ },
		"no ticket":     func(w *meet.Welcome) { w.Ticket = nil },
		"a bad ticket":  func(w *meet.Welcome) { w.Secret[0]++ },
	} {
		t.Run(name, func(t *testing.T) {
			eachSeed(t, 4, func(w *world) {
				a, b := w.unreached()
				since := w.Now()
				for range 200 {
					lure := w.lure(a)
					spoil(&lure)
					a.Welcome(w.now(), lure)
					w.run(50 * time.Millisecond)
				}
				w.run(3 * time.Second)
				w.keptWithin(1500*time.Millisecond, since, a, b)
				w.talk(w.Now()-time.Second, a, b)
			})
		})
	}
}

// The peer has been cut off for 2 s, and is back a second later.
func TestAPartyThatIsAskedForRoomLosesNoPeerThatIsSilentJustThen(t *testing.T) {
	need.Time(t)
	for _, parties := range [][]string{two, four[:3]} {
		eachSeed(t, 4, func(w *world) {
			in := w.gather(parties...)
			w.run(2 * time.Second)
			for _, d := range in {
				d.cut = [3]bool{true, true, true}
			}
			since := w.Now()
			in[1].off = true
			w.run(2 * time.Second)
			lure := w.lure(in[0])
			if len(in) == 3 {
				h := in[0].Hello()
				lure.Grant = w.blindGrant(in[0].who, meet.Hello{Key: h.Key, Device: h.Device, Stay: h.Stay}, 0+1+2+3-in[0].slot()-in[1].slot()-in[2].slot()).Grant
			}
			in[0].Welcome(w.now(), lure)
			w.run(time.Second)
			in[1].off = false
			w.run(10 * time.Second)
			w.keptWithin(4500*time.Millisecond, since, in...)
		})
	}
}

// The relay is far away. At the longer distance no frame is in time, so only signs of life are looked at.
func TestPairsOnLongLinksJoinUpOrElseAreLeftInPeace(t *testing.T) {
	need.Time(t)
	for _, lag := range []time.Duration{60 * time.Millisecond, 250 * time.Millisecond} {
		w := newWorld(t, 1)
		w.lag = lag
		in := append(w.apart(0, two...), w.apart(1, "c", "d")...)
		w.run(5 * time.Second)
		w.heal()
		for range 150 {
			w.run(100 * time.Millisecond)
			for i, d := range in {
				if got := d.Hello().Peers[in[i^1].slot()]; lag > 100*time.Millisecond && (got.Holder == 0 || got.Ms > 500) {
					t.Fatalf("%s has %+v of its peer", d.label, got)
				}
			}
		}
		if told := eventsOf[event.Apart](in[0]); lag < 100*time.Millisecond {
			w.talk(w.Now()-time.Second, in...)
			continue
		} else if len(told) != 1 {
			t.Errorf("it was told %v", told)
		}
		in[2].Hangup(w.now()) // and it dials again, as it was told to
		w.run(3 * time.Second)
		in[2] = w.dial("c", "c's 1")
		w.run(20 * time.Second)
		for _, d := range in {
			for _, o := range in {
				if got := d.Hello().Peers[o.slot()]; o != d && (got.Holder == 0 || got.Ms > 1000) {
					t.Errorf("%s has %+v of %s", d.label, got, o.label)
				}
			}
		}
	}
}

// Directly a packet takes 145 ms, and by the only relay twice that. Two parties go direct.
func TestAGroupGoesDirectWhenItsRelayIsTooFar(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 0)
	w.direct, w.lag = true, 130*time.Millisecond
	in := w.gather(four...)
	w.run(12 * time.Second)
	w.talk(w.Now()-time.Second, in...)
}
