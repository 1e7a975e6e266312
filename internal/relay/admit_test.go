package relay

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
)

func TestTwiceTheCapacityAtOnceGetsExactlyTheCapacity(t *testing.T) {
	const capacity = 500
	r := newRig(t, Config{Capacity: capacity})
	var admits, refusals atomic.Int32
	var joins []func()
	for seat := range uint32(2 * capacity) {
		for slot := range wire.Slot(2) {
			c := r.caller(seat, slot)
			join := c.request(wire.Join{Cookie: c.ping().Cookie})
			joins = append(joins, func() {
				r.Receive(r.now, c.peer, join, func(_ Peer, packet []byte) {
					_, m, _ := c.bearer.Reply(packet)
					if refusal, ok := m.(wire.Refuse); ok && refusal.RetryAfter > 0 {
						refusals.Add(1)
					} else if admitted(m) {
						admits.Add(1)
					}
				})
			})
		}
	}
	var wg sync.WaitGroup
	for _, join := range joins {
		wg.Go(join)
	}
	wg.Wait()
	if r.Load().Calls != capacity || admits.Load() != 2*capacity || refusals.Load() != 2*capacity {
		t.Errorf("%d calls seated, with %d parties admitted and %d refused", r.Load().Calls, admits.Load(), refusals.Load())
	}
}

func TestFailoverComesBeforeMovesAndMovesBeforeNewCalls(t *testing.T) {
	r, seat := newRig(t, Config{Capacity: 100, Reserve: 10}), uint32(0)
	for p, want := range []int{wire.NewCall: 88, wire.Move: 90, wire.Failover: 100} {
		for seat++; admitted(r.caller(seat, 0).join(wire.Priority(p))); seat++ {
		}
		if got := r.Load().Calls; got != want {
			t.Errorf("priority %d filled the relay to %d, want %d", p, got, want)
		}
	}
	r.seated(1, 1) // a full relay still takes the other parties of its calls
}

func TestRefusalsSpreadTheirRetriesAndNameSomewhereBetter(t *testing.T) {
	r := newRig(t, Config{})
	addr := netip.MustParseAddrPort("192.0.2.1:1")
	r.Learn(r.now, []table.Entry{
		{ID: "full", Addr: addr, Load: table.Load{Capacity: 10, Calls: 10, Health: 1}},
		{ID: "roomy", Addr: addr, Load: table.Load{Capacity: 10, Health: 1}},
	})
	waits := map[time.Duration]bool{}
	for seat := range uint32(100) {
		refusal := r.caller(seat, 0).join(wire.NewCall).(wire.Refuse)
		if len(refusal.Better) != 1 || refusal.Better[0].ID != "roomy" || refusal.RetryAfter <= 0 {
			t.Fatalf("got %+v", refusal)
		}
		waits[refusal.RetryAfter] = true
	}
	if len(waits) < 80 {
		t.Errorf("100 refusals gave only %d different hints", len(waits))
	}
}

func TestADrainingRelaySaysSoServesOnAndTakesOnlyFailover(t *testing.T) {
	r := newRig(t, Config{Capacity: 10})
	a, b := r.seated(1, 0), r.seated(1, 1)
	r.Drain(true)
	if !a.ping().Draining || !r.Entry().Draining || !a.reaches(b) {
		t.Error("a draining relay must say so, and go on forwarding")
	}
	if admitted(r.caller(2, 0).join(wire.Move)) || !admitted(r.caller(3, 0).join(wire.Failover)) {
		t.Error("a draining relay must admit failover, and nothing else")
	}
}

func TestAnAbandonedSeatIsFreedWithNoticeAndRejoinedInOneRoundTrip(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, b := r.seated(1, 0), r.seated(1, 1)
	cookie := a.ping().Cookie
	r.wait(5 * time.Second)
	if _, told := b.last().(wire.Notice); !told || r.Load().Calls != 0 || r.events[len(r.events)-1].Kind != Release {
		t.Fatalf("told: %v, with events %+v", told, r.events)
	}
	if m := a.ask(wire.Join{Cookie: cookie}); !admitted(m) {
		t.Errorf("joining with the cookie from before got %#v", m)
	}
}

func TestAPartyWhoseUplinkIsOutGoesOnReceivingForAWhile(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, b := r.seated(1, 0), r.seated(1, 1)
	r.wait(10*time.Second, func() { a.ping() })
	if !a.reaches(b) {
		t.Error("the lane was dropped after 10 s")
	}
	r.wait(10*time.Second, func() { a.ping() })
	if lanes := a.ping().Lanes; lanes != a.lane.Mask() {
		t.Errorf("after 20 s the lanes are %b", lanes)
	}
}

func TestReplayedRequestsChangeNothing(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a, b := r.caller(1, 0), r.seated(1, 1)
	old, join := a.peer, a.request(wire.Join{Cookie: a.ping().Cookie})
	r.deliver(old, join)
	leave := a.request(wire.Leave{})
	r.deliver(old, leave)
	a.peer = r.newPeer()
	a.mustJoin()
	for _, from := range []Peer{old, r.newPeer()} {
		r.deliver(from, join)
		r.deliver(from, leave)
	}
	if !b.reaches(a) {
		t.Fatal("a replay moved or ended the lane")
	}
	ping := a.request(wire.Ping{})
	r.wait(6*time.Second, func() { r.deliver(a.peer, ping) })
	r.deliver(old, join)
	if r.Load().Calls != 0 {
		t.Error("a replay kept the seat, or took it again")
	}
}

func TestAPartyThatRestartsReplacesItsOldRunForGood(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	before, b := r.caller(1, 0), r.seated(1, 1)
	before.counter = 1000
	join := before.request(wire.Join{Cookie: before.ping().Cookie})
	r.deliver(before.peer, join)
	after := r.holder(ticket.Ticket{Call: "c1", Seat: 1, Expiry: epoch + time.Hour}, 2)
	after.mustJoin()
	r.deliver(before.peer, join)
	if !after.reaches(b) || !b.reaches(after) || before.reaches(b) {
		t.Error("the old run still has the lane")
	}
}

func TestAnotherCallWithTheSameSeatNumberIsRefused(t *testing.T) {
	r := newRig(t, Config{Capacity: 2})
	r.seated(1, 0)
	m := r.holder(ticket.Ticket{Call: "other", Seat: 1, Slot: 1, Expiry: epoch + time.Hour}, 1).join(wire.Failover)
	if refusal, _ := m.(wire.Refuse); refusal.Why != wire.SeatTaken {
		t.Errorf("got %#v", m)
	}
}

func TestAnExpiredTicketGetsNoSeatButKeepsItsOwn(t *testing.T) {
	r := newRig(t, Config{Capacity: 2})
	a, late := r.holder(ticket.Ticket{Call: "c1", Seat: 1, Expiry: epoch + time.Second}, 1), r.holder(ticket.Ticket{Call: "c2", Seat: 2, Expiry: epoch + time.Second}, 1)
	a.mustJoin()
	cookie := late.ping().Cookie
	r.wait(10*time.Second, func() { a.ping() })
	if refusal, _ := late.ask(wire.Join{Cookie: cookie}).(wire.Refuse); refusal.Why != wire.Expired || !a.ping().Seated {
		t.Errorf("got %+v, with %d calls", refusal, r.Load().Calls)
	}
}

func TestHeavyCallsFillARelayBeforeItsSeatsDo(t *testing.T) {
	r := newRig(t, Config{Capacity: 10, Budget: Cost{Traffic: Traffic{Packets: 10 * TypicalCall.Packets}}})
	r.seated(1, 0)
	r.Carry(Traffic{Packets: 8 * TypicalCall.Packets})
	r.seated(2, 0)
	r.seated(3, 0)
	if admitted(r.caller(4, 0).join(wire.Failover)) || r.Load().Free(table.Failover) != 0 {
		t.Errorf("there is still room: %+v", r.Load())
	}
}

func TestHealthFollowsRealDropsAndDelay(t *testing.T) {
	for _, fault := range []struct {
		loss  float64
		delay time.Duration
	}{{loss: 0.1}, {delay: 200 * time.Millisecond}} {
		r := newRig(t, Config{Capacity: 10})
		r.wait(2*time.Second, func() { r.Observe(r.now, fault.loss, fault.delay) })
		if admitted(r.caller(1, 0).join(wire.NewCall)) || r.Entry().Health > 0.2 {
			t.Errorf("%+v: health is %v", fault, r.Load().Health)
		}
		r.wait(6*time.Second, func() { r.Observe(r.now, 0, time.Millisecond) })
		if r.Load().Health != 1 {
			t.Errorf("%+v: health came back only to %v", fault, r.Load().Health)
		}
	}
}

func TestAReplayedJoinTakesNoSeatHoweverManyCallsHaveComeAndGone(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	a := r.caller(1, 0)
	join := a.request(wire.Join{Cookie: a.ping().Cookie})
	r.deliver(a.peer, join)
	r.deliver(a.peer, a.request(wire.Leave{}))
	for seat := range uint32(100) {
		c := r.seated(2+seat, 0)
		r.deliver(c.peer, c.request(wire.Leave{}))
	}
	if r.deliver(a.peer, join); r.Load().Calls != 0 {
		t.Error("a replayed Join took a seat")
	}
}

func TestOneCallThatComesAndGoesDoesNotAgeOthersCookies(t *testing.T) {
	r := newRig(t, Config{Capacity: 1})
	waiting := r.caller(1, 0)
	cookie := waiting.ping().Cookie
	earlier, restless := r.seated(2, 0), r.caller(3, 0)
	r.deliver(earlier.peer, earlier.request(wire.Leave{}))
	for range 100 {
		restless.mustJoin()
		r.deliver(restless.peer, restless.request(wire.Leave{}))
	}
	if m := waiting.ask(wire.Join{Cookie: cookie}); !admitted(m) {
		t.Errorf("got %#v", m)
	}
}
