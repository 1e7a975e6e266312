package roster

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/internal/protocol/report"
)

// mostEvents is about 600 MB: a quarter of an hour at 300,000 calls, or a week at 400.
const mostEvents = 4_000_000

// An Event is a join or a leave, or tells of a Gap.
type Event struct {
	// Position counts from 1.
	Position uint64
	// At is since the Unix epoch.
	At          time.Duration
	Call, Party string
	Stay        uint64
	Issued      int64
	Returns     int
	// Left is empty for a join.
	Left  Reason
	Claim Claim
	// Unsure says that it may have happened at another time, and for another reason. A lost history may have told of those.
	Unsure bool `json:",omitempty"`
	// Since, unless it is 0, says that it is sure after all if no entry has been lost since then.
	Since time.Duration `json:"-"`
}

// ReportID is the id that its stay's report will have.
func (e Event) ReportID() string { return reportID(e.Call, e.Party, e.Issued, e.Stay) }

// JoinOf returns the first join of the stay whose last report has an id, but for its time.
func JoinOf(id string) (e Event, ok bool) {
	e.Call, e.Party = report.Split(id)
	_, numbers, _ := strings.Cut(id, report.StayMark)
	fmt.Sscanf(numbers, "%d-%x", &e.Issued, &e.Stay)
	return e, e.ReportID() == id
}

func (m *Member) event(call string, at time.Duration) Event {
	return Event{At: at, Call: call, Party: m.Party, Stay: m.Number, Issued: m.Issued, Returns: m.Returns, Left: m.Left}
}

// Copied says that the store has the stays of the events up to a position, and that the stays of its reports up to another have been ended.
type Copied struct {
	UpTo    uint64 `json:"up_to,omitempty"`
	Reports uint64 `json:"reports,omitempty"`
	// Spilled are those that it has been told of.
	Spilled []string `json:"spilled,omitempty"`
}

// Delivered says that the webhooks need no event up to a position. Progress is their sender's own.
type Delivered struct {
	UpTo     uint64 `json:"up_to,omitempty"`
	Progress []byte `json:"progress,omitempty"`
}

// An outbox holds events until both the store and the webhooks have had them.
type outbox struct {
	// events are never changed where they lie, so a snapshot may share them.
	events []Event
	cursors
	// most, if it is not 0, is in place of mostEvents.
	most int
}

type cursors struct {
	Last      uint64
	Copied    Copied
	Delivered Delivered
	// Spilled has the calls of the events that were dropped before the store had them: one for each value of the first two bytes of a name's SHA-256.
	Spilled map[uint16]string
}

func (o *outbox) add(e Event) {
	o.Last++
	e.Position = o.Last
	o.events = append(o.events, e)
	if most := o.most; most > 0 && len(o.events) > most || len(o.events) > mostEvents {
		if lost := o.events[0]; lost.Position > o.Copied.UpTo {
			if o.Spilled == nil {
				o.Spilled = map[uint16]string{}
			}
			o.Spilled[spillOf(lost.Call)] = lost.Call
		}
		o.events = o.events[1:]
	}
}

// doubtAfter marks the events that are later than the start of a gap.
func (o *outbox) doubtAfter(date, until time.Duration) {
	later := func(e Event) bool { return e.At > date }
	if first := slices.IndexFunc(o.events, later); first >= 0 {
		o.events = slices.Clone(o.events)
		for i := first; i < len(o.events); i++ {
			if e := &o.events[i]; !e.Unsure {
				e.Unsure, e.Since = true, min(date, until)
			}
		}
	}
}

func spillOf(call string) uint16 {
	sum := sha256.Sum256([]byte(call))
	return binary.BigEndian.Uint16(sum[:])
}

func (o *outbox) apply(e Entry) {
	switch {
	case e.Copied != nil:
		o.Copied = Copied{UpTo: min(max(o.Copied.UpTo, e.Copied.UpTo), o.Last), Reports: e.Copied.Reports}
		for _, call := range e.Copied.Spilled {
			delete(o.Spilled, spillOf(call))
		}
	case e.Delivered != nil:
		o.Delivered = Delivered{min(max(o.Delivered.UpTo, e.Delivered.UpTo), o.Last), e.Delivered.Progress}
	default:
		return
	}
	if o.events = o.after(min(o.Copied.UpTo, o.Delivered.UpTo)); len(o.events) == 0 {
		o.events = nil
	}
}

func (o *outbox) after(position uint64) []Event {
	return o.events[len(o.events)-int(min(o.Last-min(position, o.Last), uint64(len(o.events)))):]
}

// Events returns the next few after a position. They must not be changed. If the first is not the next, the outbox has overflowed.
func (s *State) Events(after uint64, most int) []Event {
	rest := s.outbox.after(after)
	return slices.Clip(rest[:min(most, len(rest))])
}

// OwedSince returns the dates of the oldest events that the store and the backend may lack, or else that of the last entry.
func (s *State) OwedSince() (store, backend time.Duration) {
	since := func(position uint64) time.Duration {
		if owed := s.outbox.after(position); len(owed) > 0 {
			return owed[0].At
		}
		return max(s.date, s.Founded)
	}
	return since(s.outbox.Copied.UpTo), since(s.outbox.Delivered.UpTo)
}

// Overflowed reports whether events have been dropped that the store or the backend may lack.
func (s *State) Overflowed() bool {
	o := &s.outbox
	return len(o.Spilled) > 0 || o.Last-uint64(len(o.events)) > min(o.Copied.UpTo, o.Delivered.UpTo)
}

// LastEvent is the position of the newest.
func (s *State) LastEvent() uint64 { return s.outbox.Last }

// Webhooks returns what the last Delivered said.
func (s *State) Webhooks() (upTo uint64, progress []byte) {
	return s.outbox.Delivered.UpTo, s.outbox.Delivered.Progress
}

// Copied returns how far the store has got. Its Spilled are those that the store has yet to be told of.
func (s *State) Copied() Copied {
	c := s.outbox.Copied
	c.Spilled = slices.Sorted(maps.Values(s.outbox.Spilled))
	return c
}

// Uncopied returns the events that the store may lack, which must not be changed, and whether it may lack others of a call's.
// Read these before the store, since they move from here to there.
func (s *State) Uncopied(call string) (_ []Event, spilled bool) {
	_, spilled = s.outbox.Spilled[spillOf(call)]
	return s.Events(s.outbox.Copied.UpTo, mostEvents), spilled
}
