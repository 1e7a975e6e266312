package coordinator

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/http"
	"time"

	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/merge"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
)

// A cursor is the last report that was listed. Its position is not enough: a store that is put back gives that to another.
type cursor struct {
	position archive.Position
	sum      uint32
}

const cursorFormat = "%d-%x"

func cursorAt(r archive.Record) cursor {
	return cursor{r.Position, crc32.ChecksumIEEE(fmt.Append(nil, r.Stored, " ", r.ID))}
}

func (c cursor) String() string { return fmt.Sprintf(cursorFormat, c.position, c.sum) }

var errPutBack = errors.New("the store has been put back to before that page: begin the listing again")

// listReports gives searches a slot of their own, since one may read many files.
func (s *server) listReports(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	if query, _ := queryOf(r); query != everything {
		return s.inSlot(s.limits.searches, w, r, s.pageOfReports)
	}
	return s.inSlot(s.limits.listings, w, r, s.pageOfReports)
}

func (s *server) pageOfReports(_ http.ResponseWriter, r *http.Request) (any, *refusal) {
	var after cursor
	text := r.FormValue("after")
	if byCell, err := merge.ParseCursor(text, s.cells.Cell()); err == nil && merge.IsMerged(text) { // it is from a listing of several cells
		text = byCell[s.cells.Cell()]
	}
	if text != "" && text != "0" {
		if _, err := fmt.Sscanf(text, cursorFormat, &after.position, &after.sum); err != nil || after.String() != text {
			return nil, malformed(errors.New("after must be another page's next"))
		}
	}
	query, err := queryOf(r)
	if err != nil {
		return nil, malformed(err)
	}
	incomplete := s.store.Incomplete(r.Context()) // first, since the reports may be regained in between
	var found archive.Page
	if query == everything || after.position > 0 { // a search need not begin with the oldest file, which may be lost
		found, err = s.pageAfter(r.Context(), after)
	}
	records, more := found.Records, !found.Final()
	if err == nil && query != everything {
		records, after, more, err = s.search(r.Context(), query, after)
	} else if len(records) > 0 {
		after = cursorAt(records[len(records)-1])
	}
	if err == nil && incomplete != nil && !more { // it has no end until then
		if more = true; len(records) == 0 {
			err = incomplete
		}
	}
	if err == errPutBack {
		return nil, refuse(http.StatusConflict, "conflict", "%v", err)
	} else if err != nil {
		return nil, unavailable(err)
	}
	page, full := client.Page{Reports: []client.Listed{}, More: more}, inFull(r)
	ofOneCell := r.Form.Has(cellParam)
	for _, rec := range records {
		line := client.Listed{ID: rec.ID, Stored: time.UnixMilli(rec.Stored).UTC()}
		if full {
			line.Report = rec.Body
		}
		if ofOneCell {
			line.Next = cursorAt(rec).String()
		}
		page.Reports = append(page.Reports, line)
	}
	page.Next = after.String()
	return page, nil
}

func inFull(r *http.Request) bool { return r.FormValue("full") == "true" }

// pageAfter reads the cursor's own report too, to see that it is still there. If it has expired, so has all that could be skipped.
func (s *server) pageAfter(ctx context.Context, after cursor) (archive.Page, error) {
	found, err := s.store.Page(ctx, max(after.position, 1)-1)
	switch {
	case err != nil:
		return found, err
	case found.Last < after.position:
		return found, errPutBack
	case len(found.Records) == 0 || found.Records[0].Position > after.position:
		return found, nil
	case cursorAt(found.Records[0]) != after:
		return found, errPutBack
	case len(found.Records) == 1 && !found.Final(): // it ends a part of a file
		return s.store.Page(ctx, after.position)
	}
	found.Records = found.Records[1:]
	return found, nil
}
