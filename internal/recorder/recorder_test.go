package recorder

import (
	"context"
	"os"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// A stalled disk finishes no sync until it is released.
type stalled struct {
	*os.File
	reached  context.CancelFunc
	released chan struct{}
}

func (d stalled) Sync() error {
	d.reached()
	<-d.released
	return nil
}

func TestARecorderGoesOnWhileItsDiskStallsAndStopsOnceItIsAlone(t *testing.T) {
	need.Time(t)
	t.Parallel()
	const stall, idle = 8 * time.Second, 2 * time.Second
	cluster := localtest.Start(t, "a")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	nurse, err := harborline.Join(ctx, cluster.URL(), cluster.Token("c1", "nurse"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer nurse.Close()
	token, _ := cluster.Keys.Sign(backend.Claims{Call: "c1", Recorder: true}, "recorder", time.Now(), time.Hour)
	recorder, err := Join(ctx, cluster.URL(), token, harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer recorder.Close()
	for ctx.Err() == nil && (!nurse.Recording() || len(recorder.Roster()) == 0) {
		time.Sleep(soundTick)
	}
	go func() {
		for nurse.WriteAudio(time.Now(), silence) == nil {
			time.Sleep(soundTick)
		}
	}()
	reached, reach := context.WithCancel(ctx)
	disk := stalled{create(t), reach, make(chan struct{})}
	context.AfterFunc(reached, func() {
		time.Sleep(stall)
		nurse.Hangup(ctx)
		close(disk.released)
	})
	result := Record(ctx, recorder, idle, func() (Disk, error) { return disk, nil }, func(string, ...any) {})[0]
	if <-disk.released; result.Err != nil || ctx.Err() != nil || result.Length < stall/2 {
		t.Errorf("got %+v, %v", result, ctx.Err())
	}
}
