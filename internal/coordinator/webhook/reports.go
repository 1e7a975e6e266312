package webhook

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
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
	// lookBack is where a coordinator with a new disk starts. The others have told of what is older.
	lookBack   = 1000
	cursorFile = "last-report"
)

// follow reads reports back from the store, rather than telling of them as they are submitted:
// a coordinator may die between storing a report and answering, and its party may never ask again.
func (s *Sender) follow(ctx context.Context, reports Reports) {
	path, began := filepath.Join(s.config.Dir, cursorFile), time.Now()
	text, _ := os.ReadFile(path)
	after, err := strconv.ParseUint(string(text), 10, 64)
	if err != nil {
		after = math.MaxInt64
	}
	for pause := time.Duration(0); wait.For(ctx, pause); {
		if pause = followEvery; s.spool.size() > reportsSpooled {
			continue
		}
		page, err := reports(ctx, archive.Position(after))
		if err != nil {
			continue // the store says for itself what is wrong
		}
		next := after
		if last := uint64(page.Last); last < after { // a new disk, or a store restored from a backup
			page.Records = nil
			if next, err = placeBefore(ctx, reports, last, began.Add(-time.Minute)); err != nil {
				continue
			}
		}
		events := make([]backend.Event, len(page.Records))
		for i, r := range page.Records {
			events[i], next = storedEvent(r), uint64(r.Position)
		}
		if next == after || s.spool.add(events, time.Now().Add(s.config.Delay), 0) != nil {
			continue
		}
		if after = next; !page.Final() {
			pause = 0
		}
		durable.WriteFile(path, strconv.AppendUint(nil, after, 10)) // or a restart tells of some again
	}
}

// placeBefore goes back from the last report, by lookBack at least, to one that was stored before a time.
func placeBefore(ctx context.Context, reports Reports, last uint64, t time.Time) (uint64, error) {
	for back := uint64(lookBack); back < last; back *= 2 {
		page, err := reports(ctx, archive.Position(last-back))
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
