package coordinator

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"

	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/ops/explain"
	"github.com/harborline/harborline/internal/protocol/report"
)

// everything is the query of a plain listing.
var everything = archive.Query{Until: math.MaxInt64 / 2}

func queryOf(r *http.Request) (q archive.Query, err error) {
	q = everything
	if q.Party = r.FormValue("party"); r.Form.Has("party") {
		err = report.CheckParty("party", q.Party)
	}
	for name, to := range map[string]*int64{"since": &q.From, "until": &q.Until} {
		if t, wrong := time.Parse(time.RFC3339, r.FormValue(name)); wrong == nil {
			*to = t.UnixMilli()
		} else if r.Form.Has(name) {
			err = fmt.Errorf("%s must be a time such as 2027-01-04T00:00:00Z", name)
		}
	}
	if q.From >= q.Until && r.Form.Has("since") {
		err = errors.New("since must be before until")
	}
	return q, err
}

// search returns the next matches, and a cursor at the last report that it looked at.
func (s *server) search(ctx context.Context, q archive.Query, after cursor) (_ []archive.Record, next cursor, more bool, _ error) {
	run, err := s.store.Search(ctx, q, after.position)
	if err != nil || run.UpTo <= after.position {
		return nil, after, false, err
	}
	next.position = run.UpTo
	last, err := s.store.Page(ctx, run.UpTo-1)
	if len(last.Records) > 0 && last.Records[0].Position == run.UpTo { // or it has expired
		next = cursorAt(last.Records[0])
	}
	return run.Records, next, run.UpTo < run.Last, err
}

func (s *server) explainCall(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	call, refused := s.getCall(w, r)
	if refused != nil {
		return nil, refused
	}
	return explain.Explain(call.(report.Call)), nil
}
