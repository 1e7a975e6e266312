package route

import (
	"encoding/binary"
	"hash/fnv"
	"net/netip"
	"slices"
	"time"
)

type flags uint8

const (
	hearsYou flags = 1 << iota // on this path, lately
	wantsPath
	asks   // a challenge follows: echo it at once
	echoes // the echo of yours follows
	beats  // expect a packet at least every beat
)

// A presence is the Router's part of a Presence packet:
//
//	flags(1) life(1) every(1) acked(varint) [challenge(4)] [echo(4)] [whereabouts]
type presence struct {
	flags flags
	// life is the sending lane's, and every the longest that it will leave the path silent.
	life  uint8
	every time.Duration
	// acked is the version of the receiver's whereabouts that the sender has.
	acked           uint32
	challenge, echo uint32
	where           []byte
}

// everyStep lets one byte promise up to 5 s.
const everyStep = 20 * time.Millisecond

func (m presence) append(b []byte) []byte {
	b = append(b, byte(m.flags), m.life, byte(min((m.every+everyStep-1)/everyStep, 255)))
	b = binary.AppendUvarint(b, uint64(m.acked))
	if m.flags&asks != 0 {
		b = binary.BigEndian.AppendUint32(b, m.challenge)
	}
	if m.flags&echoes != 0 {
		b = binary.BigEndian.AppendUint32(b, m.echo)
	}
	return append(b, m.where...)
}

func parsePresence(b []byte) (presence, bool) {
	in := reader{rest: b}
	m := presence{flags: flags(in.u8()), life: in.u8(), every: time.Duration(in.u8()) * everyStep, acked: in.varint()}
	if m.flags&asks != 0 {
		m.challenge = binary.BigEndian.Uint32(in.take(4))
	}
	if m.flags&echoes != 0 {
		m.echo = binary.BigEndian.Uint32(in.take(4))
	}
	m.where = in.rest
	return m, !in.bad
}

// Present takes the body of a peer's Presence packet, after Heard. Counter orders them.
func (r *Router) Present(now time.Duration, by Path, counter uint32, body []byte) {
	r.now = now - r.epoch
	p := r.peer(by.Far.Lane.Slot())
	m, ok := parsePresence(body)
	if p == nil || !ok {
		return
	}
	if len(m.where) > 0 {
		if w, ok := parseWhere(m.where); ok {
			r.adopt(p, w)
			r.due = 0
		}
	}
	w := r.find(by)
	if w == nil || w.counter != 0 && counter <= w.counter {
		return
	}
	if far := p.where.lane(by.Far.Lane); m.life != w.Far.Life {
		if int8(m.life-far.life) > 0 {
			*far, r.due = farLane{exists: true, life: m.life}, 0
		}
		return // the path of the lane's new life will ask for itself
	}
	deaf := m.flags&hearsYou == 0
	if m.flags&(asks|echoes) != 0 || deaf != w.deaf || m.every != w.promised || m.flags&wantsPath != 0 && !w.busy(r.now) {
		r.due = 0
	}
	p.acked, w.counter, w.deaf, w.promised, w.peerWants = m.acked, counter, deaf, m.every, 0
	if m.flags&wantsPath != 0 {
		w.peerWants = r.now
	}
	if m.flags&asks != 0 {
		w.echo, w.owed = m.challenge, true
	}
	if m.flags&echoes != 0 {
		r.prove(p, w, m.echo)
	}
}

// prove takes the echo of a challenge. A direct path moves to the address that the
// challenge went to, unless the old one still works: it may have come by a detour.
func (r *Router) prove(p *peer, w *path, echo uint32) {
	if w.relay != nil {
		w.proven = w.proven || echo == w.challenge
		return
	}
	var buf [4]netip.AddrPort
	for _, a := range w.addresses(p, buf[:0]) {
		if echo == w.challengeFor(a) && w.state != Open {
			w.addr, w.heardAt, w.proven = a, a, true
			w.hear(r.now)
		}
	}
}

// addresses lists where the peer of a direct path might be.
func (w *path) addresses(p *peer, list []netip.AddrPort) []netip.AddrPort {
	far := p.where.lane(w.Far.Lane)
	for _, a := range [...]netip.AddrPort{w.addr, w.heardAt, far.public, far.local} {
		if a.IsValid() && a.Port() != 0 && !a.Addr().IsUnspecified() && !slices.Contains(list, a) &&
			(!w.near.Addr.IsValid() || w.near.Addr.Addr().IsUnspecified() || a.Addr().Is4() == w.near.Addr.Addr().Unmap().Is4()) {
			list = append(list, a)
		}
	}
	return list
}

// challengeFor differs for each address, so that an echo says which one received it.
func (w *path) challengeFor(a netip.AddrPort) uint32 {
	var buf [4 + 18]byte
	h := fnv.New32a()
	h.Write(appendAddr(binary.BigEndian.AppendUint32(buf[:0], w.challenge), a))
	return h.Sum32()
}

// announce sends a Presence on a path if one is due.
func (r *Router) announce(p *peer, w *path, out Output) {
	m := r.compose(p, w)
	if !r.reached(r.nextPresence(p, w, m)) {
		r.keepBeat(w, m, out)
		return
	}
	if w.owed {
		m.flags, m.echo = m.flags|echoes, w.echo
	}
	// Whereabouts ride on the paths in use, and on any while the peer is hard to reach.
	if r.shouldTell(p, w) {
		m.where, w.toldAt, w.toldVersion = r.told.bytes, r.now, r.told.version
	}
	if w.relay != nil || w.proven && (w.state == Open || r.now < w.heard+slowest && w.heardAt == w.addr) {
		m.challenge = w.challenge
		r.buf = m.append(r.buf[:0])
		out.Presence(w.Path, r.buf)
	} else {
		var buf [4]netip.AddrPort
		for _, r.trial = range w.addresses(p, buf[:0]) {
			m.challenge = w.challengeFor(r.trial)
			r.buf = m.append(r.buf[:0])
			out.Presence(w.Path, r.buf)
		}
		r.trial = netip.AddrPort{}
	}
	if w.tries = oneMore(w.tries); m.flags&asks == 0 {
		w.tries = 0
	}
	r.talkedUntil = min(max(r.talkedUntil, r.now)+thinGap, r.now+2*thinBurst)
	w.said, w.owed, w.presented, w.sent = m.flags, false, r.now, r.now
	r.reached(r.nextPresence(p, w, m))
	r.keepBeat(w, m, out)
}

func (r *Router) compose(p *peer, w *path) presence {
	m := presence{life: w.near.Life, acked: p.where.version, every: max(idleEvery, r.config.Beat)}
	if r.hears(w) {
		m.flags |= hearsYou
	}
	if !r.reached(w.wanted + wantLasts) {
		m.flags |= wantsPath
	}
	if !w.proven || m.flags&hearsYou == 0 || w.checked != 0 || r.shouldTell(p, w) {
		m.flags |= asks
	}
	if w.busy(r.now) {
		// Quick notice is worth its bytes only if there is somewhere else to go.
		if m.every = max(busyEvery, r.config.Beat); len(r.ranked) > 0 || len(p.paths) > 1 {
			m.flags, m.every = m.flags|beats, r.config.Beat
		}
	}
	return m
}
