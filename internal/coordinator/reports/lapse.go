package reports

import (
	"encoding/json"
	"fmt"

	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The roster may drop removals before they are due, and then refuses every token that is as old. It says so here, in an open stay,
// and the store drops them too. A new roster reads the same stay.

// ForgottenLine says that removals up to a second are not needed. Its date makes it new, so that it does not expire with the last.
func ForgottenLine(upTo, date int64) []byte {
	return fmt.Appendf(nil, archive.ForgottenPrefix+"%d-%d-\n", upTo, date)
}

// Forgotten returns the latest such second on this node's disk, of those before a date. Any other was by a wrong clock.
func (s *Store) Forgotten(date int64) (last int64, _ error) {
	err := s.EachPair(archive.ForgottenPrefix, func(upTo, _ int64) {
		if upTo < date {
			last = max(last, upTo)
		}
	})
	return last, err
}

// EachPair reads this node's open stays that are a prefix and two numbers. The store may be shut.
func (s *Store) EachPair(prefix string, take func(a, b int64)) error {
	if !s.disk.Opened() || s.ctx.Err() != nil {
		return consensus.ErrUnfit
	}
	var ids []string
	if err := s.disk.Await(func() (err error) { ids, err = s.disk.archive.StaysUnder(prefix); return err }); err != nil {
		return s.disk.note(err)
	}
	for _, id := range ids {
		var a, b int64
		if _, err := fmt.Sscanf(id, prefix+"%d-%d-", &a, &b); err == nil {
			take(a, b)
		}
	}
	return nil
}

// lapsePages are read at once, which is several times what can come in expireEvery. forgottenEvery is in milliseconds.
const lapsePages, forgottenEvery = 8, 10_000

// A lapser picks each Command's Lapse. The archive drops removals in order, and stops at the first that is to be kept until then.
// So if that is when one is due, and all before that one may go, no other can be dropped, however late the command is applied.
type lapser struct {
	store *Store
	// forgotten was read at looked.
	forgotten, looked int64
	// All up to checked may go, and until is the latest that one of those or the next is due.
	checked archive.Position
	until   int64
}

// lapse is given the earliest that the date may be, in milliseconds. What it cannot read is only kept for longer.
func (l *lapser) lapse(date int64) int64 {
	if date < l.looked || date >= l.looked+forgottenEvery {
		l.looked = date
		l.forgotten, _ = l.store.Forgotten(date / 1000)
	}
	if l.store.disk.archive.State().Lapsed >= l.checked {
		l.until = 0
	}
	for i := 0; i < lapsePages && l.forgotten != 0 && l.checkPage(date); i++ {
	}
	return max(date, l.until)
}

// checkPage reports whether more may go after it.
func (l *lapser) checkPage(date int64) bool {
	page, _ := l.store.disk.archive.Removals(l.checked)
	for _, rec := range page {
		var r meet.Removal
		json.Unmarshal(rec.Body, &r) // one that cannot be read voids nothing
		if l.until = max(l.until, rec.Stored); r.At > l.forgotten && rec.Stored >= date {
			return false
		}
		l.checked = rec.Position
	}
	return len(page) > 0
}
