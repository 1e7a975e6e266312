package coordinator

import (
	"context"
	"encoding/json"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
)

func (s *server) getCall(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	takeTime(w) // its reports may be in a thousand sealed files
	call := r.PathValue("call")
	uncopied, sure := s.uncopiedStays(r.Context(), call) // first, since stays move from there to the store
	records, stays, err := s.readCall(r.Context(), call)
	if err != nil {
		return nil, unavailable(err)
	} else if len(records) == 0 {
		return nil, refuse(http.StatusNotFound, "not_found", "no report of call %s", call)
	}
	all, omitted, err := decodeCall(records)
	if http.NewResponseController(w).SetWriteDeadline(time.Now().Add(answerTimeout)); err != nil {
		return nil, unavailable(err)
	}
	c := report.Reconcile(call, all)
	for _, g := range cell.Read(s.cell, (*roster.State).Gaps) {
		if gap := (report.Gap{From: dateOf(g.From), Until: dateOf(g.Until), Message: report.MayBeLost}); s.cell.Date().Sub(gap.Until) < s.retention {
			c.Gaps, sure = append(c.Gaps, gap), sure && !during(gap, records, all)
		}
	}
	if c.Omitted = omitted; len(omitted) > 0 || mayLackFrames(append(stays, uncopied...), all) {
		c.Reconciled = false
	} else if c.Reconciled && !sure {
		c.Reconciled, c.Partial = false, true
	}
	return c, nil
}

// A call with over largeCall bytes of reports takes one of largeCallsAtOnce turns, since its answer takes several times their memory.
const largeCall, largeCallsAtOnce = 1 << 20, 2

// readCall reads no more than largeCall bytes until it has a turn, or all who wait for one would hold a copy. The turn is held until ctx ends.
func (s *server) readCall(ctx context.Context, call string) (_ []archive.Record, stays []string, _ error) {
	if records, stays, err := s.store.CallWithin(ctx, call, largeCall); err != archive.ErrLarge {
		return records, stays, err
	} else if err := s.limits.largeCalls.Acquire(ctx, 1); err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { s.limits.largeCalls.Release(1) })
	records, stays, err := s.store.Call(ctx, call)
	return archive.Thin(records, archive.CallBytes), stays, err
}

// decodeCall returns the reports that an answer has room for, and counts the rest by party.
func decodeCall(records []archive.Record) (all []report.Report, omitted map[string]int, _ error) {
	all, omitted = []report.Report{}, map[string]int{}
	for _, r := range records {
		var one report.Report
		if _, party := report.Split(r.ID); r.Body == nil {
			omitted[party]++
		} else if err := json.Unmarshal(r.Body, &one); err != nil {
			return nil, nil, err
		} else {
			all = append(all, one)
		}
	}
	return all, omitted, nil
}

// during reports whether a gap touches a call, which lasts from its first token until its last report is stored.
func during(g report.Gap, records []archive.Record, reports []report.Report) bool {
	begun := slices.ContainsFunc(reports, func(r report.Report) bool { // a backend's clock may be ahead, and a device's anything
		return r.Issued != 0 && r.Issued <= g.Until.Unix() || r.Started.Before(g.Until)
	})
	return begun && slices.ContainsFunc(records, func(r archive.Record) bool { return r.Stored >= g.From.UnixMilli() })
}

// uncopiedStays returns the stays of a call that the store may not know to be open, and whether those are surely all.
func (s *server) uncopiedStays(ctx context.Context, call string) (stays []string, sure bool) {
	sure = s.cell.CatchUp(ctx) == nil
	events := cell.Read(s.cell, func(all *roster.State) []roster.Event {
		for m := range all.Call(call).Members() {
			stays = append(stays, m.ReportID(call)+archive.Shown)
		}
		sure = sure && !all.Unsettled()
		events, spilled := all.Uncopied(call)
		if spilled {
			stays = append(stays, spillLine(call))
		}
		return events
	})
	for _, e := range events {
		if e.Call == call && stayLine(e) != "" {
			stays = append(stays, stayLine(e))
		}
	}
	return stays, sure
}

// mayLackFrames reports whether some stays with no report may have talked, with nobody left to tell of it.
// One that took its place may have, if only to a stay that was lost with a disk. An offer may never have arrived, so of those it takes two.
func mayLackFrames(stays []string, reports []report.Report) bool {
	filed, listed, parties := map[string]bool{}, map[string]bool{}, map[string]bool{}
	for _, line := range stays {
		listed[line] = true
	}
	for _, r := range reports {
		filed[r.ID()] = true
	}
	for _, open := range stays {
		switch id, kind := archive.SplitStay(open); {
		case filed[id], listed[id+archive.Disclaimed]:
		case kind == archive.Shown:
			return true
		case kind == "" && (archive.IsTooMany(id) || !listed[id+archive.Withdrawn]):
			_, party := report.Split(id)
			parties[party] = true
		}
	}
	return len(parties) > 1
}
