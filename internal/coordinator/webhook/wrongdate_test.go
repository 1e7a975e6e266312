package webhook

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
)

// This machine's date is 45 days ahead of the other coordinators'.
func TestOneCoordinatorsWrongDateLosesNoWebhook(t *testing.T) {
	r := newRig(t, nil)
	r.config.Date = func() time.Time { return time.Now().AddDate(0, 0, -45) }
	s, _ := r.start()
	s.Tell(NewEvent(backend.PartyJoined, r.config.Date(), backend.EventData{Call: "c", Party: "p"}))
	r.until("it to be sent or dropped", func() bool { return s.Dropped.Load()+s.Delivered.Load() > 0 })
	if s.Dropped.Load() > 0 {
		t.Error("it gave up on a new event")
	}
}

// One of three is dead, and this one has restarted with its date 45 days behind. It cannot tell which of the two clocks is wrong.
func TestAnEventThatIsDatedTooEarlyIsNotGivenUpByAnother(t *testing.T) {
	r := newRig(t, nil)
	right, _ := r.start()
	behind := r.config
	behind.Dir, behind.Latest = t.TempDir(), time.Now
	behind.Others = []Peer{func(_ context.Context, w Want) (Handover, error) { return right.HandOver(w), nil }}
	s, err := Open(behind)
	if err != nil {
		t.Fatal(err)
	}
	s.Tell(NewEvent(backend.PartyLeft, time.Now().AddDate(0, 0, -45), backend.EventData{Call: "c", Party: "p"}))
	var giving sync.WaitGroup
	s.give(&giving)
	giving.Wait()
	r.until("it to be sent or dropped", func() bool { return right.Dropped.Load()+right.Delivered.Load() > 0 })
	if right.Dropped.Load() > 0 {
		t.Error("it gave up on a new event, and the others take that as done")
	}
}
