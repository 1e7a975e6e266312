package sdk_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestDiallingAgainLetsAHangupFinish(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, tech := localtest.Start(t, "a"), tech
	tech.options.Outbox = t.TempDir()
	first, other := tech.join(t, cluster), clinic.join(t, cluster)
	watch(t, first).video(10)
	watch(t, other).video(10)
	var redial sync.WaitGroup
	defer redial.Wait()
	redial.Go(func() {
		for first.Send(nil) != harborline.ErrEnded {
			time.Sleep(time.Millisecond)
		}
		tech.join(t, cluster)
	})
	for _, l := range hangUp(t, first)[0].Ledgers {
		if !l.Confirmed {
			t.Errorf("not confirmed: %+v", l)
		}
	}
}

func TestABadTokenIsRefusedThoughACoordinatorIsDown(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t)
	cluster.Coordinators[0].Kill()
	expired, _ := cluster.Keys.JoinToken("c1", "tech", time.Now().Add(-48*time.Hour), time.Hour)
	if err := (caller{name: "tech", token: expired}).join(t, cluster).Accepted(limited(t)); !errors.Is(err, harborline.ErrRefused) {
		t.Error(err)
	}
}
