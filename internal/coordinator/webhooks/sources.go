package webhooks

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/reports/archive"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
)

const (
	// The outbox is in memory. Each look at the store is an entry in its log.
	outboxEvery, storeEvery = 20 * time.Millisecond, 250 * time.Millisecond
	outboxPage              = 1024
	// mostInOutbox is a quarter of what the roster can hold. The rest is ten minutes of slack at 300,000 calls.
	mostInOutbox = 1_000_000
	// holdFor is how long an event waits to be cleared of doubt, as it is once a coordinator that was away is back.
	holdFor = 5 * time.Minute
	// lookBack is where webhooks begin, in a store that has never had a receiver.
	lookBack   = 1000
	pastTheEnd = math.MaxInt64
)

// newEvent gives an event the id that every coordinator, and every release, would.
func newEvent(kind string, at time.Time, d backend.EventData) backend.Event {
	sum := sha256.Sum256(fmt.Appendln(nil, kind, d.Call, d.Party, d.Stay, d.Returns, d.ReportID))
	return backend.Event{ID: "evt_" + hex.EncodeToString(sum[:16]), Type: kind, Timestamp: at.UTC(), Data: d}
}

// lostEvent has an id that derives from a name.
func lostEvent(name string, from, until time.Time, message string) backend.Event {
	e := newEvent(backend.EventsLost, until, backend.EventData{Stay: name})
	e.Data = backend.EventData{From: from.UTC(), Until: e.Timestamp, Unsure: true, Message: message}
	return e
}

// inCell has a notice of a loss name its cell, in its id too: two cells may lose the same seconds. Every other event is of a call.
func inCell(e backend.Event, cell string) backend.Event {
	if e.Type == backend.EventsLost && cell != "" {
		e.ID, e.Data.Cell = newEvent(e.Type, e.Timestamp, backend.EventData{Call: cell, Stay: e.ID}).ID, cell
	}
	return e
}

func seconds(t time.Duration) int64 { return int64(t / time.Second) }

func kindOf(e roster.Event) string {
	if e.Left != "" {
		return backend.PartyLeft
	}
	return backend.PartyJoined
}

func stayEvent(e roster.Event) backend.Event {
	if g, ok := e.Gap(); ok {
		return lostEvent(g.Until.String(), time.Unix(0, int64(g.From)), time.Unix(0, int64(g.Until)), report.MayBeLost)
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

// gone is the item for some positions that their log no longer has, if there are any.
func gone(lost span) []item {
	if lost[1] <= lost[0] {
		return nil
	}
	return []item{{span: lost, gone: true}}
}

// skipped is gone for the store, where the positions that have not expired are those that a restore left unused.
func skipped(s span, expired archive.Position) []item {
	end := min(max(uint64(expired), s[0]), s[1])
	if end == s[1] {
		return gone(s)
	}
	return append(gone(span{s[0], end}), item{span: span{end, s[1]}})
}

// stays is the source of the joins, or of the leaves.
func (s *Sender) stays(kind string) source {
	read := func(_ context.Context, _, after uint64) (p page, _ error) {
		events := s.config.Outbox.Events(after, outboxPage)
		if len(events) == 0 {
			return p, nil
		}
		p.items, after = gone(span{after, events[0].Position - 1}), events[0].Position-1
		findings, now := s.config.Findings(), time.Duration(s.config.Dates().Now.UnixNano())
		for i, e := range events {
			if e, pending := findings.Review(e); kindOf(e) == kind && pending && (now-e.At).Abs() < holdFor {
				p.items, after = append(p.items, item{span: span{after, e.Position}, later: true}), e.Position
			} else if kindOf(e) == kind {
				p.items, after = append(p.items, item{span: span{after, e.Position}, at: seconds(e.At), event: func() backend.Event { return stayEvent(e) }}), e.Position
			} else if i == len(events)-1 {
				p.items = append(p.items, item{span: span{after, e.Position}})
			}
		}
		if p.last = events[len(events)-1].Position; len(events) == outboxPage {
			p.last++
		}
		return p, nil
	}
	return source{read, outboxEvery, func(it item) bool { return len(s.config.Outbox.Events(it.span[1]+s.mostKept, 1)) > 0 }}
}

// reports is the source of those. The store keeps them for long enough, unless its retention is short.
func (s *Sender) reports() source {
	from := source{read: s.readReports, every: storeEvery}
	if half := s.config.Retention / 2; half < giveUpAfter {
		from.pressing = func(it item) bool { return s.config.Dates().Latest.Sub(time.Unix(it.at, 0)) > half }
	}
	return from
}

// readReports reads them back from the store, rather than telling of them as they are submitted:
// a coordinator may die between storing a report and answering, and its party may never ask again.
func (s *Sender) readReports(ctx context.Context, log, after uint64) (p page, _ error) {
	if log == 0 {
		after = pastTheEnd
	}
	listed, err := s.config.Reports(ctx, archive.Position(after))
	if bad, ok := errors.AsType[reports.Unreadable](err); ok && bad.Cluster == log {
		return page{[]item{{span: span{after, uint64(bad.UpTo)}, later: true}}, uint64(bad.UpTo)}, nil
	} else if err != nil {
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
		return page{skipped(span{after, p.last}, listed.Expired), p.last}, nil
	}
	p.items = skipped(span{after, uint64(listed.Records[0].Position - 1)}, listed.Expired)
	for _, r := range listed.Records {
		p.items = append(p.items, item{span: span{uint64(r.Position - 1), uint64(r.Position)}, at: r.Stored / 1000, event: func() backend.Event { return storedEvent(r) }})
	}
	return p, nil
}

// firstUntold returns what the store was last told. If nothing, it goes back by lookBack at least, to a report from before this process began.
func (s *Sender) firstUntold(ctx context.Context, store archive.Summary) (archive.Position, error) {
	if store.Untold > 0 {
		return min(store.Untold, store.Last+1), nil
	}
	for back := archive.Position(lookBack); ; back *= 2 {
		after := store.Last - min(back, store.Last)
		page, err := s.config.Reports(ctx, after)
		if _, bad := errors.AsType[reports.Unreadable](err); bad {
			return after + 1, nil
		} else if err != nil || len(page.Records) == 0 {
			return store.Last + 1, err
		}
		// Those that have expired were owed to nobody.
		if first := page.Records[0]; after == 0 || first.Stored < s.began.Add(-time.Minute).UnixMilli() {
			return first.Position, nil
		}
	}
}
