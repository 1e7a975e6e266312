package endpoint_test

import (
	"bytes"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/endpoint"
	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// killBusiest stops the relay that carries a device's media.
func (w *world) killBusiest(d *device) {
	w.dead = map[bool]netip.AddrPort{true: relayAddr, false: spareAddr}[w.busiest(d)]
}

// They sit in every slot of every relay before anyone dials.
func TestOldTicketsKeepNobodyFromMeeting(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		var old []*intruder
		for slot, name := range []string{"w", "x", "y", "z"} {
			old = append(old, w.intruder(w.token(name, time.Second), wire.Slot(slot)))
		}
		w.run(15 * time.Second)
		var in []*device
		for step := range 60 {
			for _, i := range old {
				w.join(i, wire.Join{})
			}
			if w.run(100 * time.Millisecond); step == 10 {
				in = []*device{w.dial("a", "a's"), w.dial("b", "b's")}
			}
		}
		w.talk(w.Now()-2*time.Second, in...)
	})
}

// The two are seated with tickets that have since lapsed. Those who want their slots have newer tokens, and earlier grants.
func TestRenewedTicketsKeepTheirSlotsAtTheRelaysAndFailOver(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		w.direct, w.standby = false, w.newRelay("b", spareAddr)
		in := w.outlive(two...)
		since := 3 * time.Second
		x, y := w.intruder(w.token("x", time.Hour), in[0].slot()), w.intruder(w.token("y", time.Hour), in[1].slot())
		w.dead = map[bool]netip.AddrPort{false: relayAddr, true: spareAddr}[w.busiest(in[0])]
		w.squat(x, y, func() {})
		w.talk(since, in...)
		w.dead = netip.AddrPort{}
		w.run(10 * time.Second)
		w.killBusiest(in[0])
		w.run(5 * time.Second)
		if gap := max(in[0].gap(in[1], since), in[1].gap(in[0], since)); gap > 1500*time.Millisecond {
			w.t.Errorf("failover took %v", gap)
		}
	})
}

// Its first ticket would soon have expired, and a lane that it added would then get no cookie.
func TestASeatedPartyChangesOverToATicketThatIsHoursNewer(t *testing.T) {
	w := newWorld(t, 1)
	in := w.gather(two...)
	a, since := in[0], w.Now()
	later := w.registrars[0].Welcome(w.now()+14*time.Hour, a.who, a.Hello())
	joined := false
	w.tap = func(_ *device, d wire.Datagram) {
		if _, m, _ := wire.ParseControl(d.Data); m != nil && m.Type() == wire.TypeJoin && !m.(wire.Join).Listen {
			joined = joined || bytes.Equal(m.(wire.Join).Ticket, later.Renewal.Ticket)
		}
	}
	later.Relays = nil
	a.Welcome(w.now(), later)
	w.run(time.Second)
	if w.talk(since, in...); !joined {
		t.Error("it did not join with the new ticket")
	}
}

// Two whose tokens have expired had their tickets renewed, and then gave up their places.
func TestTicketsThatWereLatelyRenewedDoNotHoldAStandby(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.standby = w.newRelay("b", spareAddr)
	var old []*intruder
	for slot, name := range []string{"x", "y"} {
		i := w.intruder(w.token(name, time.Second), wire.Slot(slot))
		w.registrars[0].Hello(w.now(), i.who, i.hello)
		r := w.registrars[0].Welcome(w.now(), i.who, i.hello).Renewal
		i.grant.Ticket, i.grant.Secret, old = r.Ticket, r.Secret, append(old, i)
	}
	w.restart(0)
	w.run(75 * time.Second)
	in := w.gather(two...)
	since := w.Now()
	w.squat(old[0], old[1], func() { w.killBusiest(in[0]) })
	if gap := in[0].gap(in[1], since); gap > 1500*time.Millisecond {
		t.Errorf("failover took %v", gap)
	}
}

// endAt ends the call as of some time.
func (w *world) endAt(at time.Duration) {
	w.group.Remove(w.now(), meet.Removal{Call: "c", At: int64(at / time.Second)})
}

// One registrar is cut off as the call is ended, and is the only one that the first party of the next visit can reach.
func TestTheNextVisitMeetsThoughARegistrarMissedTheEnding(t *testing.T) {
	need.Time(t)
	eachSeed(t, 20, func(w *world) {
		w.registrars[0].isolated = true
		w.run(2 * time.Second)
		w.endAt(w.now())
		w.run(2 * time.Second)
		in := append(w.apart(0, "a"), w.gather("b", "c")...)
		w.registrars[0].isolated = false
		w.run(3 * time.Second)
		w.talk(w.Now()-time.Second, in...)
	})
}

// Their tokens are newer than the ending, which came late.
func TestThoseWhoTalkInAVisitThatWasEndedStayAndStillHearOfRemovals(t *testing.T) {
	need.Time(t)
	eachSeed(t, 8, func(w *world) {
		at := w.now()
		w.run(2 * time.Second)
		in := w.gather(two...)
		w.run(2 * time.Second)
		since := w.Now()
		w.endAt(at)
		w.run(2 * meet.MaxWait)
		w.talk(since, in...)
		in[0].deaf, since = true, w.Now()
		w.remove("a")
		w.run(4 * time.Second)
		w.shutOut(since, in[0], in[1])
	})
}

// The registrars remember nobody, and the call is ended twice in a row.
func TestEveryVisitHearsOfItsEnding(t *testing.T) {
	need.Time(t)
	w := newWorld(t, 1)
	w.direct = true
	var endings []time.Duration
	for range 3 {
		w.run(time.Second)
		in := w.gather(two...)
		w.run(2 * meet.MaxWait)
		endings = append(endings, w.now()-time.Second, w.now())
		for i := range w.registrars {
			w.restart(i)
			for _, at := range endings {
				w.endAt(at)
			}
		}
		if w.run(3 * time.Second); in[0].Err() != endpoint.ErrCallEnded || in[1].Err() != endpoint.ErrCallEnded {
			t.Fatalf("they got %v and %v", in[0].Err(), in[1].Err())
		}
	}
}
