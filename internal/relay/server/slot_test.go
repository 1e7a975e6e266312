package server

import (
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// device is holder n of call 1, with a token of its own. The lower n is, the later its grant.
func (r *rig) device(n byte, slot wire.Slot) *caller {
	c := r.caller(1, wire.NewLane(slot, 0), 1)
	issued, secret := ticket.NewFleetKey(r.keys.Current().Fleet).Issue(ticket.Ticket{
		Call: "c1", Seat: 1, Slot: slot, Version: 100 - uint64(n), Holder: [8]byte{7: n}, Token: ticket.Token{Party: uint32(n), Issued: 1},
		Expiry: time.Duration(ticketsIssued.Add(2 * ticket.Grace).UnixNano()),
	})
	var err error
	c.bearer, err = ticket.NewBearer(issued, secret, "a", uint64(n))
	r.must(err)
	return c.dial("udp", r.addr)
}

// The former holder of its slot makes connection after connection, and asks for the slot by each.
func TestAnEarlierTicketForItsSlotEndsNoConnectionOfAPartyThatTalks(t *testing.T) {
	t.Parallel()
	r := loopbackRig(t)
	a, b := r.device(1, 0).dial("tcp", r.addr).sit(), r.device(2, 1).sit()
	for range 3 {
		a.reach(wire.Media, 200, b)
		if x := r.device(3, 0).dial("tcp", r.addr); await[wire.Refuse](x, x.askForSeat).Why != wire.SlotTaken {
			t.Error("it was not refused for that")
		}
	}
	a.reach(wire.Media, 200, b)
	b.reach(wire.Media, 200, a)
}

func (c *caller) askForSeat() {
	c.request(wire.Join{Priority: wire.Failover, Cookie: await[wire.KnockReply](c, func() { c.request(wire.Knock{}) }).Cookie})
}

func (c *caller) sit() *caller {
	c.Helper()
	await[wire.Admit](c, c.askForSeat)
	return c
}

// Another has a ticket for its slot, and shows that in session after session.
func TestATicketForItsSlotEndsNoSessionOfABrowserThatTalks(t *testing.T) {
	t.Parallel()
	r := loopbackRig(t)
	a, b := r.device(1, 0).inBrowser().sit(), r.device(2, 1).sit()
	for range 5 {
		x := r.device(3, 0).inBrowser()
		await[wire.Pong](x, func() {
			a.reach(wire.Media, 200, b)
			x.request(wire.Ping{})
		})
	}
	a.reach(wire.Media, 200, b)
	b.reach(wire.Media, 200, a)
}
