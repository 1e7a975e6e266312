package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// Stays that have ended are remembered for an hour, or a Join that comes late would revive one.
// They are kept by a hash, in generations that are dropped whole.
const (
	generations, generationSweeps = 7, 10
	// mostInGeneration is ten minutes of 3,300 stays a second. At more than that they are kept for less than the hour. All seven take 300 MB.
	mostInGeneration = 2_000_000
)

// An End is how a stay lost its last place, or was turned down.
type End struct {
	Why Reason
	// Final says that it cannot come back. Otherwise it can, with more Returns than these.
	Final   bool
	Returns int
}

// reasons are numbered by their order here, which snapshots hold.
var reasons = []Reason{HungUp, Filed, Replaced, Timeout, Removed, CallEnded, Revoked, InUse, Full, OlderParty, Outdated}

// ended has the newest generation first. Only that one changes. An End is returns(27 bits) final(1) reason(4).
type ended []map[uint64]uint32

func keyOf(call string, stay Stay) uint64 {
	b := binary.BigEndian.AppendUint64(make([]byte, 0, 96), uint64(stay.Holder))
	sum := sha256.Sum256(append(binary.BigEndian.AppendUint64(b, stay.Number), call...))
	return binary.BigEndian.Uint64(sum[:])
}

// Ended returns how a stay last lost a place. It may have come back since, unless that is Final.
func (s *State) Ended(call string, stay Stay) (End, bool) { return s.ended.find(keyOf(call, stay)) }

func (e ended) find(key uint64) (End, bool) {
	for _, generation := range e {
		if packed, ok := generation[key]; ok {
			return End{reasons[int(packed&15)%len(reasons)], packed&16 != 0, int(packed >> 5)}, true
		}
	}
	return End{}, false
}

func (e *ended) add(call string, stay Stay, end End) { e.put(keyOf(call, stay), end, mostInGeneration) }

func (e *ended) put(key uint64, end End, inGeneration int) {
	if len(*e) == 0 || len((*e)[0]) >= inGeneration {
		e.turn()
	}
	packed := uint32(end.Returns)<<5 | uint32(max(slices.Index(reasons, end.Why), 0))
	if end.Final {
		packed |= 16
	}
	(*e)[0][key] = packed
}

func (e *ended) age(sweeps uint64) {
	if sweeps%generationSweeps == 0 {
		e.turn()
	}
}

func (e *ended) turn() { *e = append(ended{{}}, (*e)[:min(len(*e), generations-1)]...) }
