package webhooks

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// The outbox is in memory. Each look at the store is an entry in its log.
	outboxEvery, storeEvery = 20 * time.Millisecond, 250 * time.Millisecond
	outboxPage              = 1024
	// lookBack is where webhooks begin, in a store that has never had a receiver.
	lookBack   = 1000
	pastTheEnd = math.MaxInt64
)

// newEvent gives an event the id that every coordinator, and every release, would.
func newEvent(kind string, at time.Time, d backend.EventData) backend.Event {
	sum := sha256.Sum256(fmt.Appendln(nil, kind, d.Call, d.Party, d.Stay, d.Returns, d.ReportID))
	return backend.Event{ID: "evt_" + hex.EncodeToString(sum[:16]), Type: kind, Timestamp: at.UTC(), Data: d}
}

func kindOf(e roster.Event) string {
	if e.Left != "" {
		return backend.PartyLeft
	}
	return backend.PartyJoined
}

func stayEvent(e roster.Event) backend.Event {
	if g, ok := e.Gap(); ok {
		lost := newEvent(backend.EventsLost, time.Unix(0, int64(g.Until)), backend.EventData{Stay: g.Until.String()})
		lost.Data = backend.EventData{From: time.Unix(0, int64(g.From)).UTC(), Until: lost.Timestamp, Unsure: true, Message: report.MayBeLost}
		return lost
	}
	d := backend.EventData{Call: e.Call, Party: e.Party, Stay: report.StayName(e.Stay), Returns: e.Returns, Reason: string(e.Left), Unsure: e.Unsure}
	if e.Unsure && e.Left != "" && e.Left != roster.Unknown {
		d.Reason, d.Presumed = string(roster.Unknown), d.Reason
	}
	return newEvent(kindOf(e), time.Unix(0, int64(e.At)), d)
}

func storedEvent(r archive.Record) backend.Event {
	var names struct{ Call, Party string }
	json.Unmarshal(r.Body, &names) // it was checked before it was stored
	// A report's ID is free again once it has expired, so the time is part of the event's.
	e := newEvent(backend.ReportStored, time.UnixMilli(r.Stored), backend.EventData{Call: names.Call, Party: names.Party, ReportID: fmt.Sprint(r.ID, " ", r.Stored), Report: r.Body})
	e.Data.ReportID = r.ID
	return e
}

// gone gives up on some positions that their log no longer has.
func (s *Sender) gone(lost span, counted bool) []item {
	if lost[1] <= lost[0] {
		return nil
	} else if counted {
		s.Dropped.Add(int64(lost[1] - lost[0]))
	}
	return []item{{span: lost}}
}

// stays is the source of the joins, or of the leaves.
func (s *Sender) stays(kind string) source {
	return func(_ context.Context, _, after uint64) (p page, _ error) {
		events := s.config.Outbox.Events(after, outboxPage)
		if len(events) == 0 {
			return p, nil
		}
		p.items, after = s.gone(span{after, events[0].Position - 1}, kind == backend.PartyJoined), events[0].Position-1
		for i, e := range events {
			if kindOf(e) == kind {
				p.items, after = append(p.items, item{span{after, e.Position}, func() backend.Event { return stayEvent(e) }}), e.Position
			} else if i == len(events)-1 {
				p.items = append(p.items, item{span: span{after, e.Position}})
			}
		}
		if p.last = events[len(events)-1].Position; len(events) == outboxPage {
			p.last++
		}
		return p, nil
	}
}

// reports reads them back from the store, rather than telling of them as they are submitted:
// a coordinator may die between storing a report and answering, and its party may never ask again.
func (s *Sender) reports(ctx context.Context, log, after uint64) (p page, _ error) {
	if log == 0 {
		after = pastTheEnd
	}
	listed, err := s.config.Reports(ctx, archive.Position(after))
	if err != nil {
		return p, err // the store says for itself what is wrong
	}
	p.last = uint64(listed.Last)
	if listed.Cluster != log || after > p.last { // a new roster, or a restored store
		first, err := s.firstUntold(ctx, listed.Summary)
		if err != nil {
			return p, err
		}
		return p, moved{listed.Cluster, uint64(first - 1)}
	} else if len(listed.Records) == 0 {
		return page{s.gone(span{after, p.last}, true), p.last}, nil
	}
	p.items = s.gone(span{after, uint64(listed.Records[0].Position - 1)}, true)
	for _, r := range listed.Records {
		p.items = append(p.items, item{span{uint64(r.Position - 1), uint64(r.Position)}, func() backend.Event { return storedEvent(r) }})
	}
	return p, nil
}

// firstUntold returns what the store was last told. If nothing, it goes back by lookBack at least, to a report from before this process began.
func (s *Sender) firstUntold(ctx context.Context, store archive.Summary) (archive.Position, error) {
	if store.Untold > 0 {
		return min(store.Untold, store.Last+1), nil
	}
	for back := archive.Position(lookBack); back < store.Last; back *= 2 {
		page, err := s.config.Reports(ctx, store.Last-back)
		if err != nil || len(page.Records) == 0 || page.Records[0].Stored < s.began.Add(-time.Minute).UnixMilli() {
			return store.Last - back + 1, err
		}
	}
	return 1, nil
}
