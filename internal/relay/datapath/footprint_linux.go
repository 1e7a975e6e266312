package datapath

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A footprint is the memory that one sender's packets lately touched. By its next packet that has left the
// core's caches, and some twenty misses would follow one another. A wrong footprint costs only time.
type footprint struct {
	expires time.Duration
	prefetch.List
}

const footprintLife = 500 * time.Millisecond

// footprints has a place for each hash of an address, and enough that few senders share one.
type footprints []footprint

func newFootprints(senders int) footprints {
	return make(footprints, 4<<bits.Len(uint(min(senders, 2000))))
}

func (all footprints) of(from relay.Peer) *footprint {
	const golden = 0x9e3779b97f4a7c15
	ip := from.Addr.Addr().As16()
	return &all[(binary.BigEndian.Uint64(ip[8:])<<16|uint64(from.Addr.Port()))*golden>>40&uint64(len(all)-1)]
}

// An arrival is one datagram of a batch.
type arrival struct {
	from      relay.Peer
	datagram  []byte
	footprint *footprint
}

// takeAll handles each datagram while the memory for the next is on its way.
func (w *Worker) takeAll(in Source, n int) {
	batch := w.arrivals[:n]
	for i := range batch {
		a := &batch[i]
		a.from, a.datagram = in.Datagram(i)
		a.footprint = w.footprints.of(a.from)
		prefetch.Value(a.footprint)
	}
	for i := range batch {
		if i+1 < n {
			batch[i+1].footprint.Fetch()
			prefetch.Bytes(batch[i+1].datagram)
		}
		a := &batch[i]
		w.kept = wire.Header{}
		if w.take(a.from, a.datagram); w.kept.Type.Sealed() && w.now > a.footprint.expires {
			w.trace(a.footprint, a.from)
		}
	}
}

func (w *Worker) trace(f *footprint, from relay.Peer) {
	p := w.Plane
	*f = footprint{expires: w.now + footprintLife}
	if from.Browser {
		p.Sessions.Footprint(from.Addr, true, &f.List)
	}
	p.Relay.Footprint(w.kept.Seat, w.kept.From, &f.List, func(to relay.Peer) {
		if to.Browser {
			p.Sessions.Footprint(to.Addr, false, &f.List)
		}
		w.sinks[0].Footprint(to, &f.List)
	})
}
