package gateway_test

import (
	"context"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestGStreamerSendsAndGetsH264OnTheDefaultAddress(t *testing.T) {
	if need.Program(t, "gst-launch-1.0"); !apart(t) {
		return
	}
	cluster := localtest.StartWith(t, localtest.Binary(t), "a")
	if _, err := cluster.Run("gateway", "gateway", "--url", cluster.URL(), "--outbox", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var log [2]strings.Builder
	client := func(n int, path, token string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "/usr/bin/python3", "testdata/gstreamer.py", "http://127.0.0.1:7480"+path, token)
		cmd.Stdout, cmd.Stderr = &log[n], &log[n]
		return cmd
	}
	for exec.CommandContext(ctx, "bash", "-c", ": </dev/tcp/127.0.0.1/7480").Run() != nil && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	sender := client(0, "/whip", cluster.Token("c1", "tech"))
	if err := sender.Start(); err != nil {
		t.Fatal(err)
	}
	err := client(1, "/whep", cluster.Token("c1", "clinic")).Run()
	cancel()
	if sender.Wait(); err != nil {
		t.Errorf("the watcher ended with %v:\n%s\nThe sender wrote:\n%s", err, &log[1], &log[0])
	}
}
