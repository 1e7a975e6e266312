package endpoint_test

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/relay"
)

// An intruder has a place and a ticket, and obeys nobody.
type intruder struct {
	*oldPlace
	grant   meet.Welcome
	counter uint32
}

func (i *intruder) holder() meet.Holder { return meet.HolderOf(i.who.Party, i.hello.Device) }

// blindGrant is one that the roster gave before any of this world's, and has no record of: it has been lost since.
func (w *world) blindGrant(who registrar.Caller, h meet.Hello, slot wire.Slot) meet.Welcome {
	h.Prefer = slot
	return w.grantAt(w.now()-time.Hour, who, h)
}

func (w *world) intruder(who registrar.Caller, slot wire.Slot) *intruder {
	h := meet.Hello{Device: fmt.Append(nil, w.rand.Uint64()), Key: make([]byte, 32), Stay: w.rand.Uint64(), InTouch: true}
	grant := w.blindGrant(who, h, slot)
	h.Place = grant.Place
	return &intruder{oldPlace: &oldPlace{who, h}, grant: grant}
}

func (d *device) slot() wire.Slot { return wire.Slot(d.Hello().Place[0]) }

// join asks every relay for the intruder's slot.
func (w *world) join(i *intruder, m wire.Join) {
	from := relay.Peer{Addr: netip.AddrPortFrom(netip.MustParseAddr("203.0.113.9"), uint16(i.hello.Stay)|1)}
	for r, send := range w.relays {
		bearer, _ := ticket.NewBearer(i.grant.Ticket, i.grant.Secret, r.Entry().ID, i.hello.Stay)
		m.Cookie, m.Priority = wire.Cookie{}, wire.Failover
		for range 2 { // the first brings a cookie
			i.counter++
			r.Receive(w.now(), from, bearer.Request(nil, wire.Header{From: wire.NewLane(i.grant.Slot, 0), Counter: i.counter}, m), func(to relay.Peer, packet []byte) {
				if to != from {
					send(to, packet)
				} else if _, reply, err := bearer.Reply(packet); err == nil && reply.Type() == wire.TypeRefuse {
					m.Cookie = reply.(wire.Refuse).Cookie
				}
			})
		}
	}
}

// Older tokens, copies and newer ones, for any slot, lie to the coordinators and the relays while coordinators stop and forget.
// Real devices dial for the places of the two, and half of those heed no refusal. In the middle a relay dies, or a party's link does.
func TestNothingThatOtherTokensDoDisturbsTwoWhoTalk(t *testing.T) {
	seeds := uint64(2)
	if long {
		seeds = 40
	}
	for _, fault := range []string{"none", "failover", "outage"} {
		for seed := range seeds {
			t.Run(fmt.Sprint(fault, "/", seed), func(t *testing.T) {
				t.Parallel()
				intrude(newWorld(t, seed), fault, seed%4 == 0)
			})
		}
	}
}

func intrude(w *world, fault string, direct bool) {
	w.direct, w.standby = direct, w.newRelay("b", spareAddr)
	var all []*intruder
	slot := func() wire.Slot { return wire.Slot(w.rand.IntN(wire.MainPlaces)) }
	for _, name := range []string{"a", "b", "x", "y"} {
		all = append(all, w.intruder(w.token(name, []time.Duration{time.Second, time.Hour}[w.rand.IntN(2)]), slot()))
	}
	w.run(15 * time.Second)
	in := w.gather(two...)
	a, b := in[0], in[1]
	all = append(all, w.intruder(a.who, a.slot()), w.intruder(b.who, b.slot()), w.intruder(w.token("m", time.Hour), 2), w.intruder(w.token("a", time.Hour), slot()), w.intruder(w.token("e", time.Hour), a.slot()))
	since, allowed := w.Now(), smooth
	for step := range 240 {
		i := all[w.rand.IntN(len(all))]
		i.hello.InTouch, i.hello.Left = w.rand.IntN(4) > 0, w.rand.IntN(20) == 0
		join := wire.Join{Listen: w.rand.IntN(4) == 0}
		for range 8 {
			o := all[w.rand.IntN(len(all))]
			i.hello.Peers[o.grant.Slot] = meet.Silence{Holder: o.holder(), Ms: 1}
		}
		if last := w.devices[len(w.devices)-1]; last != b {
			i.hello.Note.Where = slices.Clone(last.Hello().Note.Where)
		}
		w.say(i.oldPlace)
		w.join(i, join)
		switch n := w.rand.IntN(3); w.rand.IntN(60) {
		case 0, 1:
			w.restart(n)
		case 2:
			w.registrars[n].down = !w.registrars[n].down
		case 3:
			d := w.dial([]string{"a", "e", "a"}[n], fmt.Sprint("another", step))
			d.deaf = w.rand.IntN(2) == 0
			d.Welcome(w.now(), w.blindGrant(d.who, d.Hello(), a.slot()))
		}
		switch {
		case step == 120 && fault == "failover":
			w.dead, allowed = map[bool]netip.AddrPort{true: relayAddr, false: spareAddr}[w.busiest(a)], 1500*time.Millisecond
		case (step == 120 || step == 160) && fault == "outage":
			b.off, allowed = step == 120, 7*time.Second
		}
		w.run(50 * time.Millisecond)
	}
	w.run(2 * time.Second)
	if gap := max(a.gap(b, since), b.gap(a, since)); gap > allowed || a.Err() != nil || b.Err() != nil {
		w.t.Errorf("a gap of %v; a got %v, and b %v", gap, a.Err(), b.Err())
	}
	for _, d := range w.devices[2:] {
		// One with a name of its own may take a free slot when it is offered.
		if in := d.heardIn[a.label] | d.heardIn[b.label]; in != 0 && d.who.Party == "a" || in&(a.slot().Lanes()|b.slot().Lanes()) != 0 {
			w.t.Errorf("%s was let in", d.label)
		}
	}
}

// busiest reports whether the first relay is the one that carries a device's media.
func (w *world) busiest(d *device) bool {
	lead := 0
	w.tap = func(from *device, out wire.Datagram) {
		if from == d && wire.Type(out.Data[0]) == wire.Media {
			lead += map[netip.AddrPort]int{relayAddr: 1, spareAddr: -1}[out.Addr]
		}
	}
	w.run(100 * time.Millisecond)
	w.tap = nil
	return lead > 0
}

// The next visit has the same call name, and the last two have not hung up.
func TestTwoWhoStayOnKeepTheirSlotsUntilTheCallIsEnded(t *testing.T) {
	need.TimeOrCI(t)
	throughTroubleExpired(t, two, func(w *world, in []*device, trouble func()) {
		visit := func() (next []*device) {
			for _, party := range []string{"c", "d"} {
				next = append(next, w.dial(party, party+"'s"))
			}
			w.run(8 * time.Second)
			return next
		}
		trouble()
		since, next := w.Now(), visit()
		w.talk(since, in...)
		w.neverMet(in[0], next...)
		for _, d := range next {
			if d.Err() != endpoint.ErrFull && len(d.heard) == 0 {
				w.t.Errorf("%s hears nobody, and was told %v", d.label, d.Err())
			}
			d.GiveUp(w.now())
		}
		in[0].deaf, in[1].deaf = true, true
		w.remove("")
		w.run(2 * time.Second)
		next = visit()
		w.talk(w.Now()-time.Second, next...)
	})
}

// It has stopped talking, but keeps its seat at the relay.
func TestAPartyThatFellSilentDoesNotKeepItsSlotAtTheRelay(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	h := in[0].Hello()
	h.Place = nil
	former := &intruder{oldPlace: &oldPlace{in[0].who, h}, grant: w.registrars[0].Welcome(w.now(), in[0].who, h)}
	in[0].off = true
	next := w.dial("c", "c's")
	for range 24 {
		w.join(former, wire.Join{})
		w.run(500 * time.Millisecond)
	}
	w.talk(w.Now()-time.Second, in[1], next)
}

// squat has two old tickets ask for their slots at every relay for 10 s. Something else happens after three.
func (w *world) squat(x, y *intruder, meanwhile func()) {
	for step := range 100 {
		w.join(x, wire.Join{})
		if w.join(y, wire.Join{}); step == 30 {
			meanwhile()
		}
		w.run(100 * time.Millisecond)
	}
}

func failOverPastSquatters(t *testing.T, second string, between func(w *world)) {
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	x, y := w.intruder(w.token("x", time.Second), 0), w.intruder(w.token(second, time.Second), 1)
	between(w)
	w.run(75 * time.Second)
	in := w.gather(two...)
	since := w.Now()
	w.squat(x, y, func() { w.dead = map[bool]netip.AddrPort{true: relayAddr, false: spareAddr}[w.busiest(in[0])] })
	if gap := in[0].gap(in[1], since); gap > 1500*time.Millisecond {
		t.Errorf("failover took %v", gap)
	}
}

func TestTwoOldTicketsDoNotHoldAStandby(t *testing.T) {
	failOverPastSquatters(t, "y", func(*world) {})
}

func TestTheTicketsOfOneNameOrOfAnEndedCallDoNotHoldAStandby(t *testing.T) {
	failOverPastSquatters(t, "x", func(*world) {})
	failOverPastSquatters(t, "y", func(w *world) { w.remove("") })
}

// A group would rather use a relay, and this one says that the peer's slot is seated.
func TestADirectPairIsNotDrawnToARelayWhereOthersHaveItsSlots(t *testing.T) {
	eachSeed(t, 20, func(w *world) {
		w.direct = true
		x, y := w.intruder(w.token("x", time.Second), 1), w.intruder(w.token("y", time.Second), 3)
		w.run(15 * time.Second)
		in := w.gather(two...)
		since := w.Now()
		w.squat(x, y, func() { w.dial("c", "c's") })
		w.talk(since, in...)
	})
}

// A copy of a's token dialled twice, the first time with a's stay, and shows both places.
func TestARefusalForACopyOfATokenIsNotPassedToItsOwner(t *testing.T) {
	w := newWorld(t, 1)
	who, a := w.token("a", time.Hour), w.dial("a", "a's")
	var dials []meet.Hello
	for _, stay := range []uint64{a.Hello().Stay, 1} {
		h := meet.Hello{Device: []byte("the thief's"), Key: make([]byte, 32), Stay: stay}
		h.Place = w.blindGrant(who, h, 0).Place
		dials = append(dials, h)
	}
	b := w.gather("b")[0]
	since := w.Now()
	for range 50 {
		w.hello(0, who, dials[1])
		w.hello(0, who, dials[0])
		w.run(100 * time.Millisecond)
	}
	w.talk(since, a, b)
}

// squatters have good tokens, and any two slots. Until told to stop, they ask for those at every relay.
func (w *world) squatters() (stop func()) {
	slots := w.rand.Perm(wire.MainPlaces)
	x, y := w.intruder(w.token("x", time.Hour), wire.Slot(slots[0])), w.intruder(w.token("y", time.Hour), wire.Slot(slots[1]))
	stopped := false
	var again func()
	again = func() {
		if !stopped {
			w.join(x, wire.Join{})
			w.join(y, wire.Join{})
			w.After(20*time.Millisecond, again)
		}
	}
	again()
	return func() { stopped = true }
}

// One more joins, the relay dies, the squatters go away, and yet another joins if there is room.
func TestACallMeetsAndFailsOverThoughOthersHoldItsSlotsAtEveryRelay(t *testing.T) {
	need.Time(t)
	eachSeed(t, 24, func(w *world) {
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		stop := w.squatters()
		w.run(2 * time.Second)
		in := w.gather(four[:2+w.rand.IntN(2)]...)
		w.run(2 * time.Second)
		w.talk(w.Now()-time.Second, in...)
		if len(in) == 2 {
			since := w.Now()
			next := w.gather("c")[0]
			w.run(5 * time.Second)
			w.talk(since, in...)
			in = append(in, next)
			w.talk(w.Now()-time.Second, in...)
		}
		since := w.Now()
		w.killBusiest(in[0])
		w.run(4 * time.Second)
		for _, d := range in {
			for _, o := range in {
				if gap := d.gap(o, since); o != d && gap > 1500*time.Millisecond {
					w.t.Errorf("%s lost %s for %v", d.label, o.label, gap)
				}
			}
		}
		since = w.Now()
		stop()
		w.run(6 * time.Second)
		last := w.gather("d")[0]
		w.talk(since, in...)
		w.talk(w.Now()-time.Second, append(in, last)...)
	})
}
