package harborline_test

import (
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestACameraThatIsOffIsNotReportedAsAFreeze(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	viewer := clinic
	viewer.options.ReceiveOnly = true
	b := viewer.join(t, cluster)
	a, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token(callName(t), "tech"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer a.Close()
	a.SetState(harborline.State{CameraOff: true})
	go every(time.Second/50, func(at time.Time) error { return a.WriteAudio(at, stamp(at, 80)) })
	go every(time.Second/30, func(at time.Time) error { return a.WriteVideo(at) })
	go func() {
		for _, err := b.Read(t.Context()); err == nil; _, err = b.Read(t.Context()) {
		}
	}()
	time.Sleep(10 * time.Second)
	if r := hangUp(t, a, b)[1]; r.Streams[0].BadSeconds > 3 {
		t.Errorf("a clean voice call of %d s has %d bad seconds: %+v", r.Seconds, r.Streams[0].BadSeconds, r.Ledgers)
	}
}
