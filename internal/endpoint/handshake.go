package endpoint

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
	// aliveFor is how recently a party must have been heard for us to ignore others that claim its slot.
	aliveFor = 300 * time.Millisecond
)

// prefix appends what goes before the body of a Presence to r, which is nil if nobody has been heard there, and returns its sealer.
func (e *Endpoint) prefix(now time.Duration, b []byte, p *peer, r *run) ([]byte, *wire.Sealer) {
	if r.keyed() && r.answer == nil {
		return b, r.keys.Out
	}
	b = binary.BigEndian.AppendUint64(b, e.run)
	switch {
	case r != nil && r.hailed:
		r.hailed = false
		return append(b, stepHail), e.place.greeting
	// If our answer has had no effect for long, its offer may have gone to another run. A hail then draws a new one.
	case r.keyed() && (now < r.answeredAt+answerFor || e.port.counters[wire.Presence-wire.Media]%3 != 0):
		return append(append(b, stepAnswer), r.answer...), r.keys.Out
	case p.slot > e.place.slot, r == nil && p.used, r.keyed():
		return append(b, stepHail), e.place.greeting
	case p.offer == nil:
		p.offer = e.identity.Offer(e.place.slot, p.slot)
	}
	var to uint32
	if r != nil {
		to = uint32(r.id)
	}
	return append(binary.BigEndian.AppendUint32(append(b, stepOffer), to), p.offer.Message...), e.place.greeting
}

// An opening is a packet that has been opened.
type opening struct {
	run  *run
	body []byte
	// paired says that only the run's own keys could have sealed it, and alone that it was for nobody else.
	paired, alone bool
}

// open finds the key that a packet was sealed with, and takes the handshake a step on if the packet holds one.
func (e *Endpoint) open(now time.Duration, p *peer, h wire.Header, d wire.Datagram) (_ opening, dropped string) {
	packet := d.Data
	for r := range p.runs {
		if r.keys == nil || h.Type != wire.Presence && !r.proven {
			continue
		}
		if b, alone, err := r.keys.Open(e.port.opened[:0], packet, wire.HeaderSize); err == nil {
			if r.answer, r.hailed, r.heardAt = nil, false, now; !e.waking(now) {
				r.aliveAt = now
			}
			return opening{r, b, true, alone}, ""
		}
	}
	switch {
	case h.Type == wire.Presence && len(packet) > wire.HeaderSize+runSize:
		s, packet := e.standingOf(d, h)
		if p.outranked(now, s) {
			return opening{}, "slot in use"
		}
		o, dropped := e.shake(now, p, s, h.Counter, packet)
		if dropped == "" && !o.run.proven && o.run.barredAt == 0 {
			p.doors[s].hear(now)
		}
		return o, dropped
	case p.run == nil || !p.run.proven:
		return opening{}, "unknown sender"
	}
	return opening{}, "forged"
}

// waking reports whether we may still be reading what came while we did not run.
func (e *Endpoint) waking(now time.Duration) bool {
	return now-e.port.now > frozenFor || e.timing.woke != 0 && now < e.timing.woke+aliveFor
}

// keepsKeys reports that a new handshake of that standing may not yet replace the run's own.
func (r *run) keepsKeys(now time.Duration, s standing, higher bool) bool {
	// It may be using keys that it has proved, however long its introduction takes.
	betterProved, inUse := r.keyedBy == proved && s < proved, higher || now < r.heardAt+answerFor
	if betterProved && inUse {
		return true
	}
	// Whoever has our answer will offer no more.
	justAnswered := r.answer != nil && now < r.answeredAt+answerFor
	return justAnswered && (s < notedAndRelayed || s <= r.keyedBy)
}

func (e *Endpoint) shake(now time.Duration, p *peer, s standing, counter uint32, packet []byte) (_ opening, dropped string) {
	r, step, higher := p.greeter(now, binary.BigEndian.Uint64(packet[wire.HeaderSize:]), counter), packet[stepAt]&^withProof, p.slot > e.place.slot
	offset := stepAt + 1
	switch {
	case step == stepOffer && higher:
		offset += 4 + secure.MessageSize
	case step == stepAnswer && !higher:
		offset += secure.MessageSize
	case step != stepHail:
		return opening{}, "forged"
	}
	if offset+wire.TagSize > len(packet) {
		return opening{}, "forged"
	}
	if to := binary.BigEndian.Uint32(packet[stepAt+1:]); step == stepOffer && to != 0 && to != uint32(e.run) {
		step = stepHail
	}
	message := packet[max(offset-secure.MessageSize, 0):offset] // unless it is a hail
	fresh, door := step != stepHail && !bytes.Equal(message, r.theirs), &p.doors[s]
	switch {
	case r.met() && (fresh || step != stepAnswer):
		return opening{}, "replayed"
	case fresh && door.shookAt != 0 && now < door.shookAt+shakeEvery, fresh && r.keepsKeys(now, s, higher):
		return opening{}, "too many handshakes"
	case step == stepAnswer:
		return e.takeAnswer(now, p, r, door, message, fresh, packet, offset)
	}
	b, err := e.identity.Greeting(p.slot, r.id).Open(e.port.opened[:0], packet, offset)
	switch {
	case err != nil:
		return opening{}, "forged"
	case slices.Contains(r.greeted[s:], counter) || fresh && counter < slices.Max(r.greeted[s:]):
		return opening{}, "replayed"
	}
	r.hailed = step == stepHail && r.answer != nil
	if r.greeted[s] = max(r.greeted[s], counter); fresh {
		door.shookAt = now
		keys, answer, err := e.identity.Answer(e.place.slot, p.slot, message)
		if err != nil {
			return opening{}, "forged"
		}
		r.rekey(keys, message, answer)
		r.answeredAt, r.heardAt, r.keyedBy = now, now, s
	}
	return opening{run: r, body: b}, ""
}

func (e *Endpoint) takeAnswer(now time.Duration, p *peer, r *run, door *door, message []byte, fresh bool, packet []byte, offset int) (_ opening, dropped string) {
	keys := r.keys
	if fresh {
		if p.offer == nil {
			return opening{}, "replayed"
		}
		var err error
		door.shookAt = now
		if keys, err = p.offer.Finish(message); err != nil {
			return opening{}, "forged"
		}
	}
	b, alone, err := keys.Open(e.port.opened[:0], packet, offset)
	if err != nil {
		return opening{}, "forged"
	}
	if fresh {
		r.rekey(keys, message, nil)
	}
	r.heardAt = now
	return opening{r, b, true, alone}, ""
}

// rekey forgets all that was learnt under other keys, which may have been an impostor's.
func (r *run) rekey(keys *secure.Pair, theirs, answer []byte) {
	*r = run{id: r.id, greeted: r.greeted, lead: new(clock.Lead), keys: keys, theirs: slices.Clone(theirs), answer: answer}
}
