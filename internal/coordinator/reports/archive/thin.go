package archive

import (
	"maps"
	"slices"
	"strings"
)

// CallBytes bounds the bodies of one call that are held at once: some twenty thousand real reports.
const CallBytes = 32 << 20

// Thin drops the bodies of some of a call's records, until they have at most so many bytes.
// The parties with most lose their last, so that one cannot crowd out another.
func Thin(records []Record, most int) []Record {
	partyOf := func(r Record) string { party, _, _ := strings.Cut(r.ID, "~"); return party }
	sizes := map[string]int{}
	for _, r := range records {
		sizes[partyOf(r)] += len(r.Body)
	}
	share, left := most, len(sizes)
	for _, size := range slices.Sorted(maps.Values(sizes)) {
		if share = most / left; size > share {
			break
		}
		most, left = most-size, left-1
	}
	clear(sizes)
	for i, r := range records {
		if sizes[partyOf(r)] += len(r.Body); sizes[partyOf(r)] > share {
			records[i].Body = nil
		}
	}
	return records
}

// Size is the bytes in some records' bodies.
func Size(records []Record) (size int) {
	for _, r := range records {
		size += len(r.Body)
	}
	return size
}
