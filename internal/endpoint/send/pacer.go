package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/wire"
)

const never = time.Duration(1 << 62)

const (
	// A frame leaves as a train, faster than the link, so that its arrival measures the link.
	// Both figures are the control study's.
	trainSpeed = 2.0
	leastPace  = 4_800_000.0 / 8
)

// In a group, packets are held back for one part in holdOneIn of the time, which can be saved up over mostHeld.
const (
	holdOneIn = 3
	mostHeld  = 60 * time.Millisecond
)

// A pacer spaces packets out into trains.
type pacer struct {
	queue []outgoing
	free  time.Duration // when the next may leave
	// heldUntil is up to when the time allowed for holding packets back has been spent.
	heldUntil time.Duration

	// Scratch space.
	body   []byte
	aboard []*cargo
	group  []*peer
}

// An outgoing is a packet's tail. Audio joins it, and its path is chosen, as it leaves.
type outgoing struct {
	tail  body.Media
	cargo *cargo // nil for padding
	to    slots
	held  bool
}

func (o outgoing) size() int { return len(o.tail.Data) + body.Overhead }

func (q *pacer) add(o outgoing) {
	if o.cargo != nil {
		o.cargo.queued |= o.to
	}
	q.queue = append(q.queue, o)
}

// waiting is the bytes queued for a party.
func (q *pacer) waiting(slot wire.Slot) (bytes int) {
	for i := range q.queue {
		if q.queue[i].to.has(slot) {
			bytes += len(q.queue[i].tail.Data) + body.Overhead
		}
	}
	return bytes
}

// transmit sends what is due, and returns when more will be.
func (s *Sender) transmit(now time.Duration) time.Duration {
	q := &s.pacer
	sent := 0
	for ; sent < len(q.queue) && q.free <= now; sent++ {
		if wait := s.hold(now, &q.queue[sent]); wait > 0 {
			q.free = now + wait
			break
		}
		size := s.emit(now, q.queue[sent])
		// A timer that fired late does not slow the train, but neither is an idle link saved up.
		if now-q.free > 2*time.Millisecond {
			q.free = now
		}
		q.free += time.Duration(float64(size) / s.pace() * float64(time.Second))
	}
	q.queue = slices.Delete(q.queue, 0, sent)

	to, next := s.audio.dueAlone(now, s.peers)
	if to != 0 {
		s.emit(now, outgoing{to: to})
		next = now + time.Millisecond
	}
	if len(q.queue) > 0 {
		next = min(next, q.free)
	}
	return next
}

// hold returns how long a packet must wait for room in a shallow queue. It waits only once, so that a train never stops.
func (s *Sender) hold(now time.Duration, o *outgoing) (wait time.Duration) {
	for _, p := range s.peers {
		if !o.held && o.to.has(p.slot) && p.active != nil {
			wait = max(wait, p.active.forecast.Room(now, len(o.tail.Data)+body.Overhead))
		}
	}
	if o.held = true; s.group.Shared() && wait > 0 { // the others' packets wait behind it
		q := &s.pacer
		q.heldUntil = max(q.heldUntil, now-mostHeld)
		wait = min(wait, max(now-q.heldUntil, 0)/holdOneIn)
		q.heldUntil += wait * holdOneIn
	}
	return wait
}

func (s *Sender) pace() float64 {
	pace := leastPace
	if s.group.Shared() {
		return max(pace, s.group.Pace())
	}
	for _, p := range s.peers {
		pace = max(pace, trainSpeed*p.outlook.Rate)
	}
	return pace
}

// emit sends one tail to its receivers, once for each relay or direct path among them, and returns the bytes sent.
func (s *Sender) emit(now time.Duration, o outgoing) (bytes int) {
	if o.cargo != nil {
		o.cargo.queued &^= o.to
		s.charge(o)
	}
	left := o.to
	for _, p := range s.peers {
		if left.has(p.slot) && p.active != nil {
			bytes += s.emitTo(now, o, s.sharers(p, &left, s.carrier))
			if o.cargo != nil {
				s.group.SpendVideo(now, o.size())
			}
		}
	}
	return bytes
}

// sharers returns the peers whose paths one upload serves, as it does p's, and takes them out of left.
// The result is valid until the next call.
func (s *Sender) sharers(p *peer, left *slots, by func(*peer) *path) []*peer {
	group := s.pacer.group[:0]
	for _, other := range s.peers {
		if other == p || left.has(other.slot) && by(other) != nil && by(other).shares(by(p)) {
			group, *left = append(group, other), *left&^only(other.slot)
		}
	}
	s.pacer.group = group
	return group
}

func (s *Sender) emitTo(now time.Duration, o outgoing, group []*peer) int {
	q := &s.pacer
	const tailFields = 8
	b, aboard := s.audio.board(now, q.body[:0], body.Max-len(o.tail.Data)-tailFields, group, q.aboard[:0])
	if len(o.tail.Data) > 0 {
		b = o.tail.AppendTail(b)
	}
	if o.cargo != nil {
		aboard = append(aboard, o.cargo)
	}
	if q.body, q.aboard = b, aboard; len(b) == 0 {
		return 0
	}
	var again slots
	for _, p := range group {
		again |= only(p.slot)
	}
	s.upload(now, group, s.carrier, b, aboard)
	for _, p := range s.peers {
		if again.has(p.slot) && s.second(p) != nil {
			s.upload(now, s.sharers(p, &again, s.second), s.second, b, aboard)
		}
	}
	return len(b) + body.Overhead
}

// upload sends a body once, for the relay to copy to each of the peers.
func (s *Sender) upload(now time.Duration, group []*peer, by func(*peer) *path, b []byte, aboard []*cargo) {
	var lanes wire.Mask
	for _, p := range group {
		lanes |= by(p).Far.Lane.Mask()
	}
	if counter, ok := s.Network.Send(now, by(group[0]).Path, lanes, b); ok {
		for _, p := range group {
			s.launched(now, p, by(p), counter, len(b), aboard)
		}
	}
}

// sendOn sends a body to one peer on one path.
func (s *Sender) sendOn(now time.Duration, p *peer, path *path, b []byte, aboard []*cargo) *forecast.Packet {
	counter, ok := s.Network.Send(now, path.Path, path.Far.Lane.Mask(), b)
	if !ok {
		return nil
	}
	s.launched(now, p, path, counter, len(b), aboard)
	return p.sent[len(p.sent)-1].Packet
}

// launched records a packet that left for a peer.
func (s *Sender) launched(now time.Duration, p *peer, path *path, counter uint32, size int, aboard []*cargo) {
	packet := &forecast.Packet{Sent: now, Size: size + body.Overhead}
	if path == p.active && !s.group.Shared() {
		packet.Ahead, s.chatter.bytes = min(s.chatter.bytes, wire.MaxDatagram), 0
	}
	const lateTimer = 500 * time.Microsecond
	if now-path.lastSent <= time.Duration(float64(path.lastSize)/leastPace*float64(time.Second))+lateTimer {
		packet.Place, path.lastTrain = path.lastPlace+1, now
	}
	path.lastSent, path.lastSize, path.lastPlace = now, packet.Size, packet.Place
	path.forecast.Sent(packet)
	if path == p.active {
		p.spending.add(now, packet.Size)
	}
	path.newest = packet
	p.occupy(now, path, packet.Size+packet.Ahead)
	if p.active == nil || path.sameLinks(p.active) {
		p.backlog.total += float64(packet.Size + packet.Ahead)
	}
	record := sentPacket{total: p.backlog.total, counter: counter, on: path, Packet: packet}
	if s.group.Shared() && path == s.carrier(p) {
		record.stamp = s.stamp(p, path, packet.Size)
	}
	p.record(now, record)
	for _, c := range aboard {
		c.copies = append(c.copies, sentCopy{p.slot, path, packet})
	}
}
