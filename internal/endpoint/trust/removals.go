package trust

import (
	"slices"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// mostSums has room for coordinators that are behind. To forget one costs only bytes.
const mostSums = 5

// TakeSum takes a RemovalsSum. It makes a new slice, as a Hello may hold the old one.
func (t *Trust) TakeSum(sum uint64) {
	if sum != 0 {
		others := slices.DeleteFunc(slices.Clone(t.sums), func(s uint64) bool { return s == sum })
		t.sums = append([]uint64{sum}, others[:min(len(others), mostSums-1)]...)
	}
}

// Sums returns a Hello's Removals.
func (t *Trust) Sums() []uint64 { return t.sums }

// Remove takes a removal, and reports whether it is new.
func (t *Trust) Remove(r meet.Removal) bool {
	fresh := !slices.Contains(t.removals, r)
	if fresh {
		t.removals = append(t.removals, r)
	}
	return fresh
}

// Removals returns all that it has taken.
func (t *Trust) Removals() []meet.Removal { return t.removals }

// Revoke takes keys that have been taken out.
func (t *Trust) Revoke(keys []string) {
	for _, key := range keys {
		if !slices.Contains(t.revoked, key) {
			t.revoked = append(t.revoked, key)
		}
	}
}

// Revokes reports whether a certificate's token was signed by one.
func (t *Trust) Revokes(b meet.Certificate) bool { return slices.Contains(t.revoked, b.Signer) }

// Bars reports whether a certificate's wearer has been put out, in any way.
func (t *Trust) Bars(b meet.Certificate) bool {
	return t.Revokes(b) || t.over[b.Granted] == dropped || slices.ContainsFunc(t.removals, func(r meet.Removal) bool { return r.Bars(b) })
}

// AnyPutOut reports whether anybody has been removed, or any key taken out.
func (t *Trust) AnyPutOut() bool { return len(t.sums)+len(t.revoked) > 0 }
