package desk

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/protocol/meet"
)

// lacking returns those of a call's removals that a party may not have, and the sum that stands for them all.
// A room can gather hundreds, and on a thin link the newest must not wait behind the rest.
// Desks with the same removals have the same sum, in whatever order they took them.
func (d *Desk) lacking(call string, h meet.Hello) (lacks []meet.Removal, sum uint64) {
	all := d.removals[call]
	lacks = all
	for i, r := range all {
		hash := sha256.Sum256(fmt.Appendf(nil, "%d %s", r.At, r.Party))
		if sum += binary.BigEndian.Uint64(hash[:]); slices.Contains(h.Removals, sum) {
			lacks = all[i+1:]
		}
	}
	return lacks, sum
}

// veiled returns the removals that a party lacks, as it is told them, and the sum. It leaves out those that a later one covers.
func (d *Desk) veiled(call string, h meet.Hello) (told []meet.Removal, sum uint64) {
	lacks, sum := d.lacking(call, h)
	latest := map[string]int64{}
	for _, r := range lacks {
		latest[r.Party] = max(latest[r.Party], r.At)
	}
	for _, r := range lacks {
		if r.At < max(latest[r.Party], latest[""]) {
			continue
		}
		if r.Party != "" {
			r.Alias = d.token(call, r.Party, r.At).Party
		}
		told = append(told, r.Veiled())
	}
	return told, sum
}
