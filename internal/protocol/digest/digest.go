// Package digest lets a party learn from any relay, without trusting it, that its call has no removal.
//
// A coordinator lists the calls whose parties have news to fetch, and signs that list with the date. A relay cuts out the few
// entries near one call's seat, with the hashes that tie them to the signature. So it can withhold a digest, which the party
// notices by the date, and it cannot leave an entry out. See journal/calm-calls.md.
//
//	head   = date(8) era(4) depth(1) signature(64)
//	entry  = seat(4) version(8)
//	digest = head {entry}...                          in order of seat
//	slice  = head {hash(16)}×depth {entry}...         those whose seats share their first depth bits
//
// The signature covers the cell's name, the head, and the root of a Merkle tree that has such a group in each leaf.
package digest

import (
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"time"
)

const (
	// MostEntries is 100 kB. A cell of 100,000 calls has about 200.
	MostEntries = 8192
	// perLeaf is the most entries that a leaf has on average. Halving it adds a hash to each slice, which is larger than an entry.
	perLeaf  = 4
	maxDepth = 11

	saidSize, entrySize, hashSize = 13, 12, 16
	headSize                      = saidSize + ed25519.SignatureSize
)

var be = binary.BigEndian

// An Entry says that the parties at a seat must have had a Welcome that knows of a version of their call.
type Entry struct {
	Seat    uint32
	Version int64
}

// A Head is what a digest says to all.
type Head struct {
	// Date is by the cell's own clock, which its members share.
	Date time.Duration
	// Era stands for what a party learns only by checking in: the roster's history, the keys and the revoked relays.
	Era uint32
}

type hash [hashSize]byte

// The first byte keeps a leaf from passing for a branch.
func hashOf(kind byte, parts ...[]byte) hash {
	b := append(make([]byte, 0, 128), kind)
	for _, part := range parts {
		b = append(b, part...)
	}
	sum := sha256.Sum256(b)
	return hash(sum[:])
}

func leaf(entries []byte) hash     { return hashOf(0, entries) }
func branch(left, right hash) hash { return hashOf(1, left[:], right[:]) }

func leafOf(seat uint32, depth int) int { return int(uint64(seat) >> (32 - depth)) }

func signed(cell string, said []byte, root hash) []byte {
	return slices.Concat([]byte("harborline digest\x00"), said, root[:], []byte(cell))
}

// Sign returns a digest, or nil if there are more than MostEntries. It sorts them.
func Sign(key ed25519.PrivateKey, cell string, h Head, entries []Entry) []byte {
	if len(entries) > MostEntries {
		return nil
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Or(cmp.Compare(a.Seat, b.Seat), cmp.Compare(a.Version, b.Version)) })
	b := make([]byte, headSize, headSize+entrySize*len(entries))
	be.PutUint64(b, uint64(h.Date))
	be.PutUint32(b[8:], h.Era)
	b[saidSize-1] = byte(bits.Len(uint(max(len(entries)-1, 0) / perLeaf)))
	for _, e := range entries {
		b = be.AppendUint64(be.AppendUint32(b, e.Seat), uint64(e.Version))
	}
	copy(b[saidSize:], ed25519.Sign(key, signed(cell, b[:saidSize], Parse(b).hashes[1])))
	return b
}

// Peek returns the head of a digest or a slice, which it does not check.
func Peek(b []byte) (_ Head, ok bool) {
	if len(b) < headSize || b[saidSize-1] > maxDepth {
		return Head{}, false
	}
	return Head{time.Duration(be.Uint64(b)), be.Uint32(b[8:])}, true
}

// A Tree is a digest, ready to be sliced. It is safe for concurrent use.
type Tree struct {
	head, entries []byte
	depth         int
	// hashes has the root at 1, and the children of n at 2n and 2n+1.
	hashes []hash
}

// Parse keeps a digest's bytes. It returns nil if they are malformed, and checks no signature.
func Parse(digest []byte) *Tree {
	if _, ok := Peek(digest); !ok || (len(digest)-headSize)%entrySize != 0 || len(digest) > headSize+MostEntries*entrySize {
		return nil
	}
	t := &Tree{head: digest[:headSize], entries: digest[headSize:], depth: int(digest[saidSize-1])}
	leaves := 1 << t.depth
	t.hashes = make([]hash, 2*leaves)
	for n := range leaves {
		t.hashes[leaves+n] = leaf(t.in(n))
	}
	for n := leaves - 1; n > 0; n-- {
		t.hashes[n] = branch(t.hashes[2*n], t.hashes[2*n+1])
	}
	return t
}

// in returns the entries of one leaf.
func (t *Tree) in(leaf int) []byte {
	start := func(leaf int) int {
		return entrySize * sort.Search(len(t.entries)/entrySize, func(i int) bool { return leafOf(be.Uint32(t.entries[i*entrySize:]), t.depth) >= leaf })
	}
	from := start(leaf)
	return t.entries[from:max(from, start(leaf+1))]
}

// AppendSlice appends what the parties at a seat need.
func (t *Tree) AppendSlice(b []byte, seat uint32) []byte {
	leaf := leafOf(seat, t.depth)
	b = append(b, t.head...)
	for n := 1<<t.depth + leaf; n > 1; n /= 2 {
		b = append(b, t.hashes[n^1][:]...)
	}
	return append(b, t.in(leaf)...)
}

// Read checks a slice, and returns the greatest version that it has for a seat, or 0.
func Read(signer ed25519.PublicKey, cell string, seat uint32, slice []byte) (h Head, version int64, ok bool) {
	if h, ok = Peek(slice); !ok || len(signer) != ed25519.PublicKeySize {
		return Head{}, 0, false
	}
	depth := int(slice[saidSize-1])
	start := headSize + depth*hashSize
	if len(slice) < start || (len(slice)-start)%entrySize != 0 {
		return Head{}, 0, false
	}
	sum, n := leaf(slice[start:]), leafOf(seat, depth)
	for sibling := range slices.Chunk(slice[headSize:start], hashSize) {
		if n%2 == 0 {
			sum = branch(sum, hash(sibling))
		} else {
			sum = branch(hash(sibling), sum)
		}
		n /= 2
	}
	if !ed25519.Verify(signer, signed(cell, slice[:saidSize], sum), slice[saidSize:headSize]) {
		return Head{}, 0, false
	}
	for e := range slices.Chunk(slice[start:], entrySize) {
		if be.Uint32(e) == seat {
			version = max(version, int64(be.Uint64(e[4:])))
		}
	}
	return h, version, true
}
