package roster

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

// A backend may end every call. Once an ending has been told to all whom it concerns, it only keeps old tokens out.
// So when there are many, each is folded into 12 bytes: a hash of the call's name, and the second.
const (
	// foldAfter removals are kept whole, and so are those of the last foldAge seconds.
	foldAfter, foldAge = 100_000, 120
	// mostFolded take 600 MB, and last nearly 14 hours at 1,000 a second.
	mostFolded = 50_000_000
	// A run takes no more once it has runLength, or is runSeconds old.
	runLength, runSeconds = 1_000_000, 24 * 60 * 60
)

// An ending has its hash in halves, so that it needs no padding.
type ending struct{ High, Low, At uint32 }

func endingOf(call string, at int64) ending {
	sum := sha256.Sum256(append(make([]byte, 0, 64), call...))
	return ending{binary.BigEndian.Uint32(sum[:]), binary.BigEndian.Uint32(sum[4:]), uint32(at)}
}

func (e ending) hash() uint64 { return uint64(e.High)<<32 | uint64(e.Low) }

// order puts a call's latest first.
func (e ending) order(o ending) int {
	return cmp.Or(cmp.Compare(e.hash(), o.hash()), cmp.Compare(o.At, e.At))
}

// A run is some endings in order, which are dropped together. They are never changed where they lie. Its times are in seconds.
type run struct {
	Endings              []ending
	Began, Latest, Until int64
}

// folded has the oldest run first.
type folded []run

func (f folded) len() (n int) {
	for _, r := range f {
		n += len(r.Endings)
	}
	return n
}

// latest returns when a call was last ended, if that was at or after a second.
func (f folded) latest(call string, from int64) (at int64, found bool) {
	if len(f) == 0 {
		return 0, false
	}
	hash := endingOf(call, 0).hash()
	for _, r := range slices.Backward(f) {
		if r.Latest < from {
			continue
		}
		i, has := slices.BinarySearchFunc(r.Endings, hash, func(e ending, hash uint64) int { return cmp.Compare(e.hash(), hash) })
		if has && int64(r.Endings[i].At) >= from {
			at, found = int64(r.Endings[i].At), true
			from = at
		}
	}
	return at, found
}

// with returns a copy that also has some more endings.
func (f folded) with(date int64, more []Removal, runLength int) folded {
	if len(more) == 0 {
		return f
	}
	to := run{Began: date}
	if last := len(f) - 1; last >= 0 && len(f[last].Endings) < runLength && date < f[last].Began+runSeconds {
		to, f = f[last], f[:last]
	}
	fresh := make([]ending, len(more))
	for i, r := range more {
		fresh[i], to.Latest, to.Until = endingOf(r.Call, r.At), max(to.Latest, r.At), max(to.Until, r.Until)
	}
	slices.SortFunc(fresh, ending.order)
	old, merged := to.Endings, make([]ending, 0, len(to.Endings)+len(fresh))
	for _, e := range fresh {
		before, _ := slices.BinarySearchFunc(old, e, ending.order)
		merged, old = append(append(merged, old[:before]...), e), old[before:]
	}
	to.Endings = append(merged, old...)
	return append(slices.Clip(f), to)
}
