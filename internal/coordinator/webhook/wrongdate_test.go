package webhook

import (
	"context"
	"testing"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/proving/need"
)

// To a coordinator whose date is 45 days ahead, a new event looks that old.
func TestOneCoordinatorsWrongDateLosesNoWebhook(t *testing.T) {
	need.Fix(t, "Z7")
	r := newRig(t, nil)
	data := backend.EventData{Call: "c", Party: "p"}
	wrong, _ := r.start()
	wrong.Tell(NewEvent(backend.PartyJoined, time.Now().AddDate(0, 0, -45), data))
	r.until("the first to be done with it", func() bool { return wrong.Dropped.Load()+wrong.Delivered.Load() > 0 && wrong.Waiting() == 0 })

	r.config.Dir, r.config.Elsewhere = t.TempDir(), func(_ context.Context, ids []string) []string { return wrong.Known(ids) }
	right, _ := r.start()
	e := NewEvent(backend.PartyJoined, time.Now(), data)
	right.Tell(e)
	r.until("the second to be done with it", func() bool { return len(right.Known([]string{e.ID})) > 0 })
	r.locked(func() {
		if r.got["p"] == 0 {
			t.Error("neither sent it")
		}
	})
}
