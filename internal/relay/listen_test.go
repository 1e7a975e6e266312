package relay

import (
	"testing"
	"time"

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
