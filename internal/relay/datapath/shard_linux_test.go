package datapath

import (
	"bytes"
	"crypto/rand"
	"net/netip"
	"testing"
	"time"

	"github.com/pion/srtp/v3"

	"github.com/harborline/harborline/internal/protocol/table"
	"github.com/harborline/harborline/internal/protocol/ticket"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/envelope"
)

const start = 1000 * time.Hour

// A bench is a shard, with a card that has one datagram at a time and can send from the frame that it came in.
type bench struct {
	*testing.T
	plane Plane
	shard *Shard
	fleet ticket.FleetKey
	now   time.Duration

	lends    bool
	from     relay.Peer
	datagram []byte
	to       relay.Peer
	sent     map[relay.Peer][]byte
	inPlace  int
}

func newBench(t *testing.T, lends bool) *bench {
	b := &bench{T: t, fleet: ticket.NewFleetKey([]byte(rand.Text())), now: start, lends: lends}
	b.plane.Clock = func(time.Time) time.Duration { return b.now }
	b.plane.Relay = relay.New(start-time.Minute, relay.Config{ID: "r", Capacity: 1000, Web: table.Web{Seats: 4000}, Keys: []ticket.RelayKey{b.fleet.For("r")}})
	b.plane.Sessions = envelope.NewSessions(envelope.Config{Sessions: 4000})
	b.shard = NewShard(&b.plane, 0, b)
	return b
}

func (*bench) Waited(time.Time) time.Duration            { return 0 }
func (b *bench) Datagram(int) (relay.Peer, []byte, bool) { return b.from, b.datagram, b.lends }
func (b *bench) Add(datagram []byte, _ wire.Type)        { b.sent[b.to] = datagram }

func (b *bench) Room(_ time.Duration, to *Flow, spare []byte) ([]byte, bool) {
	if b.to = to.Peer; spare == nil {
		return make([]byte, 0, envelope.MaxDatagram), true
	}
	b.inPlace++
	return spare, true
}

type party struct {
	*bench
	peer    relay.Peer
	page    *envelope.Page // or nil
	bearer  ticket.Bearer
	header  wire.Header
	counter uint32
}

func (b *bench) seat(call uint32, slot wire.Slot, browser bool) *party {
	issued, secret := b.fleet.Issue(ticket.Ticket{Call: string(rune(call)), Seat: call, Slot: slot, Expiry: start + time.Hour})
	addr := netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(call >> 8), byte(call)}), 1000+uint16(slot))
	p := &party{bench: b, peer: relay.Peer{Addr: addr, Browser: browser}, header: wire.Header{From: wire.NewLane(slot, 0), Seat: call}}
	if p.bearer, _ = ticket.NewBearer(issued, secret, "r", 1); browser {
		p.shakeHands()
	}
	reply, _ := p.ask(wire.Knock{}).(wire.KnockReply)
	if _, ok := p.ask(wire.Join{Cookie: reply.Cookie}).(wire.Admit); !ok {
		b.Fatalf("slot %d of call %d was not admitted", slot, call)
	}
	return p
}

func (p *party) shakeHands() {
	random := func(n int) []byte { return []byte(rand.Text())[:n] }
	keys := srtp.SessionKeys{LocalMasterKey: random(16), LocalMasterSalt: random(12), RemoteMasterKey: random(16), RemoteMasterSalt: random(12)}
	p.page, _ = envelope.NewPage(keys)
	if err := p.plane.Sessions.AddPage(p.now, p.peer.Addr, keys); err != nil {
		p.Fatal(err)
	}
}

func (p *party) ask(m wire.Message) wire.Message {
	p.header.Counter++
	p.post(p.bearer.Request(nil, p.header, m))
	_, reply, _ := p.bearer.Reply(p.got())
	return reply
}

func (p *party) post(packet []byte) {
	p.from, p.datagram, p.sent = p.peer, bytes.Clone(packet), map[relay.Peer][]byte{}
	if p.page != nil {
		p.datagram = p.page.Seal(nil, packet)
	}
	before := bytes.Clone(p.datagram)
	if p.shard.Handle(p.bench, 1, time.Now()); !p.lends && !bytes.Equal(before, p.datagram) {
		p.Fatal("a datagram that was not lent was written to")
	}
}

// got returns what the last datagram brought the party, or nil.
func (p *party) got() []byte {
	if datagram := p.sent[p.peer]; p.page == nil || datagram == nil {
		return datagram
	}
	return p.page.Open(bytes.Clone(p.sent[p.peer]))
}

// reaches sends Media to some parties, and returns how many of them got it whole, each with its own stamp.
func (p *party) reaches(all ...*party) (n int) {
	p.counter++
	h := wire.Header{Type: wire.Media, From: p.header.From, Seat: p.header.Seat, Counter: p.counter}
	for _, to := range all {
		h.To |= to.header.From.Mask()
	}
	body := bytes.Repeat([]byte(rand.Text()), 10)
	packet := append(h.Append(nil), body...)
	p.bearer.Sign(packet)
	p.post(packet)
	for _, to := range all {
		if got := to.got(); len(got) == len(packet) && bytes.HasSuffix(got, body) && wire.ParseStamp(got).News.Newest == uint16(to.counter) {
			n++
		}
	}
	return n
}

func TestEveryMixOfPartiesGetsItsOwnCopyWhetherOrNotTheFrameIsLent(t *testing.T) {
	for mix := range 16 {
		b := newBench(t, mix&8 != 0)
		x, y, z := b.seat(1, 0, mix&1 != 0), b.seat(1, 1, mix&2 != 0), b.seat(1, 2, mix&4 != 0)
		for range 3 {
			if x.reaches(y, z) != 2 || y.reaches(x, z) != 2 || y.reaches(z) != 1 {
				t.Fatalf("mix %04b: a copy was lost or spoiled", mix)
			}
		}
		b.inPlace = 0
		fits := b.lends && (x.page != nil || z.page == nil)
		if x.reaches(y, z); (b.inPlace == 1) != fits || b.inPlace > 1 {
			t.Errorf("mix %04b: %d copies left in the frame that came", mix, b.inPlace)
		}
	}
}

func TestAShardLetsGoOfASessionThatHasEnded(t *testing.T) {
	b := newBench(t, true)
	page, native := b.seat(1, 0, true), b.seat(1, 1, false)
	if page.reaches(native)+native.reaches(page) != 2 {
		t.Fatal("the call does not work")
	}
	b.plane.Sessions.Close()
	if page.reaches(native)+native.reaches(page) != 0 {
		t.Error("the ended session still carries packets")
	}
	page.counter = 1 // the last that reached the relay
	page.shakeHands()
	if native.reaches(page) != 1 || page.reaches(native) != 1 {
		t.Error("a new session at the same address does not work")
	}
}

func TestAShardGrowsForItsCallsAndForgetsThoseThatAreIdle(t *testing.T) {
	b := newBench(t, true)
	var calls [][2]*party
	for call := range uint32(2 * spareFlows) {
		calls = append(calls, [2]*party{b.seat(call+1, 0, true), b.seat(call+1, 1, call%2 == 0)})
	}
	talk := func(calls [][2]*party) {
		for i, c := range calls {
			if c[0].reaches(c[1])+c[1].reaches(c[0]) != 2 {
				t.Fatalf("call %d does not work", i)
			}
		}
	}
	if talk(calls); len(b.shard.flows.all) != 2*len(calls) {
		t.Errorf("%d calls have %d flows", len(calls), len(b.shard.flows.all))
	}
	for range mostIdle + 1 {
		b.now += tidyEvery
		talk(calls[100:110])
	}
	if len(b.shard.flows.all) != 20 {
		t.Errorf("ten calls that talk have %d flows", len(b.shard.flows.all))
	}
	talk(calls)
}

func TestAShardWithNoRoomForFlowsStillForwards(t *testing.T) {
	b := newBench(t, true)
	b.shard.flows.most = 2
	b.shard.flows.resize(2)
	x, y, z := b.seat(1, 0, true), b.seat(1, 1, true), b.seat(1, 2, true)
	for range 3 {
		if x.reaches(y, z)+y.reaches(x, z)+z.reaches(x, y) != 6 || len(b.shard.flows.all) != 1 {
			t.Fatalf("a copy was lost, or it keeps %d flows", len(b.shard.flows.all))
		}
	}
}

func TestStrangersLeaveNothingInAShard(t *testing.T) {
	b := newBench(t, true)
	for port := range uint16(100) {
		stranger := &party{bench: b, peer: relay.Peer{Addr: netip.AddrPortFrom(netip.IPv6Loopback(), port), Browser: port%2 == 0}}
		b.now += time.Millisecond
		stranger.post(append(wire.Header{Type: wire.Feedback, Seat: 7}.Append(nil), make([]byte, 100)...))
		if noticed := stranger.got() != nil; noticed == stranger.peer.Browser {
			t.Fatalf("%+v had a Notice: %v", stranger.peer, noticed)
		}
	}
	if n := len(b.shard.flows.all); n > 0 {
		t.Errorf("it keeps %d flows", n)
	}
}

func TestWorkersGoHomeOnlyWhileTheirCoresAreBusyAndEvenlyFed(t *testing.T) {
	h, counts := homes{cores: []int{1, 2}}, make([]uint64, 3)
	for i, step := range []struct {
		came [3]uint64 // in thousands, in a second
		home bool
	}{
		{[3]uint64{0, 50, 50}, false}, // it has nothing to compare with
		{[3]uint64{0, 15, 15}, false},
		{[3]uint64{0, 100, 0}, false},
		{[3]uint64{200, 50, 50}, false},
		{[3]uint64{0, 75, 25}, false},
		{[3]uint64{0, 55, 45}, true},
		{[3]uint64{0, 75, 25}, true},
		{[3]uint64{0, 15, 15}, true},
		{[3]uint64{0, 5, 5}, false},
	} {
		counts = []uint64{counts[0] + 1000*step.came[0], counts[1] + 1000*step.came[1], counts[2] + 1000*step.came[2]}
		if h.taken.Store(h.suit(time.Duration(i)*time.Second, counts)); h.taken.Load() != step.home {
			t.Errorf("step %d: with %v, at home is %v", i, step.came, !step.home)
		}
	}
}
