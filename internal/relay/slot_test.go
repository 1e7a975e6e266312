package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// granted is a device that was given a slot at some version, with some party's token.
func (r *rig) granted(version, token byte, slot wire.Slot) *caller {
	return r.holder(ticket.Ticket{
		Call: "c1", Seat: 1, Slot: slot, Version: uint64(version), Holder: [8]byte{7: version},
		Token: ticket.Token{Party: uint32(token), Issued: 1}, Expiry: epoch + 2*ticket.Grace,
	}, uint64(version))
}

// Thieves have copies of both of a pair's tokens, and sixteen others. Each has had one of the pair's slots, and joins again and again.
func TestCopiesOfAPairsTokensDoNotKeepItFromARelay(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	var thieves []*caller
	for n := range byte(18) {
		thieves = append(thieves, r.granted(1+n, 1+n, wire.Slot(n%2)))
	}
	squat := func() {
		for _, c := range thieves {
			c.join(wire.Failover)
		}
	}
	a, b := r.granted(20, 1, 0), r.granted(21, 2, 1)
	for _, c := range []*caller{a, b} {
		cookie := c.ping().Cookie
		r.wait(100 * time.Millisecond)
		if squat(); !admitted(c.ask(wire.Join{Priority: wire.Failover, Cookie: cookie})) {
			t.Fatal("the pair is not admitted")
		}
	}
	r.wait(20*time.Second, func() { squat(); a.ping(); b.ping() })
	if !a.reaches(b) || !b.reaches(a) || r.Load().Calls != 1 {
		t.Errorf("the pair is not carried: %+v", r.events)
	}
	if slices.ContainsFunc(thieves, func(c *caller) bool { return a.reaches(c) || c.reaches(b) }) {
		t.Error("a thief is carried")
	}
}

// It lost the slot to another, who is still there, and has been given it again.
func TestAPartyThatReturnsTakesItsSlotBack(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	first, visitor, b := r.granted(1, 1, 0), r.granted(3, 3, 0), r.granted(2, 2, 1)
	for _, c := range []*caller{first, b, visitor} {
		c.mustJoin()
	}
	if refusal, _ := first.join(wire.Failover).(wire.Refuse); refusal.Why != wire.SlotTaken {
		t.Errorf("with its old ticket it got %+v", refusal)
	}
	again := r.granted(4, 1, 0)
	if again.mustJoin(); !b.reaches(again) || visitor.reaches(b) {
		t.Error("the slot is not its own again")
	}
}
