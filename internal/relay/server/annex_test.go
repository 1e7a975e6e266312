package server

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// device is holder n of call 1, with a token of its own.
func (r *rig) device(n byte, slot wire.Slot) *caller {
	c := r.caller(1, wire.NewLane(slot, 0), 1)
	issued, secret := ticket.NewFleetKey(r.keys.Current().Fleet).Issue(ticket.Ticket{
		Call: "c1", Seat: 1, Slot: slot, Holder: [8]byte{7: n}, Token: ticket.Token{Party: uint32(n), Issued: 1},
		Expiry: time.Duration(time.Now().Add(2 * ticket.Grace).Truncate(time.Hour).UnixNano()),
	})
	var err error
	c.bearer, err = ticket.NewBearer(issued, secret, "a", uint64(n))
	r.must(err)
	return c.dial("udp", r.addr)
}

// name joins, naming holders by slot, and goes on to use the number that it is told.
func (c *caller) name(hears ...uint64) *caller {
	c.Helper()
	m := wire.Join{Priority: wire.Failover}
	copy(m.Hears[:], hears)
	c.seat = max(1, await[wire.Admit](c, func() {
		m.Cookie = await[wire.KnockReply](c, func() { c.request(wire.Knock{}) }).Cookie
		c.request(m)
	}).Annex)
	return c
}

// Two pairs have the same slots. Then the first leaves, and the second is moved, and goes on under the old number for a while.
func TestAnAnnexIsCarriedApartAndGoesBackOnEveryPath(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		x, y := r.device(1, 0).name(0, 2), r.device(2, 1).name(1)
		a, b := r.device(3, 0).name(0, 4), r.device(4, 1).name(3)
		if a.seat == 1 || a.seat != b.seat {
			r.Fatalf("they are in seats %d and %d", a.seat, b.seat)
		}
		a.reachInKernel(b)
		b.reachInKernel(a)
		y.gotNothing(x, anything)
		x.reachInKernel(y)
		theirs := x.reach(wire.Media, 200, y)
		b.gotNothing(a, func(got []byte) bool { return sameButForStamp(got, theirs) })
		before := a.reach(wire.Media, 200, b)
		r.eventually("the annex to go back", func() bool {
			x.request(wire.Leave{})
			y.request(wire.Leave{})
			a.request(wire.Ping{})
			return await[wire.Pong](b, func() { b.request(wire.Ping{}) }).Annex == 0
		})
		during := a.reach(wire.Media, 200, b)
		a.name(0, 4)
		b.name(3).reachInKernel(a)
		a.reachInKernel(b)
		a.send(before)
		a.send(during)
		b.gotNothing(a, func(got []byte) bool { return sameButForStamp(got, before) || sameButForStamp(got, during) })
		if a.seat != 1 || r.server.relay.Load().Calls != 1 {
			r.Errorf("it is in seat %d, of %d", a.seat, r.server.relay.Load().Calls)
		}
	})
}

// A third that the pair awaits has an annex, so the pair is moved to it. Others take the pair's slots before it has heard of that.
func TestNobodyComesBetweenAPairThatHasJustBeenMoved(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b := r.device(1, 0).name(0, 2, 5), r.device(2, 1).name(1)
		r.device(3, 2).name(0, 0, 0, 4)
		r.device(4, 3).name(0, 0, 3)
		a.reachInKernel(b)
		r.device(5, 2).name(1)
		r.device(6, 0).name(0, 7)
		r.device(7, 1).name(6)
		a.reach(wire.Media, 200, b)
	})
}

// The chain y, m, a, b has one slot at both ends, so m and a are in different seats. The kernel has routes to all.
func TestEveryLinkOfAChainIsCarriedOnEveryPath(t *testing.T) {
	onEveryPath(t, func(r *rig) {
		r.start()
		a, b, z := r.device(1, 0).name(0, 2, 3), r.device(2, 1).name(1, 0, 5), r.device(5, 2).name(0, 2)
		a.reachInKernel(z)
		y, m := r.device(4, 1).name(0, 0, 3), r.device(3, 2).name(1, 4)
		if a.seat == m.seat {
			r.Fatal("the test shows nothing")
		}
		a.reachInKernel(b)
		m.reachInKernel(y)
		m.reach(wire.Media, 200, a)
		once := a.reach(wire.Media, 200, m)
		a.send(once)
		m.gotNothing(a, func(got []byte) bool { return sameButForStamp(got, once) })
	})
}

// Two others have its slots, in an annex. One of them makes connection after connection, and sends under the call's own number.
func TestAnAnnexEndsNoConnectionOfThoseWhoTalk(t *testing.T) {
	t.Parallel()
	r := loopbackRig(t)
	a, b := r.device(1, 0).dial("tcp", r.addr).name(0, 2), r.device(2, 1).name(1)
	a.reach(wire.Media, 200, b)
	x, y := r.device(3, 0).name(0, 4), r.device(4, 1).name(3)
	for range 3 {
		x.dial("tcp", r.addr).name(0, 4).seat = 1
		x.reach(wire.Media, 200, y)
	}
	a.reach(wire.Media, 200, b)
	b.reach(wire.Media, 200, a)
}

func TestBrowsersAreCarriedInAnAnnex(t *testing.T) {
	t.Parallel()
	r := loopbackRig(t)
	x, y := r.device(1, 0).name(0, 2), r.device(2, 1).name(1)
	a, b := r.device(3, 0).inBrowser().name(0, 4), r.device(4, 1).inBrowser().name(3)
	a.reach(wire.Media, 200, b)
	b.reach(wire.Media, 200, a)
	if y.gotNothing(x, anything); r.server.relay.Browsers() != 2 {
		t.Errorf("%d browsers are counted", r.server.relay.Browsers())
	}
}

// Another has a ticket for its slot, and shows that in session after session.
func TestATicketForItsSlotEndsNoSessionOfABrowserThatTalks(t *testing.T) {
	t.Parallel()
	r := loopbackRig(t)
	a, b := r.device(1, 0).inBrowser().name(0, 2), r.device(2, 1).name(1)
	for range 5 {
		x := r.device(3, 0).inBrowser()
		await[wire.Pong](x, func() { x.request(wire.Ping{}) })
	}
	a.reach(wire.Media, 200, b)
	b.reach(wire.Media, 200, a)
}
