package reports

import (
	"context"
	"math"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// Follow is Page for a reader that must go on while this node is shut. It then asks the others, and its page may not be the newest.
func (s *Store) Follow(ctx context.Context, after archive.Position) (archive.Page, error) {
	shut := s.shut()
	if shut == nil {
		return s.Page(ctx, after)
	}
	const none = math.MaxInt64
	for id := range s.config.Peers {
		if id == s.config.ID {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		page := unpack(s.peers.page(ctx, id, archive.Want{Files: none, Records: after, Count: pageReports, Removals: none, Stays: none}))
		cancel()
		// One that is behind must not be taken for a store that was restored, nor sealed reports for expired ones.
		if page.err == nil && (after <= page.Last || after == none) && max(after, page.Expired) >= page.Sealed {
			return page.Page, nil
		}
	}
	return archive.Page{}, shut
}
