package datapath

import (
	"net/netip"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A Source is a queue of datagrams.
type Source interface {
	// Waited is about the batch's first datagram. The others are taken to be as old.
	Waited(now time.Time) time.Duration
	// Datagram returns one of the batch in hand. If it is lent, it may be overwritten, and lasts until the sinks have been flushed.
	Datagram(i int) (from relay.Peer, datagram []byte, lent bool)
}

// A Sink lends a shard the memory that its datagrams leave from, so that an envelope is sealed straight into it.
type Sink interface {
	// Room reports whether it takes a peer's datagrams, and returns the buffer to append the next to. With nil, it has counted that one as lost.
	// spare, unless it is nil, is such a buffer in the frame that a Source lent. A sink that can send from there returns it, and so saves a copy.
	Room(now time.Duration, to *Flow, spare []byte) (room []byte, takes bool)
	// Add takes what was appended to the last Room, and the type of the packet within that.
	Add(datagram []byte, of wire.Type)
}

// A Shard takes batches of datagrams from their source to their sinks, and allocates nothing for them. It belongs to one goroutine.
// All that it needs of a peer is in a Flow of its own, so it shares with other shards only a call's seat and a session's counters.
type Shard struct {
	intake
	// sinks are offered each packet in order.
	sinks    []Sink
	flows    flows
	overload overload
	arrivals [BatchSize]arrival

	// The rest is about the datagram in hand.
	inHand *arrival
	// opened is receive, for envelopes. As a value it would be allocated for each.
	opened func(netip.AddrPort, []byte) bool
	// copies are those that the relay has made of packet. They are sealed once it has let go of the seat, and the last in place.
	packet  []byte
	copies  []stamped
	scratch [envelope.MaxDatagram + lineSize]byte
}

// An arrival is one datagram of a batch. Until its turn, flow is a guess.
type arrival struct {
	from     relay.Peer
	datagram []byte
	lent     bool
	hash     uint32
	flow     *Flow
}

// A stamped is one copy's header.
type stamped struct {
	to     relay.Peer
	header [wire.HeaderSize]byte
}

// NewShard returns one for about so many calls.
func NewShard(p *Plane, calls int, sinks ...Sink) *Shard {
	s := &Shard{sinks: sinks, flows: newFlows(calls), copies: make([]stamped, 0, wire.Places*wire.LanesPerParty)}
	s.Plane, s.out = p, s.add
	s.opened = func(_ netip.AddrPort, packet []byte) bool { return s.receive(s.inHand.from, packet) }
	return s
}

// Handle forwards the n datagrams that a source had in hand by the time took. The caller then flushes the sinks.
func (s *Shard) Handle(in Source, n int, took time.Time) { s.handle(in, &s.overload, n, took) }

func (s *Shard) handle(in Source, queue *overload, n int, took time.Time) {
	if n == 0 {
		*queue, s.pressure = overload{}, calm
		return
	}
	waited := in.Waited(took)
	fresh := s.begin(took, n, waited)
	if s.pressure = s.Plane.judge(queue, took, waited, n == BatchSize); fresh {
		s.flows.tidy(s.now)
		s.takeAll(in, s.arrivals[:n])
	}
}

// takeAll asks for each thing a pass before it needs it: the index, the flows, and then what the next datagram will touch.
func (s *Shard) takeAll(in Source, batch []arrival) {
	t := &s.flows
	for i := range batch {
		a := &batch[i]
		a.from, a.datagram, a.lent = in.Datagram(i)
		a.hash = t.hash(a.from)
		prefetch.Value(&t.index[t.home(a.hash)])
	}
	batch[0].fetchDatagram()
	for i := range batch {
		a := &batch[i]
		if a.flow, _ = t.probe(a.hash, t.home(a.hash)); a.flow != nil {
			prefetch.Value(&a.flow.flowHead)
		}
	}
	batch[0].fetchState()
	for i := range batch {
		a, next := &batch[i], &batch[min(i+1, len(batch)-1)]
		if next != a {
			next.fetchDatagram()
		}
		if s.take(a); next != a { // a core awaits only some twenty lines at once, so the rest are asked for now
			next.fetchState()
		}
		s.sendCopies(a)
	}
}

func (a *arrival) fetchState() {
	if a.flow != nil {
		a.flow.footprint.Fetch()
	}
}

func (a *arrival) fetchDatagram() {
	if a.lent {
		prefetch.Room(a.datagram)
	} else {
		prefetch.Bytes(a.datagram)
	}
}

// take gives a datagram to the relay.
func (s *Shard) take(a *arrival) {
	s.inHand, s.kept = a, wire.Header{}
	if a.flow == nil || a.flow.Peer != a.from {
		a.flow = s.flows.find(a.from)
	}
	room := a.datagram
	if !a.lent {
		room = s.scratch[:len(a.datagram)]
	}
	if !a.from.Browser || envelope.Holds(a.datagram) == 0 {
		copy(room, a.datagram)
		s.intake.take(a.from, room)
		return
	}
	if s.shedsUnopened(a.datagram) {
		return
	}
	if a.flow == nil || !a.flow.link.Opens() {
		a.flow = s.link(a.flow, a.from)
	}
	if a.flow != nil {
		s.Plane.Sessions.OpenBy(&a.flow.link, s.now, a.from.Addr, room, a.datagram, s.opened)
	}
}

// link returns a browser's flow, which is f unless that is nil, with a hold on its session. It returns nil if there is no session.
func (s *Shard) link(f *Flow, of relay.Peer) *Flow {
	isNew := f == nil
	if isNew {
		f = s.flows.blank(of)
	}
	if !s.Plane.Sessions.Link(&f.link, of.Addr) {
		return nil
	}
	if f.traced = false; isNew {
		s.flows.keep()
	}
	return f
}

// add is the relay's Send.
func (s *Shard) add(to relay.Peer, packet []byte) {
	switch {
	case to.TLS:
		s.Send(to, packet)
	case wire.Type(packet[0]).Sealed():
		s.packet, s.copies = packet, append(s.copies, stamped{to, [wire.HeaderSize]byte(packet)})
	default:
		s.emit(s.flowTo(s.flows.find(to), to, false), packet, nil)
	}
}

// sendCopies sends what the relay has made of a datagram.
func (s *Shard) sendCopies(a *arrival) {
	var likely [len(flowHead{}.receivers)]uint32
	if a.flow != nil {
		likely, a.flow.idle = a.flow.receivers, 0
	}
	for i := range s.copies {
		c := &s.copies[i]
		*(*[wire.HeaderSize]byte)(s.packet) = c.header
		var spare []byte
		if a.lent && i == len(s.copies)-1 {
			spare = roomAround(s.packet, a, c.to)
		}
		s.emit(s.flowTo(s.among(&likely, c.to), c.to, true), s.packet, spare)
	}
	s.copies = s.copies[:0]
	if untraced := a.flow == nil || !a.flow.traced; untraced && s.kept.Type.Sealed() {
		s.trace(a.from)
	}
}

// roomAround returns the buffer in a datagram that would have the packet just where it is, or nil if there is none for this peer.
func roomAround(packet []byte, a *arrival, to relay.Peer) []byte {
	switch {
	case !to.Browser:
		return packet[:0]
	case a.from.Browser:
		return a.datagram[cap(a.datagram)-cap(packet)-envelope.HeaderSize:][:0]
	}
	return nil
}

// among returns a peer's flow, or nil. It looks first in some likely places.
func (s *Shard) among(likely *[len(flowHead{}.receivers)]uint32, of relay.Peer) *Flow {
	for _, place := range likely {
		if int(place) < len(s.flows.all) && s.flows.all[place].Peer == of {
			return &s.flows.all[place]
		}
	}
	return s.flows.find(of)
}

// flowTo readies a peer's flow, which may be nil, to be sent to. It returns nil for a browser that has gone.
// Anyone can draw a reply, so a native peer's is kept only if it is seated.
func (s *Shard) flowTo(f *Flow, to relay.Peer, seated bool) *Flow {
	if to.Browser && (f == nil || !f.link.Seals()) {
		return s.link(f, to)
	}
	if f != nil {
		return f
	}
	if f = s.flows.blank(to); seated {
		s.flows.keep()
	}
	return f
}

func (s *Shard) emit(to *Flow, packet, spare []byte) {
	if to == nil {
		s.Plane.Meter.Drop(Unsent, 1)
		return
	}
	to.idle = 0
	kind := wire.Type(packet[0])
	for _, out := range s.sinks {
		room, takes := out.Room(s.now, to, spare)
		switch {
		case !takes:
			continue
		case room == nil:
		case to.Peer.Browser:
			out.Add(to.link.Seal(room, packet), kind)
		default:
			out.Add(append(room, packet...), kind)
		}
		return
	}
}

// trace notes what the packet that was just forwarded touched.
func (s *Shard) trace(from relay.Peer) {
	f := s.flowTo(s.flows.find(from), from, true)
	if f == nil {
		return
	}
	f.footprint, f.traced = prefetch.List{}, true
	f.link.Footprint(true, &f.footprint)
	n := 0
	s.Plane.Relay.Footprint(s.kept.Seat, s.kept.From, &f.footprint, func(peer relay.Peer) {
		if to := s.flows.find(peer); to != nil && n < len(f.receivers) {
			f.receivers[n], n = s.flows.placeOf(to), n+1
			f.footprint.Read(unsafe.Pointer(to), lineSize)
			to.link.Footprint(false, &f.footprint)
			prefetch.Read(&f.footprint, &to.hop)
		}
	})
}
