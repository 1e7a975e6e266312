package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/sys/durable"
	"github.com/harborline/harborline/internal/sys/wait"
)

// Reports lists the store, in the order that reports came.
type Reports func(ctx context.Context, after archive.Position) (archive.Page, error)

const (
	// followEvery is how often the store is asked for more. Each asking is an entry in its log.
	followEvery = 500 * time.Millisecond
	// lookBack is where webhooks begin, in a store that has never had a receiver.
	lookBack   = 1000
	cursorFile = "last-report"
)

// A cursor says that every report of a cluster's, up to the last, has been told or is in the spool.
type cursor struct {
	cluster uint64
	last    archive.Position
}

var nowhere = cursor{last: math.MaxInt64}

// follow reads reports back from the store, rather than telling of them as they are submitted:
// a coordinator may die between storing a report and answering, and its party may never ask again.
func (s *Sender) follow(ctx context.Context, reports Reports) {
	path, began := filepath.Join(s.config.Dir, cursorFile), time.Now()
	var at cursor
	text, _ := os.ReadFile(path)
	if _, err := fmt.Sscan(string(durable.ReadLine(text)), &at.cluster, &at.last); err != nil {
		at = nowhere
	}
	for pause, placed := time.Duration(0), false; wait.For(ctx, pause); {
		// A file is called damaged before it leaves the spool, so that is asked second.
		untold := earlier(s.spool.firstReport(), at.last+1)
		if s.damaged.Swap(false) {
			os.Remove(path)
			at, placed = nowhere, false
		} else if placed {
			s.config.NoteUntold(untold)
		}
		if pause = followEvery; placed && s.spool.reportBytes() > s.reportRoom {
			continue
		}
		page, err := reports(ctx, at.last)
		if err != nil {
			continue // the store says for itself what is wrong
		}
		next := cursor{page.Cluster, max(at.last+1, page.Untold) - 1}
		if at.cluster != page.Cluster || at.last > page.Last { // a new disk, or a restored store
			if page.Records, next.last = nil, page.Untold-1; page.Untold == 0 {
				if next.last, err = placeBefore(ctx, reports, page.Last, began.Add(-time.Minute)); err != nil {
					continue
				}
			}
		}
		var events []event
		for _, r := range page.Records {
			if r.Position > next.last {
				events, next.last = append(events, event{Event: storedEvent(r), Position: r.Position}), r.Position
			}
		}
		if s.spool.add(events, time.Now().Add(s.config.Delay), 0) != nil {
			continue
		}
		if placed = true; next == at {
			continue
		} else if at = next; at.last < page.Last {
			pause = 0
		}
		durable.WriteFile(path, durable.AppendLine(nil, fmt.Append(nil, at.cluster, at.last))) // or a restart tells of some again
	}
}

// placeBefore goes back from the last report, by lookBack at least, to one that was stored before a time.
func placeBefore(ctx context.Context, reports Reports, last archive.Position, t time.Time) (archive.Position, error) {
	for back := archive.Position(lookBack); back < last; back *= 2 {
		page, err := reports(ctx, last-back)
		if err != nil || len(page.Records) == 0 || page.Records[0].Stored < t.UnixMilli() {
			return last - back, err
		}
	}
	return 0, nil
}

func storedEvent(r archive.Record) backend.Event {
	var names struct{ Call, Party string }
	json.Unmarshal(r.Body, &names) // it was checked before it was stored
	// A report's ID is free again once it has expired, so the time is part of the event's.
	e := NewEvent(backend.ReportStored, time.UnixMilli(r.Stored), backend.EventData{Call: names.Call, Party: names.Party, ReportID: fmt.Sprint(r.ID, " ", r.Stored), Report: r.Body})
	e.Data.ReportID = r.ID
	return e
}
