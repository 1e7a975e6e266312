package relay

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/wire"
)

var prices = Prices{2 * time.Microsecond, 4 * time.Microsecond, 5 * time.Microsecond, 20 * time.Microsecond, 25 * time.Microsecond}

// budgeted is a relay whose cores carry 100 typical native calls, though it declares far more.
func budgeted(t *testing.T, share float64) *rig {
	return newRig(t, Config{Capacity: 1000, Reserve: 50, AddressShare: share, Prices: prices, Budget: Cost{Cores: 100 * prices.Typical(ByKernel).Cores}})
}

// call seats a call's parties in turn, and returns them. If one is refused, all leave, and it returns none.
func (r *rig) call(seat uint32, size int, p wire.Priority, dress func(*Peer)) (parties []*caller) {
	for slot := range wire.Slot(size) {
		c := r.caller(seat, slot)
		if dress(&c.peer); !admitted(c.join(p)) {
			for _, c := range parties {
				c.ask(wire.Leave{})
			}
			return nil
		}
		parties = append(parties, c)
	}
	return parties
}

// fill seats calls until one is refused.
func (r *rig) fill(size int, p wire.Priority, dress func(*Peer)) (calls [][]*caller) {
	for {
		call := r.call(r.addrs, size, p, dress)
		if call == nil {
			return calls
		}
		calls = append(calls, call)
	}
}

func overUDP(*Peer)   {}
func overTLS(p *Peer) { p.TLS = true }

func TestASeatIsChargedForItsPartiesAndTheirWays(t *testing.T) {
	for name, c := range map[string]struct {
		size        int
		dress       func(*Peer)
		least, most int
	}{
		"pairs":              {2, overUDP, 138, 143},
		"fours":              {4, overUDP, 30, 33},
		"fours and an extra": {5, overUDP, 11, 13},
		"eights":             {8, overUDP, 6, 7},
		"pairs over TLS":     {2, overTLS, 12, 14},
		"fours over TLS":     {4, overTLS, 3, 3},
	} {
		r := budgeted(t, 0)
		if load := r.Load(); load.Capacity != 100 || load.Reserve != 5 {
			t.Fatalf("it begins with %+v, want 100 seats and a reserve of 5", load)
		}
		calls := r.fill(c.size, wire.NewCall, c.dress)
		if len(calls) < c.least || len(calls) > c.most {
			t.Errorf("it took %d %s, want %d to %d", len(calls), name, c.least, c.most)
		}
		if refused := r.Strain().Refused; refused[table.NoCores] != 1 || len(refused) != 1 {
			t.Errorf("%s: it tells of the refusals %v", name, refused)
		}
		for _, call := range calls {
			for _, party := range call {
				party.ask(wire.Leave{})
			}
		}
		if load := r.Load(); load.Capacity != 100 || load.Calls != 0 {
			t.Errorf("once the %s have left it has %+v", name, load)
		}
	}
}

func TestThePopulationsCallsCostWhatATypicalOneDoes(t *testing.T) {
	var mean Cost
	for size, share := range map[wire.Slot]float64{2: 0.75, 3: 0.17, 4: 0.08} {
		var c cast
		for slot := range size {
			c = c.with(slot, Peer{Browser: true}, false)
		}
		mean = mean.plus(share, prices.call(c).full)
	}
	for i, want := range prices.Typical(ByEnvelope).parts() {
		if got := mean.parts()[i]; math.Abs(got/want-1) > 1e-9 {
			t.Errorf("%s: %v, want %v", causes[i], got, want)
		}
	}
}

func TestAPongSpeaksOfTheAskersOwnWay(t *testing.T) {
	r := budgeted(t, 0)
	for seat := range uint32(92) {
		r.seated(seat, 0)
	}
	cheap, dear := r.caller(100, 0), r.caller(101, 0)
	dear.peer.TLS = true
	if a, b := cheap.ping().Admits, dear.ping().Admits; a != wire.NewCall || b != wire.NoRoom {
		t.Errorf("with eight typical seats left, UDP is told %v and TLS %v", a, b)
	}
	if admitted(dear.join(wire.Failover)) || !admitted(cheap.join(wire.NewCall)) {
		t.Error("it does not do as it said")
	}
}

func TestCallsUnderWayGrowOnAFullRelayButNotWithoutBound(t *testing.T) {
	r := budgeted(t, 0)
	calls := r.fill(2, wire.Failover, overUDP)
	if !admitted(r.caller(calls[0][0].seat, 2).join(wire.NewCall)) {
		t.Error("a third party was refused")
	}
	var last *caller
	fell := 0
	for _, call := range calls[1:] {
		last = call[0]
		if last.peer.TLS = true; !admitted(last.join(wire.Failover)) {
			break
		}
		fell++
	}
	if used := r.Strain().Used; fell < 2 || used > 1+overdraft {
		t.Errorf("%d fell back to TLS, and the calls take %v of the budget", fell, used)
	}
	if last.peer.TLS = false; !last.reaches(calls[1+fell][1]) {
		t.Error("a refusal cost a party the lane that it had")
	}
	if last.peer = r.newPeer(); !admitted(last.join(wire.Failover)) {
		t.Error("a change of address, which costs nothing, was refused")
	}
}

func TestANewCallsSecondPartyLeavesTheReserveAlone(t *testing.T) {
	r := budgeted(t, 0)
	for seat := range uint32(94) {
		r.seated(seat, 0)
	}
	second := r.caller(0, 1)
	if second.peer.TLS = true; admitted(second.join(wire.NewCall)) || !admitted(second.join(wire.Failover)) {
		t.Error("only a call under way should get the reserve")
	}
}

func TestAListenerIsChargedToo(t *testing.T) {
	r := budgeted(t, 0)
	listener := r.caller(1, 1)
	listener.peer.TLS = true
	listener.ask(wire.Join{Listen: true, Cookie: listener.ping().Cookie})
	if r.seated(1, 0); r.Load().Capacity > 97 {
		t.Errorf("it still declares %d seats", r.Load().Capacity)
	}
}

func TestAHeavyCallIsChargedAtItsOwnWaysPriceUntilItSlowsDown(t *testing.T) {
	r := budgeted(t, 0)
	pair := r.call(1, 2, wire.NewCall, overTLS)
	booked := r.Strain().Used
	for range 4 {
		for range 450 { // three times what a typical party sends in a tick
			pair[0].reaches(pair[1])
			pair[1].reaches(pair[0])
		}
		r.now += tickEvery - 900*wire.ClockStep
		r.Tick(r.now, r.send)
	}
	if used := r.Strain().Used; used < 2.8*booked || used > 3.6*booked {
		t.Errorf("it was booked at %v, and is charged %v", booked, used)
	}
	r.wait(2*time.Minute, func() { pair[0].ping(); pair[1].ping() })
	if used := r.Strain().Used; used != booked {
		t.Errorf("two minutes after it fell quiet it is charged %v, want %v", used, booked)
	}
}

func TestOneAddressTakesItsShareOfTheBudget(t *testing.T) {
	r := budgeted(t, DefaultAddressShare)
	calls := r.fill(3, wire.NewCall, func(p *Peer) { p.Addr = netip.AddrPortFrom(netip.MustParseAddr("192.0.2.1"), uint16(r.addrs)) })
	if strain := r.Strain(); len(calls) != fewSeats || strain.Refused[table.OverShare] != 1 {
		t.Errorf("it took %d calls of three, and the relay says %+v", len(calls), strain)
	}
}

func TestRefusalsAreRecentForAboutAMinute(t *testing.T) {
	r := newRig(t, Config{Capacity: 10})
	r.Drain(true)
	r.caller(1, 0).join(wire.NewCall)
	if r.wait(refusalsKept); r.Entry().Strain.Refused[table.Leaving] != 1 {
		t.Errorf("it says %+v", r.Entry().Strain)
	}
	if r.wait(refusalsKept); r.Entry().Strain.Refused != nil || r.Refusals()[table.Leaving] != 1 {
		t.Errorf("it still says %+v, and counts %v", r.Entry().Strain, r.Refusals())
	}
}
