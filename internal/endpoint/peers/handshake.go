package peers

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/clock"
	"github.com/harborline/harborline/internal/endpoint/secure"
	"github.com/harborline/harborline/internal/protocol/wire"
)

// The handshake rides on the Presence packets that find a path, so it adds half a round trip at most.
// Until it is done, these have a clear prefix: run(8), one of the steps below, and its message.
const (
	// A hail only says that a run is there. Its body is sealed with the run's greeting key.
	stepHail byte = iota
	// A higher slot makes an offer, since it usually comes later and so is heard first. Its body is sealed likewise.
	// The low bits(4) of the run that it is for come first, or 0 for any, so that it undoes no other run's handshake.
	stepOffer
	// The lower slot answers. Its body is sealed with the keys that result.
	stepAnswer
)

const (
	runSize = 8
	stepAt  = wire.HeaderSize + runSize
	// shakeEvery bounds the curve arithmetic that one slot's packets can draw.
	shakeEvery = 20 * time.Millisecond
	// answerFor is longer than any round trip that a call can bear.
	answerFor = time.Second
	// AliveFor is how recently a party must have been heard for us to ignore others that claim its slot.
	AliveFor = 300 * time.Millisecond
)

// prefix appends what goes before the body of a Presence to r, which is nil if nobody has been heard there, and returns its sealer.
func (m *Members) prefix(now time.Duration, b []byte, counter uint32, p *Peer, r *Run) ([]byte, *wire.Sealer) {
	if r.keyed() && r.answer == nil {
		return b, r.Keys.Out
	}
	b = binary.BigEndian.AppendUint64(b, m.run)
	switch {
	case r != nil && r.hailed:
		r.hailed = false
		return append(b, stepHail), m.place.greeting
	// If our answer has had no effect for long, its offer may have gone to another run. A hail then draws a new one.
	case r.keyed() && (now < r.answeredAt+answerFor || counter%3 != 0):
		return append(append(b, stepAnswer), r.answer...), r.Keys.Out
	case p.Slot > m.place.slot, r == nil && p.used, r.keyed():
		return append(b, stepHail), m.place.greeting
	case p.offer == nil:
		p.offer = m.identity.Offer(m.place.slot, p.Slot)
	}
	var to uint32
	if r != nil {
		to = uint32(r.ID)
	}
	return append(binary.BigEndian.AppendUint32(append(b, stepOffer), to), p.offer.Message...), m.place.greeting
}

// An Opening is a packet that has been opened.
type Opening struct {
	Run  *Run
	Body []byte
	// Paired says that only the run's own keys could have sealed it, and alone that it was for nobody else.
	Paired, Alone bool
}

// open finds the key that a packet was sealed with, and takes the handshake a step on if the packet holds one.
func (m *Members) open(now time.Duration, p *Peer, h wire.Header, d wire.Datagram) (_ Opening, dropped string) {
	packet := d.Data
	for r := range p.Runs {
		if r.Keys == nil || h.Type != wire.Presence && !r.Proven {
			continue
		}
		if b, alone, err := r.Keys.Open(m.opened[:0], packet, wire.HeaderSize); err == nil {
			if r.answer, r.hailed, r.HeardAt = nil, false, now; !m.waking(now) {
				r.aliveAt = now
			}
			return Opening{r, b, true, alone}, ""
		}
	}
	switch {
	case h.Type == wire.Presence && len(packet) > wire.HeaderSize+runSize:
		s, packet := m.standingOf(d, h)
		if p.outranked(now, s) {
			return Opening{}, "slot in use"
		}
		o, dropped := m.shake(now, p, s, h.Counter, packet)
		if dropped == "" && !o.Run.Proven && o.Run.barredAt == 0 {
			p.doors[s].hear(now)
		}
		return o, dropped
	case p.Run == nil || !p.Run.Proven:
		return Opening{}, "unknown sender"
	}
	return Opening{}, "forged"
}

// waking reports whether we may still be reading what came while we did not run.
func (m *Members) waking(now time.Duration) bool {
	return now-m.owner.Progress().Polled > FrozenFor || m.owner.Progress().Woke != 0 && now < m.owner.Progress().Woke+AliveFor
}

// keepsKeys reports that a new handshake of that standing may not yet replace the run's own.
func (r *Run) keepsKeys(now time.Duration, s standing, higher bool) bool {
	// It may be using keys that it has proved, however long its introduction takes.
	betterProved, inUse := r.keyedBy == proved && s < proved, higher || now < r.HeardAt+answerFor
	if betterProved && inUse {
		return true
	}
	// Whoever has our answer will offer no more.
	justAnswered := r.answer != nil && now < r.answeredAt+answerFor
	return justAnswered && (s < notedAndRelayed || s <= r.keyedBy)
}

func (m *Members) shake(now time.Duration, p *Peer, s standing, counter uint32, packet []byte) (_ Opening, dropped string) {
	r, step, higher := p.greeter(now, binary.BigEndian.Uint64(packet[wire.HeaderSize:]), counter), packet[stepAt]&^withProof, p.Slot > m.place.slot
	offset := stepAt + 1
	switch {
	case step == stepOffer && higher:
		offset += 4 + secure.MessageSize
	case step == stepAnswer && !higher:
		offset += secure.MessageSize
	case step != stepHail:
		return Opening{}, "forged"
	}
	if offset+wire.TagSize > len(packet) {
		return Opening{}, "forged"
	}
	if to := binary.BigEndian.Uint32(packet[stepAt+1:]); step == stepOffer && to != 0 && to != uint32(m.run) {
		step = stepHail
	}
	message := packet[max(offset-secure.MessageSize, 0):offset] // unless it is a hail
	fresh, door := step != stepHail && !bytes.Equal(message, r.theirs), &p.doors[s]
	switch {
	case r.met() && (fresh || step != stepAnswer):
		return Opening{}, "replayed"
	case fresh && door.shookAt != 0 && now < door.shookAt+shakeEvery, fresh && r.keepsKeys(now, s, higher):
		return Opening{}, "too many handshakes"
	case step == stepAnswer:
		return m.takeAnswer(now, p, r, door, message, fresh, packet, offset)
	}
	b, err := m.identity.Greeting(p.Slot, r.ID).Open(m.opened[:0], packet, offset)
	switch {
	case err != nil:
		return Opening{}, "forged"
	case slices.Contains(r.greeted[s:], counter) || fresh && counter < slices.Max(r.greeted[s:]):
		return Opening{}, "replayed"
	}
	r.hailed = step == stepHail && r.answer != nil
	if r.greeted[s] = max(r.greeted[s], counter); fresh {
		door.shookAt = now
		keys, answer, err := m.identity.Answer(m.place.slot, p.Slot, message)
		if err != nil {
			return Opening{}, "forged"
		}
		r.rekey(keys, message, answer)
		r.answeredAt, r.HeardAt, r.keyedBy = now, now, s
	}
	return Opening{Run: r, Body: b}, ""
}

func (m *Members) takeAnswer(now time.Duration, p *Peer, r *Run, door *door, message []byte, fresh bool, packet []byte, offset int) (_ Opening, dropped string) {
	keys := r.Keys
	if fresh {
		if p.offer == nil {
			return Opening{}, "replayed"
		}
		var err error
		door.shookAt = now
		if keys, err = p.offer.Finish(message); err != nil {
			return Opening{}, "forged"
		}
	}
	b, alone, err := keys.Open(m.opened[:0], packet, offset)
	if err != nil {
		return Opening{}, "forged"
	}
	if fresh {
		r.rekey(keys, message, nil)
	}
	r.HeardAt = now
	return Opening{r, b, true, alone}, ""
}

// rekey forgets all that was learnt under other keys, which may have been an impostor's.
func (r *Run) rekey(keys *secure.Pair, theirs, answer []byte) {
	*r = Run{ID: r.ID, greeted: r.greeted, Lead: new(clock.Lead), Keys: keys, theirs: slices.Clone(theirs), answer: answer}
}
