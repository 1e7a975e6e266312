package gateway_test

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

type picture interface {
	Orders() []harborline.Order
	WriteVideo(time.Time, ...harborline.Encoding) error
}

// roll writes small frames until the track or its call is closed.
func roll(p picture) {
	for range time.Tick(time.Second / 30) {
		var made []harborline.Encoding
		for _, o := range p.Orders() {
			made = append(made, harborline.Encoding{Layer: o.Layer, Key: o.Key, Ref: o.Ref, Data: make([]byte, 200)})
		}
		if p.WriteVideo(time.Now(), made...) != nil {
			return
		}
	}
}

func TestWatchersGetASharedScreenInPlaceOfTheCamera(t *testing.T) {
	need.TimeOrCI(t)
	for _, content := range []harborline.Content{harborline.Detail, harborline.Motion} {
		t.Run(string(content), func(t *testing.T) { watchAScreen(t, content) })
	}
}

func watchAScreen(t *testing.T, content harborline.Content) {
	cluster := localtest.Start(t, "a")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	page, err := harborline.Join(ctx, cluster.URL(), cluster.Token("shared", "tech"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer page.Close()
	watcher, err := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})(ctx, cluster.Token("shared", "clinic"))
	if err != nil {
		t.Fatal(err)
	}
	defer watcher.Close()
	watcher.Watch([]gateway.Watcher{{Picture: true}})
	go func() {
		for range watcher.Events() {
		}
	}()
	// sees waits for a track, and then for a second key frame of it, with no other picture between.
	played := map[string]int{}
	sees := func(track string) {
		for keys := 0; keys < 2; {
			f, err := watcher.Read(ctx)
			if err != nil || keys > 0 && f.Track != track {
				t.Fatalf("after %d key frames of %q, read %q with %v", keys, track, f.Track, err)
			}
			if !f.DecodeOnly {
				played[f.Track]++
			}
			if watcher.Confirm(f, true); f.Track == track && f.Key {
				keys++
			} else if keys > 0 {
				watcher.AskForKey("tech")
			}
		}
	}
	go roll(page)
	sees("")
	screen, err := page.Publish("screen", harborline.TrackOptions{Content: content})
	if err != nil {
		t.Fatal(err)
	}
	go roll(screen)
	sees("screen")
	screen.Close()
	sees("")
	report, err := page.Hangup(ctx)
	i := slices.IndexFunc(report.Ledgers, func(l harborline.Ledger) bool { return l.Track == "screen" })
	if err != nil || i < 0 || report.Ledgers[i].Played != played["screen"] {
		t.Errorf("it played %v, and the ledgers are %+v (%v)", played, report.Ledgers, err)
	}
}
