package endpoint

import (
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/endpoint/body"
	"github.com/harborline/harborline/internal/endpoint/route"
	"github.com/harborline/harborline/internal/wire"
)

// runSize is the clear prefix of a Presence packet, which names the key that opens it.
const runSize = 8

// A port seals and sends packets. It is the router's and the sender's way out.
type port struct {
	e        *Endpoint
	key      wire.CallKey
	seat     uint32
	sealer   *wire.Sealer // nil until a coordinator has answered
	counters [3]uint32    // by type, from Media

	// now and send are set during Poll. What is sent outside it waits in held.
	now  time.Duration
	send func(wire.Datagram)
	held []wire.Datagram

	// Scratch space.
	packet, body, opened []byte
	paths                []route.Path
}

func (o *port) open(seat uint32, key, secret []byte) {
	mixed, err := hkdf.Extract(sha256.New, key, secret)
	if err != nil {
		return
	}
	o.seat, o.key = seat, wire.CallKey(mixed)
	o.sealer = wire.NewSealer(o.key, o.e.c.Slot, o.e.run)
}

func (o *port) begin(now time.Duration, send func(wire.Datagram)) {
	o.now, o.send = now, send
	for _, d := range o.held {
		send(d)
	}
	o.held = nil
}

func (o *port) end() { o.send = nil }

// Control sends a packet as it is.
func (o *port) Control(d wire.Datagram) {
	o.e.sender.Spend(o.now, len(d.Data)+wire.IPOverhead, d.TLS)
	if wire.Type(d.Data[0]) != wire.Media {
		o.e.sender.Chatter(d.Network, len(d.Data)+wire.IPOverhead)
	}
	if o.send != nil {
		o.send(d)
		return
	}
	d.Data = slices.Clone(d.Data)
	o.held = append(o.held, d)
}

// Presence sends the router's state to the peer at the far end of p.
func (o *port) Presence(p route.Path, state []byte) {
	presence := o.e.presence(o.now, p)
	presence.Route = state
	o.body = presence.Append(o.body[:0])
	o.seal(o.now, wire.Presence, p, p.Far.Lane.Mask(), o.body)
}

// Beat sends a bare sign of life.
func (o *port) Beat(p route.Path, to wire.Mask) { o.seal(o.now, wire.Presence, p, to, nil) }

// Send sends a Media body.
func (o *port) Send(now time.Duration, p route.Path, to wire.Mask, body []byte) (uint32, bool) {
	return o.seal(now, wire.Media, p, to, body)
}

func (o *port) Candidates(peer wire.Slot) []route.Candidate { return o.e.router.Candidates(peer) }
func (o *port) Want(now time.Duration, p route.Path)        { o.e.router.Want(now+o.e.dialled, p) }
func (o *port) Insure(now time.Duration)                    { o.e.router.Insure(now + o.e.dialled) }
func (o *port) Detours(p route.Path) []route.Path           { return o.e.router.Detours(p) }
func (o *port) SetThin(thin bool)                           { o.e.router.SetThin(thin) }

func (o *port) seal(now time.Duration, t wire.Type, p route.Path, to wire.Mask, b []byte) (uint32, bool) {
	counter := &o.counters[t-wire.Media]
	if o.sealer == nil || len(b) > body.Max {
		return 0, false
	}
	if *counter == math.MaxUint32 { // after months: a counter that wrapped would repeat a nonce
		o.e.Hangup(now + o.e.dialled)
		return 0, false
	}
	*counter++
	o.packet = wire.Header{Type: t, From: p.Near.Lane, To: to, Seat: o.seat, Counter: *counter}.Append(o.packet[:0])
	if t == wire.Presence {
		o.packet = binary.BigEndian.AppendUint64(o.packet, o.e.run)
	}
	o.packet = o.sealer.Seal(o.packet, b)
	d, ok := o.e.router.Address(now+o.e.dialled, p, o.packet)
	if ok {
		o.Control(d)
	}
	return *counter, ok
}

// feedback sends a Feedback body to a peer, by the paths that are likeliest to reach it.
func (o *port) feedback(now time.Duration, p *peer, b []byte) {
	o.paths = o.e.sender.FeedbackPaths(p.slot, p.mediaBy, now-p.mediaAt > quiet, o.paths[:0])
	for _, path := range o.paths {
		o.seal(now, wire.Feedback, path, path.Far.Lane.Mask(), b)
	}
}
