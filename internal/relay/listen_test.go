package relay

import (
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func (c *caller) listen() Drop {
	return c.deliver(c.peer, c.request(wire.Join{Listen: true, Cookie: c.ping().Cookie}))
}

func TestAListenerHearsItsCallButHoldsNoSeat(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	far, near := r.caller(1, 0), r.caller(1, 1)
	if far.listen(); r.Load().Calls != 0 {
		t.Fatal("listening took a seat")
	}
	for range 2 { // its address outlasts a seat that is given back
		near.mustJoin()
		if pong := far.ping(); !near.reaches(far) || pong.Seated || pong.Lanes != near.lane.Mask() {
			t.Fatalf("the listener is not reached, or is listed: %+v", pong)
		}
		if near.deliver(near.peer, near.request(wire.Leave{})); r.Load().Calls != 0 {
			t.Fatal("a listener kept the seat")
		}
	}
	near.mustJoin()
	if r.wait(wire.SeatTimeout+time.Second, func() { far.listen() }); r.Load().Calls != 0 {
		t.Fatal("a listener kept an abandoned seat")
	}
	near.mustJoin()
	if r.wait(wire.LaneTimeout+time.Second, func() { near.ping() }); near.reaches(far) || len(r.listeners) != 0 {
		t.Fatal("an address did not lapse")
	}
}

func TestListeningGivesNothingThatAJoinWouldNot(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	near, far := r.seated(1, 1), r.seated(1, 0)
	rival := r.holder(ticket.Ticket{Call: "c1", Seat: 1, Slot: 0, Expiry: epoch + time.Hour}, 2)
	if rival.listen(); !near.reaches(far) || near.reaches(rival) {
		t.Error("a listener displaced a party")
	}
	stranger := r.holder(ticket.Ticket{Call: "other", Seat: 1, Slot: 2, Expiry: epoch + time.Hour}, 1)
	expired := r.holder(ticket.Ticket{Call: "c1", Seat: 1, Slot: 3, Expiry: r.now + time.Second}, 1)
	cookie := expired.ping().Cookie
	r.wait(2 * time.Second)
	expired.deliver(expired.peer, expired.request(wire.Join{Listen: true, Cookie: cookie}))
	if stranger.listen(); near.reaches(stranger) || near.reaches(expired) {
		t.Error("another call's ticket, or an expired one, listens")
	}
	unproven := r.caller(1, 2)
	if unproven.deliver(unproven.peer, unproven.request(wire.Join{Listen: true, Cookie: cookie})); near.reaches(unproven) {
		t.Error("an unproven address listens")
	}
	for seat := range uint32(10) {
		r.caller(10+seat, 0).listen()
	}
	if len(r.listeners) > listenersPerSeat {
		t.Errorf("%d calls listen at a relay of one seat", len(r.listeners))
	}
}

// A run's number is no secret, and whoever has had a slot, or has asked for each in turn, keeps a ticket for it.
func TestAnotherDeviceCannotPassForARunByNamingIt(t *testing.T) {
	other := ticket.Ticket{Call: "c1", Seat: 1, Version: 1, Holder: [8]byte{1}, Token: ticket.Token{Party: 7, Issued: 1}, Expiry: epoch + time.Hour}
	r := newRig(t, Config{Capacity: 1})
	victim, peer, rival := r.seated(1, 0), r.seated(1, 1), r.holder(other, 1)
	rival.lane = wire.NewLane(0, 1)
	if rival.listen(); !victim.reaches(peer) || peer.reaches(rival) {
		t.Error("a listener took the key of a party that is in a call")
	}

	r = newRig(t, Config{Capacity: 1})
	r.seated(1, 0)
	rival = r.holder(other, 1)
	rival.lane = wire.NewLane(0, 1)
	rival.mustJoin()
	peer = r.seated(1, 1)
	if r.Notify(r.now, []meet.Notification{{Seat: 1, Void: []ticket.Token{other.Token}}}, r.send); rival.reaches(peer) {
		t.Error("it hid from its removal under the token of the party before it")
	}
}

func TestARemovedPartyCannotRubOutItsSuccessorsAddress(t *testing.T) {
	r, token := newRig(t, Config{Capacity: 1}), ticket.Token{Party: 7, Issued: 1}
	removed := r.holder(ticket.Ticket{Call: "c1", Seat: 1, Holder: [8]byte{1}, Token: token, Expiry: epoch + time.Hour}, 2)
	r.Notify(r.now, []meet.Notification{{Seat: 1, Void: []ticket.Token{token}}}, r.send)
	far := r.caller(1, 0)
	far.listen()
	if removed.listen(); !r.seated(1, 1).reaches(far) {
		t.Error("the successor is not reached")
	}
}

func TestAReplayKeepsNoAddressAlive(t *testing.T) {
	for _, quiet := range []time.Duration{0, wire.LaneTimeout + time.Second} {
		r := newRig(t, Config{Capacity: 1})
		far := r.caller(1, 0)
		tape := far.request(wire.Join{Listen: true, Cookie: far.ping().Cookie})
		replay := func() { r.deliver(far.peer, tape) }
		replay()
		r.wait(quiet)
		if r.wait(wire.LaneTimeout+time.Second, replay); r.seated(1, 1).reaches(far) {
			t.Errorf("replays that began after %v kept it", quiet)
		}
	}
}

func TestOneAddressTakesAQuarterOfThePlacesForListeners(t *testing.T) {
	r := newRig(t, Config{Capacity: 100, AddressShare: DefaultAddressShare})
	for seat := range uint32(2) { // its share comes back as its addresses lapse
		for n := range uint32(1000) {
			c := r.caller(1000+n, 0)
			c.peer.Addr = netip.AddrPortFrom(netip.MustParseAddr("203.0.113.1"), uint16(1+n))
			c.listen()
		}
		far := r.caller(seat, 0)
		taken := len(r.listeners)
		if far.listen(); taken != 100 || !r.seated(seat, 1).reaches(far) {
			t.Fatalf("one address took %d places of 400", taken)
		}
		r.wait(time.Minute)
	}
}
