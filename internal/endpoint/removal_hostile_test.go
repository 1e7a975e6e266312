package endpoint_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// shutOut checks that a party which was removed at the given time, 4 s ago, heard nothing of the last 2 s.
func (w *world) shutOut(since time.Duration, gone *device, others ...*device) {
	w.t.Helper()
	for _, d := range others {
		if gone.gap(d, since) < 2*time.Second {
			w.t.Errorf("%s still hears %s", gone.label, d.label)
		}
	}
}

// A party answers each notification once, and a Notice has no MAC. So one that is forged ahead of time could hide the real one.
func TestARemovalsNotificationCannotBeAnsweredInAdvance(t *testing.T) {
	w := newWorld(t, 1)
	w.direct = true // or the relay would put it out
	in := w.gather(two...)
	in[0].deaf = true
	own := registrar.New(registrar.Config{Secret: []byte("a guess"), Fleet: fleet})
	own.Apply(w.now(), w.now(), roster.Entry{Join: &roster.Join{Call: "c"}})
	own.Apply(w.now(), w.now(), roster.Entry{Remove: []meet.Removal{{Call: "c", Party: "a", At: int64(w.now()/time.Second) + 1}}})
	notice := wire.Notice{Why: wire.Notified, Cookie: wire.Cookie{Tag: own.Notified(w.now())[0].ID}}
	w.carry(relayAddr, in[1].addr, wire.AppendControl(nil, wire.Header{Seat: w.registrars[0].Seat("c")}, notice))
	w.run(time.Second)

	since := w.Now()
	w.remove("a")
	w.run(4 * time.Second)
	w.shutOut(since, in[0], in[1])
}

// withFalseRelays gives a new device a Welcome of its own making, from a real one. It heeds no other.
func (w *world) withFalseRelays(d *device) {
	h, cut := d.Hello(), d.cut
	d.cut = [3]bool{true, true, true}
	w.hello(0, d.who, h)
	w.run(4 * hop)
	welcome := w.registrars[0].Welcome(w.now(), d.who, h)
	welcome.Relays = falseRelays(welcome.Relays[0])
	d.deaf, d.cut = true, cut
	d.Welcome(w.now(), welcome)
	for i := range w.registrars {
		w.hello(i, d.who, d.Hello())
	}
}

func falseRelays(like table.Entry) (all []table.Entry) {
	for i := range uint16(6) {
		like.ID, like.Addr = fmt.Sprint("false", i), netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), 1+i)
		all = append(all, like)
	}
	return all
}

// The lowest slot names the call's region and lists its relays, and only a real relay passes a notification on.
func TestAPartyThatListsFalseRelaysCanStillBeRemoved(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed)
		w.direct, w.region = true, "nowhere"
		a := w.dial("a", "a's")
		w.withFalseRelays(a)
		b := w.dial("b", "b's")
		w.run(5 * time.Second)
		w.talk(w.Now()-time.Second, a, b)

		since := w.Now()
		w.remove("a")
		w.run(4 * time.Second)
		w.shutOut(since, a, b)
	}
}

// It keeps the call key, and so can still greet the others at the addresses that it knows.
func TestARemovedPartyCannotLeadTheOthersAstray(t *testing.T) {
	w := newWorld(t, 1)
	w.direct = true
	a := w.dial("a", "a's")
	w.run(time.Second)
	in := w.gather("b", "c", "d")
	h := a.Hello()
	h.Place = nil
	kept := w.registrars[0].Welcome(w.now(), a.who, h)
	kept.Relays = falseRelays(kept.Relays[0])
	a.off = true
	w.remove("a")
	w.run(3 * time.Second)

	since, again := w.Now(), w.dial("a", "a's")
	again.who, again.deaf = a.who, true
	again.Welcome(w.now(), kept)
	astray := 0
	w.tap = func(from *device, d wire.Datagram) {
		if from != again && d.Addr.Addr() == kept.Relays[0].Addr.Addr() {
			astray++
		}
	}
	w.run(10 * time.Second)
	if astray > 0 {
		t.Errorf("%d packets went to relays that it made up", astray)
	}
	w.talk(since, in...)
}

// Such a packet once left the two with keys but no clock, so that nothing played for the rest of the call.
func TestOneAlteredByteInAHandshakeCostsOnlyThatPacket(t *testing.T) {
	const stepAt, answer = wire.HeaderSize + 8, 2
	w := newWorld(t, 1)
	altered := false
	w.tap = func(from *device, d wire.Datagram) {
		if !altered && wire.Type(d.Data[0]) == wire.Presence && len(d.Data) > stepAt && d.Data[stepAt] == answer {
			early := slices.Clone(d.Data)
			early[stepAt-1] ^= 2
			altered = true
			for _, to := range w.devices {
				w.carry(relayAddr, to.addr, early)
			}
		}
	}
	in := w.gather(two...)
	if w.talk(2*time.Second, in...); !altered {
		t.Error("no answer was seen")
	}
}

// Each lane has its own replay window, so a packet can be played again by another.
func TestAReplayByAnotherLaneIsNoSignOfLife(t *testing.T) {
	w := newWorld(t, 1)
	var tape [][]byte
	w.tap = func(from *device, d wire.Datagram) {
		if from == w.devices[0] && wire.Type(d.Data[0]) == wire.Media {
			tape = append(tape, slices.Clone(d.Data))
		}
	}
	in := w.gather(two...)
	in[0].off = true
	for _, packet := range tape[:30] {
		w.run(100 * time.Millisecond)
		in[1].Receive(w.now(), wire.Datagram{Network: "net", TLS: true, Addr: relayAddr, Data: packet})
	}
	if in[1].Roster()[0].Reachable {
		t.Error("a party that died 3 s ago passes for alive")
	}
}

// Whoever had the name before, or used its token first, keeps a place, and can claim to be talking to someone.
func TestAnOldPlaceCannotPutOutTheDeviceThatIsInTheCall(t *testing.T) {
	for _, life := range []time.Duration{time.Hour, time.Second} {
		throughEachTrouble(t, func(w *world, trouble func()) {
			thief := w.keepPlace("a", 0, life)
			w.run(15 * time.Second)

			in := w.gather(two...)
			trouble()
			since := w.Now()
			for range 100 {
				w.say(thief)
				w.run(100 * time.Millisecond)
			}
			w.talk(since, in...)
		})
	}
}

// Parties in a call speak to no coordinator unless the roll is called, so their silence at other times means nothing.
func TestAskingAgainAfterTheRollDoesNotFreeATokenOrASlot(t *testing.T) {
	need.TimeOrCI(t)
	for _, name := range []string{"a", "e"} {
		for _, every := range []time.Duration{250 * time.Millisecond, 8 * time.Second} {
			w := newWorld(t, 1)
			in, n := w.gather(four...), w.registrars[0]
			since, who := w.Now(), registrar.Caller{Call: "c", Party: name, Issued: w.now(), Expires: w.now() + time.Hour}
			thief := meet.Hello{Stay: 1, Device: []byte("the thief's"), Key: make([]byte, 32), InTouch: true}
			for w.Now() < since+9*time.Second {
				for range 2 {
					thief.Note.Version++
					if w.hello(0, who, thief); thief.Place == nil {
						thief.Place = n.Welcome(w.now(), who, thief).Place
					}
				}
				w.run(every)
			}
			if w.talk(since, in...); thief.Place != nil {
				t.Errorf("%s was given a place by asking every %v", name, every)
			}
		}
	}
}

// It was removed, and knows the address of one who waits. From each higher slot it makes offers, as ever new runs.
func TestARemovedPartyCannotKeepTwoOthersFromMeeting(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	former := w.intruder(w.token("x", time.Hour), 3)
	w.run(time.Second)
	w.remove("x")
	w.run(15 * time.Second)
	a := w.gather("a")[0]
	var b *device
	for n := range uint64(1400) {
		if n == 100 {
			b = w.dial("b", "b's")
		}
		keys := secure.NewIdentity(rand.New(rand.NewPCG(n, 1)))
		keys.Enter(former.grant.Key, nil)
		for slot := a.slot() + 1; slot < wire.MainPlaces; slot++ {
			const offer = 1
			h := wire.Header{Type: wire.Presence, From: wire.NewLane(slot, 0), To: a.slot().Lanes(), Counter: 1}
			prefix := append(binary.BigEndian.AppendUint64(h.Append(nil), 7+n), offer, 0, 0, 0, 0)
			packet := keys.Greeting(slot, 7+n).Seal(append(prefix, keys.Offer(slot, a.slot()).Message...), nil)
			a.Receive(w.now(), wire.Datagram{Network: "net", Addr: netip.MustParseAddrPort("203.0.113.9:1"), Data: packet})
		}
		w.run(5 * time.Millisecond)
	}
	w.talk(w.Now()-time.Second, a, b)
}

// spoil has a removed party greet two who try to meet. It knows both addresses and both runs, and speaks as either, or as new runs.
func spoil(w *world, from netip.AddrPort, each ...func(step uint32)) {
	former := w.intruder(w.token("x", time.Hour), 3)
	w.run(time.Second)
	w.remove("x")
	w.run(15 * time.Second)
	runs := map[*device]uint64{}
	w.tap = func(d *device, out wire.Datagram) {
		if wire.Type(out.Data[0]) == wire.Presence && runs[d] == 0 {
			runs[d] = binary.BigEndian.Uint64(out.Data[wire.HeaderSize:])
		}
	}
	in := []*device{w.gather("a")[0], w.dial("b", "b's")}
	kinds := 1 + w.rand.IntN(15)
	for n := range uint32(1000) {
		for _, f := range each {
			f(n)
		}
		for i, to := range in {
			as, kind := in[1-i], w.rand.IntN(4)
			if !to.Admitted() || !as.Admitted() || kinds>>kind&1 == 0 {
				continue
			}
			keys := secure.NewIdentity(w.rand)
			keys.Enter(former.grant.Key, nil)
			run := []uint64{w.rand.Uint64(), runs[as]}[kind%2]
			h := wire.Header{Type: wire.Presence, From: wire.NewLane(as.slot(), 0), To: to.slot().Lanes(), Counter: 1<<30 + n}
			prefix := binary.BigEndian.AppendUint64(h.Append(nil), run)
			const hail, offer, answer = 0, 1, 2
			switch message := keys.Offer(as.slot(), to.slot()).Message; {
			case kind < 2:
				prefix = append(prefix, hail)
			case as.slot() > to.slot():
				prefix = append(append(prefix, offer, 0, 0, 0, 0), message...)
			default:
				prefix = append(append(prefix, answer), message...)
			}
			to.Receive(w.now(), wire.Datagram{Network: "net", Addr: from, Data: keys.Greeting(as.slot(), run).Seal(prefix, nil)})
			to.poll()
		}
		w.run(5 * time.Millisecond)
	}
	w.talk(w.Now()-time.Second/2, in...)
}

func TestARemovedPartyCannotKeepTwoFromMeetingByPosingAsThem(t *testing.T) {
	need.Time(t)
	eachSeed(t, 40, func(w *world) { spoil(w, netip.MustParseAddrPort("203.0.113.9:1")) })
}

// It forges the relay's address too.
func TestARemovedPartyCannotKeepTwoFromMeetingByPosingAsTheirRelay(t *testing.T) {
	need.Time(t)
	for seed := range uint64(4) {
		spoil(newWorld(t, seed), relayAddr)
	}
}

// The first packet under the new keys is lost, so the next ends the handshake before any introduction has come.
func TestARemovedPartyCannotReplaceKeysThatAreInUse(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 14)
	w.loss = 0.1
	spoil(w, relayAddr)
}

// The same, but the network is out for 1.3 s from just after the answer has gone, or has first been used.
func TestARemovedPartyCannotReplaceKeysDuringAnOutage(t *testing.T) {
	need.Time(t)
	for _, out := range []uint32{42, 48} {
		w := newWorld(t, 14)
		w.loss = 0.1
		spoil(w, relayAddr, func(step uint32) {
			if step == out {
				w.loss = 1
			} else if step == out+260 {
				w.loss = 0
			}
		})
	}
}

func TestARemovedPartyCannotKeepTwoFromMeetingWithNoRelay(t *testing.T) {
	need.Time(t)
	for _, seed := range []uint64{62, 63, 203} { // in the last, an offer comes before its note
		w := newWorld(t, seed)
		w.direct, w.unrelayed = true, true
		spoil(w, netip.MustParseAddrPort("203.0.113.9:1"))
	}
}

// Its token has not expired. It keeps away from the coordinators, and reaches the newcomer by a relay that has not been told.
func TestARemovedPartyDoesNotLearnWhoComesNext(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.cutOff = w.relay
	former := w.dial("x", "x's")
	former.cut = [3]bool{true, true, true}
	former.Welcome(w.now(), w.blindGrant(former.who, former.Hello(), 3))
	w.run(time.Second)
	w.remove("x")
	w.dial("patient-miller", "phone")
	if w.run(5 * time.Second); len(eventsOf[event.Peer](former)) > 0 {
		t.Errorf("it saw %+v", eventsOf[event.Peer](former))
	}
}
