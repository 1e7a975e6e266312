package reports

import (
	"context"
	"errors"
	"math"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// Unreadable says that a Cluster's next reports cannot be read now, and that those after UpTo may be.
type Unreadable struct {
	error
	Cluster uint64
	UpTo    archive.Position
}

// Follow is Page for a reader that must go on while this node cannot answer. It then asks the others, and its page may not be the newest.
func (s *Store) Follow(ctx context.Context, after archive.Position) (archive.Page, error) {
	best, err := s.Page(ctx, after)
	if err == nil {
		best.Expired = s.disk.archive.State().Expired
		return best, nil
	} else if s.shut() == nil {
		if found, _ := s.disk.archive.List(after, 1); len(found.Parts) > 0 && found.Parts[0].Last > after {
			return archive.Page{}, Unreadable{err, s.disk.archive.State().Cluster, found.Parts[0].Last}
		}
	}
	const none = math.MaxInt64
	for id := range s.config.Peers {
		if id == s.config.ID {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, patience)
		page := unpack(s.peers.page(ctx, id, archive.Want{Files: none, Records: after, Count: pageReports, Removals: none, Stays: none}))
		cancel()
		switch {
		case page.err != nil, page.Cluster == 0:
		case after > page.Last && after != none: // it is behind, and must not be taken for a store that was restored
		case max(after, page.Expired) < page.Sealed: // nor sealed reports for expired ones
			return archive.Page{}, Unreadable{errSealed, page.Cluster, page.Sealed}
		case len(page.Records) > 0:
			return page.Page, nil
		case max(after, page.Expired) < page.Last: // it is being refilled
		case err != nil || page.Last > best.Last: // the next may have more, if this one is stuck
			best, err = page.Page, nil
		}
	}
	return best, err
}

var errSealed = errors.New("the reports are sealed, and this coordinator's store is shut")
