package sealed

import (
	"context"
	"fmt"
	"slices"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

type partyAndTime struct {
	Stored int64  `parquet:"stored,timestamp(millisecond)"`
	Party  string `parquet:"party"`
}

// Search returns about a page of the records in a file that follow a position and match a query, and how far it has looked.
func (b *Bucket) Search(ctx context.Context, f archive.File, after archive.Position, q archive.Query) (found []archive.Record, upTo archive.Position, _ error) {
	if f.IsGap() || f.Newest < q.From {
		return nil, f.Last, nil
	} else if b == nil {
		return nil, 0, ErrNoBucket
	}
	blocks := b.blocksOf(ctx, f)
	if q.Party != "" { // it is likely to need some of every block
		if err := blocks.fetch(0, f.Size); err != nil {
			return nil, 0, err
		}
	}
	file, err := open(f.Name, blocks, f.Size)
	if err != nil {
		return nil, 0, err
	}
	matches := func(r partyAndTime) bool { return q.Covers(r.Stored) && (q.Party == "" || r.Party == q.Party) }
	upTo = max(after, f.First-1)
	for room := archive.PageBytes; upTo < f.Last && room > 0; {
		part := f.PartAt(upTo + 1)
		records, err := readMatches(file, part, matches)
		if err != nil {
			return nil, 0, fmt.Errorf("searching %s: %w", f.Name, err)
		}
		for _, r := range slices.DeleteFunc(records, func(r archive.Record) bool { return r.Position <= after }) {
			found, room = append(found, r), room-len(r.Body)
		}
		upTo = part.Last
	}
	return found, upTo, nil
}
