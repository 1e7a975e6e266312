package datapath

import (
	"math/bits"
	"time"
	"unsafe"

	"github.com/harborline/harborline/internal/relay"
	"github.com/harborline/harborline/internal/relay/envelope"
	"github.com/harborline/harborline/internal/sys/addrhash"
	"github.com/harborline/harborline/internal/sys/hugepage"
	"github.com/harborline/harborline/internal/sys/prefetch"
)

// A Flow is all that a shard keeps of one peer, in one record: how to open what it sends, and how to seal and address what it is sent.
// It holds no rule and no fact of its own, so it may be dropped at any time.
type Flow struct {
	flowFields
	_ [lineSize - unsafe.Sizeof(flowFields{})%lineSize]byte
}

const lineSize = 64

type flowFields struct {
	flowHead
	link envelope.Link
	hop  hop
}

// A flowHead is what is fetched first, as it leads to the rest.
type flowHead struct {
	Peer relay.Peer
	hash uint32
	// idle counts the tidyings since it was last used, and traced says that it has been since the last.
	idle   uint8
	traced bool
	// receivers are where the flows lay that its packets went to, when it was traced. footprint is the memory that they touched.
	// By its next packet that has left the core's caches, and the misses would follow one another. If either is wrong, that costs only time.
	receivers [4]uint32
	footprint prefetch.List
}

const (
	// A flow lasts for mostIdle tidyings, which is longer than between a standby's Probes.
	tidyEvery, mostIdle = time.Second, 3
	// flowsPerCall allows for parties that another shard hears from. There is room for so many at first, and at most for mostPerCall.
	flowsPerCall, mostPerCall, spareFlows = 6, 64, 256
	// An entry of the index is some bits of a hash, over one more than a flow's place.
	placeBits = 20
	placeMask = 1<<placeBits - 1
)

// flows are one shard's, in a row. Nothing else touches them.
type flows struct {
	// all has room for at least one more, which is lent out while there is no room to keep it.
	all    []Flow
	index  []uint32
	seed   addrhash.Seed
	most   int
	tidied time.Duration
}

func newFlows(calls int) flows {
	t := flows{seed: addrhash.NewSeed(), most: min(mostPerCall*calls+16*spareFlows, placeMask)}
	t.resize(min(flowsPerCall*calls+spareFlows, t.most))
	return t
}

func (t *flows) resize(n int) {
	t.all = append(hugepage.Make[Flow](n)[:0], t.all...)
	t.index = make([]uint32, 2<<bits.Len(uint(n)))
}

func (t *flows) hash(of relay.Peer) uint32 { return uint32(t.seed.Hash(of.Addr)) }

func (t *flows) home(hash uint32) uint32 { return hash & uint32(len(t.index)-1) }

// probe returns the next flow from a place in the index on that may have this hash, and the place after it. It does not touch the flow.
func (t *flows) probe(hash, at uint32) (_ *Flow, next uint32) {
	for ; t.index[at] != 0; at = t.home(at + 1) {
		if entry := t.index[at]; (entry^hash)>>placeBits == 0 {
			return &t.all[entry&placeMask-1], t.home(at + 1)
		}
	}
	return nil, at
}

// find returns a peer's flow, or nil.
func (t *flows) find(of relay.Peer) *Flow {
	hash := t.hash(of)
	f, at := t.probe(hash, t.home(hash))
	for f != nil && f.Peer != of {
		f, at = t.probe(hash, at)
	}
	return f
}

// blank returns a new flow for a peer that has none. Unless it is kept, it lasts until the next call.
func (t *flows) blank(of relay.Peer) *Flow {
	f := &t.all[:len(t.all)+1][len(t.all)]
	*f = Flow{}
	f.Peer, f.hash = of, t.hash(of)
	return f
}

// keep keeps the last blank, if there is room.
func (t *flows) keep() {
	if !t.full() {
		t.all = t.all[:len(t.all)+1]
		t.enter(len(t.all) - 1)
	}
}

func (t *flows) full() bool { return len(t.all) == cap(t.all)-1 }

func (t *flows) enter(place int) {
	hash := t.all[place].hash
	at := t.home(hash)
	for t.index[at] != 0 {
		at = t.home(at + 1)
	}
	t.index[at] = hash&^placeMask | uint32(place+1)
}

func (t *flows) placeOf(f *Flow) uint32 {
	return uint32((uintptr(unsafe.Pointer(f)) - uintptr(unsafe.Pointer(unsafe.SliceData(t.all)))) / unsafe.Sizeof(*f))
}

// tidy drops the flows that are idle, and makes room for more, when that is due. It moves flows, so nothing may point to one.
func (t *flows) tidy(now time.Duration) {
	grows := t.full() && cap(t.all) < t.most
	if now-t.tidied < tidyEvery && !grows {
		return
	}
	if grows {
		t.resize(min(2*cap(t.all), t.most))
	}
	t.tidied = now
	clear(t.index)
	for place := 0; place < len(t.all); {
		f, last := &t.all[place], len(t.all)-1
		if f.idle >= mostIdle {
			*f = t.all[last]
			t.all[last], t.all = Flow{}, t.all[:last]
			continue
		}
		f.idle, f.traced = f.idle+1, false
		t.enter(place)
		place++
	}
}
