package endpoint_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// haunt is a party that reaches no registrar, and has an earlier grant.
func (w *world) haunt(party string, life time.Duration, slot wire.Slot) (wake func() *device) {
	d := w.dial(party, "a haunt")
	d.who.Expires, d.cut = w.now()+life, [3]bool{true, true, true}
	grant := w.blindGrant(d.who, d.Hello(), slot)
	return func() *device {
		d.Welcome(w.now(), grant)
		return d
	}
}

// Its own token has expired too, but the one that it waits for has a token that says since when the visit has gone on.
func TestAnExpiredTokenDoesNotPutOutAPartyThatWaits(t *testing.T) {
	need.Time(t)
	eachSeed(t, 4, func(w *world) {
		wake := w.haunt("x", time.Second, 3)
		a := w.outlive("a")[0]
		former := wake()
		if w.run(5 * time.Second); a.Drops()["untrusted badge"] == 0 || a.Err() != nil {
			w.t.Fatalf("it dropped %v, and got %v", a.Drops(), a.Err())
		}
		former.off, w.since = true, epoch
		b := w.dial("b", "b's")
		w.run(8 * time.Second)
		w.talk(w.Now()-time.Second, a, b)
	})
}

// A token for its name has a registrar that has lost its disk. An accomplice calls on the party while that registrar refuses it, and hangs up.
func TestAVisitorThatHangsUpDoesNotLeaveAPartyToBePutOut(t *testing.T) {
	need.Time(t)
	eachSeed(t, 4, func(w *world) {
		a := w.gather("a")[0]
		w.run(5 * time.Second)
		thief := w.intruder(w.token("a", time.Hour), a.slot())
		insist := func(d time.Duration) {
			for range d / (100 * time.Millisecond) {
				w.say(thief.oldPlace)
				w.run(100 * time.Millisecond)
			}
		}
		w.restart(0)
		insist(5 * time.Second)
		visitor := w.dial("m", "m's")
		insist(12 * time.Second)
		w.talk(w.Now()-time.Second, a, visitor)
		visitor.Hangup(w.now())
		if insist(12 * time.Second); a.Err() != nil {
			w.t.Error(a.Err())
		}
	})
}

// Three sleep, and one's slot is given away. They wake and hear each other while every registrar is starting again.
func TestASleeperWhoseSlotWasGivenAwayIsToldSoThoughTheRegistrarsAreSlow(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		w.standby = w.newRelay("b", spareAddr)
		sleepers := w.gather("x", "y", "z")
		asleep := func(off bool) {
			for _, d := range sleepers {
				d.off, d.cut = off, [3]bool{true, true, true}
			}
		}
		asleep(true)
		w.run(7 * time.Second)
		in := w.gather(two...)
		w.run(8 * time.Second)
		since := w.Now()
		asleep(false)
		for _, d := range sleepers { // one registrar may get a word in first
			d.cut[0] = w.direct
		}
		w.run(100 * time.Millisecond)
		asleep(false)
		w.run(5500 * time.Millisecond)
		w.heal()
		w.run(12 * time.Second)
		w.talk(since, in...)
		for _, d := range sleepers {
			if d.Err() != endpoint.ErrFull {
				in = append(in, d)
			}
		}
		if len(in) != wire.MainPlaces {
			w.t.Fatalf("%d parties are in the call", len(in))
		}
		w.talk(w.Now()-time.Second, in...)
	})
}

// Nobody has ended the call. The former party gets no notes, but can open greetings.
func TestAFormerPartyDoesNotLearnTheAddressOfOneThatWaits(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	wake := w.haunt("x", time.Second, 3)
	w.run(15 * time.Second)
	a, former, learnt := w.gather("a")[0], wake(), false
	w.tap = func(from *device, d wire.Datagram) { learnt = learnt || from == former && d.Addr == a.addr }
	if w.run(5 * time.Second); learnt {
		t.Error("it sent to that address")
	}
}

// token is one that the backend makes now.
func (w *world) token(party string, life time.Duration) registrar.Caller {
	return registrar.Caller{Call: "c", Party: party, Issued: w.now(), Expires: w.now() + life}
}

// hoard returns a grant that a party has kept.
func (w *world) hoard(who registrar.Caller, slot wire.Slot) (*oldPlace, meet.Welcome) {
	h := meet.Hello{Device: []byte{byte(slot)}, Key: make([]byte, 32), InTouch: true, Stay: uint64(slot) << 8}
	granted := w.blindGrant(who, h, slot)
	h.Place = granted.Place
	return &oldPlace{who, h}, granted
}

// say shows a place to every registrar that runs, once.
func (w *world) say(p *oldPlace) {
	p.hello.Note.Version++
	for i := range w.registrars {
		w.hello(i, p.who, p.hello)
	}
}

// One member says that it hears a fifth party, which once had a place. No coordinator has restarted, and no name is reused.
func TestOneMemberAndAFifthPartyPutNobodyOut(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		a := w.dial("a", "a's")
		w.run(2 * time.Second)
		fifth, _ := w.hoard(w.token("e", time.Hour), 3)
		member, _ := w.hoard(w.token("m", time.Hour), 2)
		w.say(member)
		in := append(w.gather("b", "c"), a)
		w.run(3 * time.Second)
		since := w.Now()
		w.talk(since-time.Second, in...)
		w.insist(member, fifth)
		w.talk(w.Now()-time.Second, in...)
	}
}

func TestACopyOfATokenAndAnAccomplicePutNobodyOut(t *testing.T) {
	for seed := range uint64(5) {
		w := newWorld(t, seed)
		token := w.token("a", time.Hour)
		thief, _ := w.hoard(token, 3)
		accomplice, _ := w.hoard(w.token("x", time.Hour), 2)
		w.run(15 * time.Second)
		a := w.dial("a", "a's")
		a.who = token
		in := append(w.gather("b"), a)
		w.talk(w.Now()-time.Second, in...)
		w.insist(accomplice, thief)
		w.talk(w.Now()-time.Second, in...)
	}
}

func TestAnExpiredTokenDoesNotPutOutAPartyThatWaitsAlone(t *testing.T) {
	w := newWorld(t, 1)
	old, _ := w.hoard(w.token("a", time.Second), 0)
	w.run(time.Minute)
	a := w.dial("a", "a's")
	w.run(3 * time.Second)
	w.insist(old)
	b := w.dial("b", "b's")
	w.insist(old)
	w.talk(w.Now()-time.Second, a, b)
}

func TestAnExpiredTokenHoldsNeitherItsNameNorASlot(t *testing.T) {
	for _, next := range [][]string{two, {"b", "c", "d", "e"}} {
		t.Run(fmt.Sprint(next), func(t *testing.T) {
			w := newWorld(t, 1)
			old, _ := w.hoard(w.token("a", time.Second), 0)
			w.run(time.Minute)
			w.say(old)
			var in []*device
			for _, party := range next {
				in = append(in, w.dial(party, party+"'s"))
			}
			w.insist(old)
			w.talk(w.Now()-time.Second, in...)
		})
	}
}
