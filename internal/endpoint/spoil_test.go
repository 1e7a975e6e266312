package endpoint_test

import (
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint/event"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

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
		for slot := a.slot() + 1; slot < wire.MaxParties; slot++ {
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
