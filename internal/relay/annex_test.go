package relay

import (
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/meet"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
)

// device is holder n, with a token of its own unless it is given another's.
func (r *rig) device(n, token byte, slot wire.Slot) *caller {
	return r.holder(ticket.Ticket{
		Call: "c1", Seat: 1, Slot: slot, Holder: [8]byte{7: n}, Token: ticket.Token{Party: uint32(token), Issued: 1}, Expiry: epoch + 2*ticket.Grace,
	}, uint64(n))
}

// name joins, naming holders by slot, and goes on to use the number that it is told.
func (c *caller) name(hears ...uint64) wire.Message {
	m := wire.Join{Cookie: c.ping().Cookie}
	copy(m.Hears[:], hears)
	reply := c.ask(m)
	if admit, ok := reply.(wire.Admit); ok {
		c.seat = max(admit.Annex, 1)
	}
	return reply
}

// twoPairs seats holders 1 and 2, and then 3 and 4 in the same slots.
func twoPairs(t *testing.T, capacity int) (r *rig, x, y, a, b *caller) {
	r = newRig(t, Config{Capacity: capacity})
	x, y, a, b = r.device(1, 1, 0), r.device(2, 2, 1), r.device(3, 3, 0), r.device(4, 4, 1)
	x.name(0, 2)
	y.name(1)
	a.name(0, 4)
	b.name(3)
	return r, x, y, a, b
}

func TestTwoPairsInTheSameSlotsAreBothCarried(t *testing.T) {
	r, x, y, a, b := twoPairs(t, 4)
	r.wait(20*time.Second, func() { x.ping(); y.ping(); a.ping(); b.ping() })
	if !x.reaches(y) || !y.reaches(x) || !a.reaches(b) || !b.reaches(a) || x.reaches(b) || a.reaches(y) || r.Load().Calls != 2 {
		t.Fatalf("they are not two calls: %+v", r.events)
	}
	r.Summon(r.now, []meet.Summons{{Seat: 1, ID: 7}}, r.send)
	if got, _ := a.last().(wire.Notice); got.Cookie.Tag != 7 {
		t.Errorf("the annex missed a summons: %+v", got)
	}
	r.Void(r.now, []meet.Summons{{Seat: 1, Void: []ticket.Token{{Party: 4, Issued: 1}}}})
	if b.name(3); a.reaches(b) || b.reaches(a) {
		t.Error("a party that was removed is still in the annex")
	}
	if a.ask(wire.Leave{}); r.Load().Calls != 1 || !x.reaches(y) {
		t.Errorf("after a Leave: %+v", r.events)
	}
}

func TestAnAnnexGoesBackWithNoPacketLost(t *testing.T) {
	r, x, y, a, b := twoPairs(t, 4)
	early := a.sealed(wire.Media, 100, b.lane.Mask())
	a.deliver(a.peer, slices.Clone(early))
	x.ask(wire.Leave{})
	y.ask(wire.Leave{})
	r.wait(time.Second)
	if !a.reaches(b) || !b.reaches(a) || a.ping().Annex != 0 || r.Load().Calls != 1 {
		t.Fatalf("they are not back: %+v", r.events)
	}
	if why := a.deliver(a.peer, early); why != Replayed {
		t.Errorf("a replay was %v", why)
	}
	a.name(0, 4)
	b.name(3)
	if r.wait(10*time.Second, func() { a.ping(); b.ping() }); r.families.any.Load() || len(r.families.byID) > 0 || !a.reaches(b) {
		t.Error("the annex is not forgotten")
	}
}

func TestATokenOpensOneAnnexAndEntersNoOther(t *testing.T) {
	r, _, _, a, b := twoPairs(t, 20)
	for n := range byte(10) {
		r.device(10+n, 9, 0).name(0, 4)
	}
	if !a.reaches(b) || !b.reaches(a) || r.Load().Calls != 3 {
		t.Errorf("%d seats are taken", r.Load().Calls)
	}
	if got, _ := r.device(30, 30, 0).name().(wire.Refuse); got.Why != wire.SlotTaken {
		t.Errorf("one that names nobody got %+v", got)
	}
}

// The squatter is moved to its friend's annex, so its slot beside b stays empty for a while.
func TestASlotThatIsKeptForOneWhoMovedKeepsNobodyFromItsPeer(t *testing.T) {
	r := newRig(t, Config{Capacity: 4})
	a, b := r.device(3, 3, 0), r.device(4, 4, 1)
	b.name(3)
	r.device(1, 1, 0).name(0, 0, 0, 2)
	r.device(5, 5, 2).name(0, 0, 0, 6)
	r.device(6, 6, 3).name(0, 0, 5)
	r.device(2, 2, 3).name(1)
	if reply := a.name(0, 4); !a.reaches(b) || !b.reaches(a) {
		t.Errorf("the pair is not carried: %+v", reply)
	}
}

// The pair has been in a's annex, and was moved back. Then both left, and a squatter took a's slot.
func TestAPartyIsNotKeptFromItsPeerByItsOwnTrace(t *testing.T) {
	r, x, y, a, b := twoPairs(t, 4)
	x.ask(wire.Leave{})
	y.ask(wire.Leave{})
	r.wait(time.Second)
	a.seat, b.seat = 1, 1
	a.ask(wire.Leave{})
	b.ask(wire.Leave{})
	r.wait(time.Second)
	r.device(5, 5, 0).name(0, 0, 6)
	r.device(6, 6, 2).name(5)
	a.name(0, 4)
	if b.name(3); !a.reaches(b) || !b.reaches(a) {
		t.Errorf("the pair is not carried: %+v", r.events)
	}
}

// A third party hears b, and a rival in a's slot. The three have come together in the annex that a opened and left.
func TestAFriendsFriendDoesNotKeepAPartyFromItsPeer(t *testing.T) {
	r, _, _, a, b := twoPairs(t, 6)
	a.seat = 1
	a.ask(wire.Leave{})
	r.device(7, 7, 2).name(0, 0, 0, 8)
	r.device(8, 8, 3).name(0, 0, 7)
	b.seat = 1
	b.name(3, 0, 5)
	r.device(5, 5, 2).name(6, 4)
	r.wait(time.Second)
	r.device(6, 6, 0).name(0, 0, 5)
	if reply := a.name(0, 4); !a.reaches(b) || !b.reaches(a) {
		t.Errorf("the pair is not carried: %+v", reply)
	}
}

// Thieves have copies of both of a pair's tokens. With two other tokens they take its slots, and then both of its annexes.
func TestCopiesOfAPairsTokensDoNotKeepItFromARelay(t *testing.T) {
	need.Fix(t, "P1b")
	r := newRig(t, Config{Capacity: 20})
	for n, token := range []byte{1, 2, 3, 4, 4, 3} {
		first := byte(n &^ 1)
		hears := []uint64{uint64(10 + first), uint64(11 + first)}
		r.device(10+byte(n), token, wire.Slot(n%2^n/4)).name(hears[n/4], hears[1-n/4])
	}
	a, b := r.device(3, 3, 0), r.device(4, 4, 1)
	a.name(0, 4)
	if b.name(3); !a.reaches(b) {
		t.Error("the pair is not carried")
	}
}

// A Join that opened an annex is recorded, and sent again from its address when all have left.
func TestAJoinOfAnAnnexIsNotTakenAgainByTheCallsOwnSeat(t *testing.T) {
	r := newRig(t, Config{Capacity: 4})
	x, y, a := r.device(1, 1, 0), r.device(2, 2, 1), r.device(3, 3, 0)
	x.name(0, 2)
	y.name(1)
	join := a.request(wire.Join{Cookie: a.ping().Cookie, Hears: [wire.MaxParties]uint64{1: 4}})
	a.deliver(a.peer, slices.Clone(join))
	for _, c := range []*caller{a, x, y} {
		c.ask(wire.Leave{})
	}
	if a.deliver(a.peer, join); r.Load().Calls != 0 {
		t.Errorf("it took a seat: %+v", r.events)
	}
}

// Its Leave was lost, and its new slot is taken where its old one is.
func TestADeviceThatChangesSlotsIntoAnAnnexCanJoinAgain(t *testing.T) {
	r := newRig(t, Config{Capacity: 4})
	r.device(1, 1, 0).name(0, 2)
	r.device(2, 2, 1).name(1)
	r.device(3, 3, 2).name()
	moved := r.device(3, 3, 0)
	for range 2 {
		if got, _ := moved.name(0, 4).(wire.Admit); got.Annex == 0 {
			t.Fatalf("it got %+v", got)
		}
	}
}

// Twelve devices join, leave and send from goroutines of their own, naming anyone, while the relay ticks.
func TestAnnexesAreCountedWhateverHappensAtOnce(t *testing.T) {
	r := New(epoch, Config{ID: "a", Capacity: 6, Keys: []ticket.RelayKey{fleet.For("a")}})
	var clock atomic.Int64
	now := func() time.Duration { return epoch + time.Duration(clock.Add(int64(5*time.Millisecond))) }
	var all sync.WaitGroup
	for n := range byte(12) {
		c, draw := (&rig{addrs: uint32(n)}).device(n+1, n+1, wire.Slot(n%4)), rand.New(rand.NewPCG(uint64(n), 1))
		all.Go(func() {
			for range 1000 {
				m := wire.Join{Cookie: r.gate.Load().Cookie(now(), c.peer.Addr, false), Priority: wire.Failover}
				m.Hears[draw.IntN(4)], m.Awaits[draw.IntN(4)] = draw.Uint64N(13), draw.Uint64N(13)
				for _, packet := range [][]byte{c.request(m), c.request(wire.Ping{}), c.sealed(wire.Media, 100, 0xffff), c.request(wire.Leave{})}[:1+draw.IntN(4)] {
					r.Receive(now(), c.peer, packet, func(Peer, []byte) {})
				}
				if n == 0 {
					r.Tick(now(), func(Peer, []byte) {})
				}
			}
		})
	}
	all.Wait()
	r.Tick(now()+time.Minute, func(Peer, []byte) {})
	if r.Load().Calls != 0 || len(r.families.byID) > 0 {
		t.Errorf("%d seats and %d numbers are left", r.Load().Calls, len(r.families.byID))
	}
}

// Holders 1 and 2 are the pair, and both hear 3. They await 4, which has left a note. 5 takes the slot of 3, and 6 that of 2 in an annex.
func TestLiarsLureNobodyAwayFromItsPeer(t *testing.T) {
	r := newRig(t, Config{Capacity: 20})
	a, b, m, awaited, z, y := r.device(1, 1, 0), r.device(2, 2, 1), r.device(3, 3, 2), r.device(4, 4, 3), r.device(5, 5, 2), r.device(6, 6, 1)
	z.name(0, 0, 0, 4)
	awaited.name(1, 0, 5)
	name := func(c *caller, hears [wire.MaxParties]uint64) {
		if admit, ok := c.ask(wire.Join{Cookie: c.ping().Cookie, Hears: hears, Awaits: [wire.MaxParties]uint64{3: 4}}).(wire.Admit); ok {
			c.seat = max(admit.Annex, 1)
		}
	}
	pair := func() {
		name(a, [wire.MaxParties]uint64{1: 2, 2: 3})
		name(b, [wire.MaxParties]uint64{0: 1, 2: 3})
	}
	pair()
	y.name(0, 0, 3)
	m.name(0, 6)
	m.name(1)
	r.wait(10*time.Second, func() { pair(); m.ping(); awaited.ping(); z.ping(); y.ping() })
	if !a.reaches(b) || !b.reaches(a) {
		t.Error("the pair is parted")
	}
}

// Ten devices come, go and name anyone. Wherever that leaves two who name each other, each reaches the other and is told of it, and nobody reaches into another seat unasked.
func TestAnyTwoWhoNameEachOtherAreCarried(t *testing.T) {
	apart := 0
	for seed := range uint64(8) {
		r, draw := newRig(t, Config{Capacity: 40}), rand.New(rand.NewPCG(seed, 1))
		var all [10]*caller
		var hears [10][wire.MaxParties]uint64
		for n := range all {
			all[n] = r.device(byte(n+1), byte(n+1), wire.Slot(n%4))
		}
		for range 60 {
			n, m := draw.IntN(10), draw.IntN(10)
			hears[n][m%4], hears[m][n%4] = uint64(m+1), uint64(n+1)
			all[n].name(hears[n][:]...)
			all[m].name(hears[m][:]...)
			if c := all[draw.IntN(10)]; draw.IntN(4) == 0 {
				c.seat = 1
				c.ask(wire.Leave{})
			}
			r.wait(100 * time.Millisecond)
			for n, a := range all {
				for m, b := range all {
					from, to := a.ping(), b.ping()
					if !from.Seated || !to.Seated || n%4 == m%4 || from.Annex == to.Annex {
						continue
					}
					friends := hears[n][m%4] == uint64(m+1) && hears[m][n%4] == uint64(n+1)
					if a.reaches(b) != friends || friends && !from.Lanes.Has(b.lane) {
						t.Fatalf("seed %d: %d and %d are friends: %v, and the lanes are %x", seed, n+1, m+1, friends, from.Lanes)
					} else if friends {
						apart++
					}
				}
			}
		}
	}
	if apart == 0 {
		t.Error("the test shows nothing")
	}
}

// The same ten send to every lane, and are removed one by one. All ask for their seats back, and each packet is sent twice.
func TestNothingPassesBetweenSeatsTwiceOrToOrFromOneThatWasRemoved(t *testing.T) {
	across := 0
	for seed := range uint64(8) {
		r, draw := newRig(t, Config{Capacity: 40}), rand.New(rand.NewPCG(seed, 2))
		var all [10]*caller
		var hears [10][wire.MaxParties]uint64
		var removed [10]bool
		for n := range all {
			all[n] = r.device(byte(n+1), byte(n+1), wire.Slot(n%4))
		}
		for step := range 80 {
			n, m := draw.IntN(10), draw.IntN(10)
			hears[n][m%4], hears[m][n%4] = uint64(m+1), uint64(n+1)
			all[n].name(hears[n][:]...)
			all[m].name(hears[m][:]...)
			if r.wait(100 * time.Millisecond); step > 30 && step%6 == 0 {
				removed[n] = true
				r.Void(r.now, []meet.Summons{{Seat: 1, Void: []ticket.Token{{Party: uint32(n + 1), Issued: 1}}}})
			}
			for n, a := range all {
				for _, b := range all {
					b.take()
				}
				packet := a.sealed(wire.Media, 100, ^wire.Mask(0))
				r.deliver(a.peer, slices.Clone(packet))
				r.deliver(a.peer, packet)
				for m, b := range all {
					got := len(b.take())
					if m != n && (got > 1 || got > 0 && (removed[n] || removed[m])) {
						t.Fatalf("seed %d: %d got %d from %d, and those removed are %v", seed, m+1, got, n+1, removed)
					} else if m != n && got > 0 && a.ping().Annex != b.ping().Annex {
						across++
					}
				}
			}
		}
	}
	if across == 0 {
		t.Error("the test shows nothing")
	}
}
