package webhook

import (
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
