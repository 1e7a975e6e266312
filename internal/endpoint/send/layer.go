package send

import (
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/forecast"
	"github.com/harborline/harborline/internal/endpoint/frame"
	"github.com/harborline/harborline/internal/endpoint/repair"
	"github.com/harborline/harborline/internal/wire"
)

const (
	// recentShare is the weight of one frame in the recent bitrate.
	recentShare = 0.06
	// keyEvery is the least time between key frames: the smallest takes that long at the floor.
	keyEvery = 200 * time.Millisecond
	// history is how long a frame's fate is followed.
	history = 5 * time.Second
)

// A layer is one encoding of the camera: its frames in flight, and the references that its encoder holds.
type layer struct {
	index  int
	frames []*sentFrame // in order
	head   *sentFrame   // the newest
	kept   []*sentFrame // the encoder's references, in order
	keep   []uint32     // what the last order said to keep
	seq    uint32       // of the next symbol
	seed   byte
	// skipped is how many frames were skipped since head.
	skipped int
	keyAt   time.Duration
	// anchor is the last frame that did not lean on the one before it, and restart the last such that was protected for it.
	anchor, restart uint32
	// recent is the bitrate of the last frames, net of their cost, and orderedKbps the last target.
	recent, orderedKbps float64
	// audience is who the frame on order is for.
	audience slots
}

// A state is how a frame stands with one receiver.
type state uint8

const (
	unsent state = iota
	// open frames may yet become usable.
	open
	usable
	// dead frames are given up on.
	dead
)

type sentFrame struct {
	number   uint32
	captured time.Duration
	key      bool
	// parent is its reference, or nil once that no longer matters.
	parent *sentFrame
	to     slots
	state  [wire.MaxParties]state

	first   uint32 // seq of symbols[0]
	symbols []repair.Symbol
	sources []cargo
	mixes   []*cargo // those whose window ends with this frame
	// expired holds, for each receiver, the last packet that could have helped when repair ended.
	expired [wire.MaxParties]*forecast.Packet
}

// While no report says what arrives, a frame in every anchorEvery leans only on what is known to
// have. If nothing is, there is a key frame every blindKeyEvery.
const (
	anchorEvery   = 6
	blindKeyEvery = 600 * time.Millisecond
)

// reference chooses what the next frame is predicted from, and returns how much larger that makes it.
func (l *layer) reference(now time.Duration, number uint32, audience []*peer, keyFramesOnly bool) (order frame.Order, cost float64) {
	safe := l.safest(number, audience)
	intact, needKey, unsure, unheard := l.head != nil, false, false, false
	for _, p := range audience {
		intact = intact && !p.beacon.due && l.intact(p) && (keyFramesOnly || safe == nil || !l.futile(number, safe, p))
		needKey = needKey || p.needKey && !l.keyOnItsWay(p)
		unsure, unheard = unsure || p.unsure(now), unheard || p.unreported(now)
	}
	var ref *sentFrame
	switch {
	case needKey, safe == nil && unheard && now-l.keyAt > blindKeyEvery:
	case intact && (keyFramesOnly || safe == nil):
		ref = l.head
	case keyFramesOnly:
	case safe == nil:
		ref = l.soundest(audience)
	case !intact, costOf(number-l.head.number) == costOf(number-safe.number), (unsure || unheard) && number-l.anchor >= anchorEvery:
		ref = safe
	default:
		ref = l.head
	}
	if ref == nil && l.head != nil && now-l.keyAt < keyEvery {
		ref = l.head // the last key frame may yet arrive, and another would only queue behind it
	}
	order = frame.Order{Layer: l.index, Key: ref == nil || number-ref.number >= frame.OldestReference}
	l.keep = l.keepers(l.keep[:0], number, safe)
	if order.Keep = l.keep; order.Key {
		return order, keyCost
	}
	order.Ref = ref.number
	return order, costOf(number - ref.number)
}

// keyCost and costOf are the media model's, as in proving/media. Real encoders are not far off.
const keyCost = 6

func costOf(back uint32) float64 {
	switch {
	case back <= 1:
		return 1
	case back <= 4:
		return 1.3
	}
	return 2
}

// keyOnItsWay reports whether the peer may not yet have seen the key frame that it asks for.
func (l *layer) keyOnItsWay(p *peer) bool {
	on := slices.ContainsFunc(l.frames, func(f *sentFrame) bool { return f.key && f.state[p.slot] == open })
	p.needKey = p.needKey && !on
	return on
}

// safest returns the newest reference that the whole audience is known to have.
func (l *layer) safest(number uint32, audience []*peer) *sentFrame {
	for _, f := range slices.Backward(l.kept) {
		if number-f.number < frame.OldestReference &&
			!slices.ContainsFunc(audience, func(p *peer) bool { return f.state[p.slot] != usable }) {
			return f
		}
	}
	return nil
}

// intact reports whether, for all that is known, a peer can still decode the newest frame.
func (l *layer) intact(p *peer) bool { return l.head.sound(p) }

// soundest returns the newest reference that the whole audience may yet decode, or nil. While none is
// known to have arrived, it saves a key frame for each frame that a thin link makes us give up on.
func (l *layer) soundest(audience []*peer) *sentFrame {
	for _, f := range slices.Backward(l.kept) {
		if !slices.ContainsFunc(audience, func(p *peer) bool { return !f.sound(p) }) {
			return f
		}
	}
	return nil
}

// sound reports that neither the frame nor any that it leans on is known to be of no use to a peer.
func (f *sentFrame) sound(p *peer) bool {
	for ; f != nil; f = f.parent {
		if f.state[p.slot] != open || f.key {
			return f.state[p.slot] == usable || f.state[p.slot] == open
		}
	}
	return false
}

// keepers lists the references to hold: the safe one, the new one, and between them
// an even spread of those that may be acknowledged next.
func (l *layer) keepers(keep []uint32, number uint32, safe *sentFrame) []uint32 {
	for _, f := range l.kept {
		if safe == nil && f.key {
			keep = keep[:0] // the last key frame stands in for it
		}
		if safe == nil || f.number >= safe.number {
			keep = append(keep, f.number)
		}
	}
	keep = append(keep, number)
	for len(keep) > frame.MaxReferences {
		tightest := 1
		for i := 2; i < len(keep)-1; i++ {
			if keep[i+1]-keep[i-1] < keep[tightest+1]-keep[tightest-1] {
				tightest = i
			}
		}
		keep = slices.Delete(keep, tightest, tightest+1)
	}
	return keep
}

// add records a frame that the encoder made.
func (l *layer) add(_ time.Duration, number uint32, captured time.Duration, e frame.Encoding, count int) *sentFrame {
	f := &sentFrame{
		number: number, captured: captured, key: e.Key,
		first: l.seq, symbols: make([]repair.Symbol, count), sources: make([]cargo, count),
	}
	if e.Key {
		l.keyAt = captured
	} else {
		f.parent = l.find(e.Ref)
	}
	if e.Key || f.parent != l.head {
		l.anchor = number
	}
	l.kept = slices.DeleteFunc(l.kept, func(old *sentFrame) bool { return !slices.Contains(l.keep, old.number) })
	l.frames, l.kept, l.head = append(l.frames, f), append(l.kept, f), f
	l.seq += uint32(count)
	return f
}

func (l *layer) find(number uint32) *sentFrame {
	for _, list := range [][]*sentFrame{l.kept, l.frames} {
		if i := slices.IndexFunc(list, func(f *sentFrame) bool { return f.number == number }); i >= 0 {
			return list[i]
		}
	}
	return nil
}

// tick ends a frame's turn, and lets go of frames that nobody waits for.
func (l *layer) tick(now time.Duration, number uint32) {
	if l.skipped++; l.head != nil && l.head.number == number {
		l.skipped = 0
	}
	l.audience = 0
	l.recent *= 1 - recentShare
	done := 0
	for _, f := range l.frames {
		if now-f.captured < history && slices.Contains(f.state[:], open) {
			break
		}
		for slot := range f.state {
			if f.state[slot] == open {
				f.state[slot] = dead
			}
		}
		f.parent, f.symbols, f.sources, f.mixes = nil, nil, nil, nil
		done++
	}
	l.frames = slices.Delete(l.frames, 0, done)
}

// report takes a peer's word on which frames it can use.
func (l *layer) report(p *peer, r body.Layer) {
	for _, f := range l.kept { // one that was given up on may have got there after all
		if f.state[p.slot] == dead && r.Has(f.number) {
			f.state[p.slot] = usable
		}
	}
	for _, f := range l.frames {
		switch last := f.expired[p.slot]; {
		case f.state[p.slot] == unsent || f.state[p.slot] == usable:
		case r.Has(f.number):
			f.state[p.slot] = usable
		case r.Usable != 0 && f.number < r.Newest, last != nil && last.Fate != forecast.InFlight:
			f.state[p.slot] = dead
		case last != nil && p.arrivedUpTo-last.Sent > frame.Deadline/2: // on a path that was left, nothing follows to show its loss
			f.state[p.slot] = dead
		}
	}
}

func (l *layer) source(f *sentFrame, i int, to slots) outgoing {
	return outgoing{
		tail:  body.Media{Tail: body.Source, Layer: l.index, Seq: f.first + uint32(i), Data: f.symbols[i].Data()},
		cargo: &f.sources[i], to: to,
	}
}
