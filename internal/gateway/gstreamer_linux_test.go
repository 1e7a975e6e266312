package gateway_test

import (
	"bufio"
	"context"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func withDefaultGateway(t *testing.T) localtest.Cluster {
	cluster := localtest.StartWith(t, localtest.Binary(t), "a")
	if _, err := cluster.Run("gateway", "gateway", "--url", cluster.URL(), "--outbox", t.TempDir()); err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for exec.CommandContext(ctx, "bash", "-c", ": </dev/tcp/127.0.0.1/7480").Run() != nil && ctx.Err() == nil {
		time.Sleep(50 * time.Millisecond)
	}
	return cluster
}

func TestGStreamerSendsAndGetsH264OnTheDefaultAddress(t *testing.T) {
	if need.Program(t, "gst-launch-1.0"); !apart(t) {
		return
	}
	cluster := withDefaultGateway(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var log [2]strings.Builder
	client := func(n int, path, token string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, "/usr/bin/python3", "testdata/gstreamer.py", "http://127.0.0.1:7480"+path, token)
		cmd.Stdout, cmd.Stderr = &log[n], &log[n]
		return cmd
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

func TestEachLedgerHasWhatGStreamerReceived(t *testing.T) {
	if need.Program(t, "gst-launch-1.0"); !apart(t) {
		return
	}
	cluster := withDefaultGateway(t)
	for codec, starts := range map[string]map[bool]string{
		"VP8":  {true: "\x10\x00\x00\x9d\x01\x2a\x80\x02\x68\x01", false: "\x11"},
		"H264": {true: "\x00\x00\x00\x01\x65\x88", false: "\x00\x00\x00\x01\x41\x9a"},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		tech, err := harborline.Join(ctx, cluster.URL(), cluster.Token(codec, "tech"), harborline.Options{Outbox: t.TempDir()})
		if err != nil {
			t.Fatal(err)
		}
		got := countInGStreamer(ctx, t, cluster.Token(codec, "clinic"), codec)
		// show sends until the tool has had 30 pictures, and returns how many it had once they have all come.
		show := func(p picture) int64 {
			for ; got["video"].Load() < 30 && ctx.Err() == nil; time.Sleep(time.Second / 30) {
				var made []harborline.Encoding
				for _, o := range p.Orders() {
					made = append(made, harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: []byte(starts[o.Key] + strings.Repeat("x", 1500))})
				}
				p.WriteVideo(time.Now(), made...)
				tech.WriteAudio(time.Now(), []byte{0xf8, 0xff, 0xfe})
			}
			time.Sleep(4 * time.Second)
			return got["video"].Swap(0)
		}
		want := map[string]int64{"video": show(tech)}
		screen, err := tech.Publish("screen", harborline.TrackOptions{Content: harborline.Detail})
		if err != nil {
			t.Fatal(err)
		}
		want["videoscreen"], want["audio"] = show(screen), got["audio"].Load()
		report, err := tech.Hangup(ctx)
		for _, l := range report.Ledgers {
			if name := l.Kind + l.Track; l.From == "tech" && int64(l.Played) == want[name] {
				delete(want, name)
			}
		}
		if err != nil || len(want) > 0 {
			t.Errorf("in %s the tool got %v, but the ledgers are %+v (%v)", codec, want, report.Ledgers, err)
		}
	}
}

// countInGStreamer has it watch until ctx ends, and counts its frames of each kind.
func countInGStreamer(ctx context.Context, t *testing.T, token, codec string) map[string]*atomic.Int64 {
	tool := exec.CommandContext(ctx, "/usr/bin/python3", "testdata/gstreamer.py", "http://127.0.0.1:7480/whep", token, codec)
	out, _ := tool.StdoutPipe()
	if err := tool.Start(); err != nil {
		t.Fatal(err)
	}
	got := map[string]*atomic.Int64{"audio": {}, "video": {}}
	go func() {
		for lines := bufio.NewScanner(out); lines.Scan(); {
			if n := got[lines.Text()]; n != nil {
				n.Add(1)
			}
		}
	}()
	t.Cleanup(func() { tool.Wait() })
	return got
}
