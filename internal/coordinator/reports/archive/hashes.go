package archive

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Hashes stand for some reports, as in an index. They must be sorted before they are searched.
type Hashes []hash

func compareHashes(a, b hash) int { return bytes.Compare(a[:], b[:]) }

// Add appends a report's.
func (x *Hashes) Add(id string) { *x = append(*x, hashOf(id)) }

// Sort puts them in order.
func (x Hashes) Sort() { slices.SortFunc(x, compareHashes) }

// MayHave reports whether a report's hash is among them.
func (x Hashes) MayHave(id string) bool {
	_, found := slices.BinarySearchFunc(x, hashOf(id), compareHashes)
	return found
}

// MayHaveCall is MayHave for any report of a call.
func (x Hashes) MayHaveCall(call string) bool {
	_, found := slices.BinarySearchFunc(x, hashOf(call), func(a, b hash) int { return bytes.Compare(a[:callBytes], b[:callBytes]) })
	return found
}

// ParseIndex takes the encoded index of a file of some rows, if it has each row once, and is in order.
func ParseIndex(index []byte, rows Position) (x Hashes, _ error) {
	if rows > FileRows || len(index) != int(rows)*lineBytes {
		return nil, ErrCorrupt
	}
	seen := make([]bool, rows)
	for line := range slices.Chunk(index, lineBytes) {
		if x = append(x, hash(line)); rowOf(line) < rows {
			seen[rowOf(line)] = true
		}
	}
	if rows == 0 || slices.Contains(seen, false) || !slices.IsSortedFunc(x, compareHashes) {
		return nil, ErrCorrupt
	}
	return x, nil
}

func rowOf(line []byte) Position {
	return Position(binary.BigEndian.Uint32(line[lineBytes-4:]) & 0xffffff)
}

// Lacking returns those of some hashes that no report here has. It may take a pass through the ids of all that are not sealed.
func (a *Archive) Lacking(x Hashes) (Hashes, error) {
	return view(a, func(r pebble.Reader, s State) (Hashes, error) {
		left := map[hash]bool{}
		for _, h := range x {
			if found, err := partsUnder(r, s, h[:callBytes], h[callBytes:]); err != nil {
				return nil, err
			} else if len(found.Parts) == 0 {
				left[h] = true
			}
		}
		err := each(r, []byte("i"), []byte("j"), func(key, _ []byte) (bool, error) {
			delete(left, hashOf(string(key[1:])))
			return len(left) > 0, nil
		})
		return slices.SortedFunc(maps.Keys(left), compareHashes), err
	})
}

// RemovalSet returns a test of whether the archive had a removal when it was called. It holds 16 bytes of each.
func (a *Archive) RemovalSet() (func(Record) bool, error) {
	held := map[[16]byte]bool{}
	sumOf := func(r Record) [16]byte { sum := sha256.Sum256(r.Body); return [16]byte(sum[:]) }
	for after := Position(0); ; {
		page, err := a.Removals(after)
		if err != nil || len(page) == 0 {
			return func(r Record) bool { return held[sumOf(r)] }, err
		}
		for _, r := range page {
			held[sumOf(r)], after = true, r.Position
		}
	}
}
