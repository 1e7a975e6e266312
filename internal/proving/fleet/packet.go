package fleet

import (
	"net/netip"
	"sync"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/timeline"
)

// A leg is where a packet will be when its timer fires.
type leg uint8

const (
	toRelay   leg = iota // before any degrade
	atRelay              // after it
	toHandset            // before the access link
	atHandset            // after it
)

// A packet is one datagram in flight. There are hundreds of millions in a run, so they are pooled.
type packet struct {
	timer   timeline.Timer
	leg     leg
	tls     bool
	from    netip.AddrPort
	relay   *relayNode
	handset *handset
	data    []byte
}

// Small packets have a pool of their own, or every buffer would grow to hold a whole call's video.
var smallPackets, largePackets sync.Pool

// smallSize is more than a beat, a Ping or most of their answers.
const smallSize = 128

func poolFor(data []byte) *sync.Pool {
	if len(data) <= smallSize {
		return &smallPackets
	}
	return &largePackets
}

func newPacket(l leg, from netip.AddrPort, tls bool, data []byte) *packet {
	p, _ := poolFor(data).Get().(*packet)
	if p == nil {
		p = new(packet)
		p.timer.Fire = p.arrive
	}
	p.leg, p.from, p.tls, p.data = l, from, tls, append(p.data[:0], data...)
	return p
}

func (p *packet) release() { poolFor(p.data).Put(p) }

func (p *packet) arrive() {
	switch p.leg {
	case toRelay:
		p.relay.approach(p)
	case atRelay:
		p.relay.receive(p)
	case toHandset:
		p.handset.descend(p)
	case atHandset:
		p.handset.receive(wire.Datagram{Addr: p.from, TLS: p.tls, Data: p.data})
		p.release()
	}
}

// The kinds of control message that a run counts.
const (
	tableMessages = iota
	probes
	pings
	joins
	messageKinds
)

// traffic counts the messages of each kind between 0 s and the scenario's end.
type traffic struct {
	from, to time.Duration
	counts   [messageKinds]int
}

func (t *traffic) add(now time.Duration, kind int) {
	if t.from <= now && now < t.to {
		t.counts[kind]++
	}
}

func (t *traffic) request(now time.Duration, kind wire.Type) {
	switch kind {
	case wire.TypeProbe:
		t.add(now, probes)
	case wire.TypePing:
		t.add(now, pings)
	case wire.TypeJoin:
		t.add(now, joins)
	}
}
