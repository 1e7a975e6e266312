package sdk_test

import (
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/report"
	"github.com/harborline/harborline/internal/proving/need"
)

func publish(t *testing.T, call *harborline.Call, name string, content harborline.Content) *harborline.Track {
	t.Helper()
	track, err := call.Publish(name, harborline.TrackOptions{Content: content})
	if err != nil {
		t.Fatal(err)
	}
	return track
}

func TestATrackGoesToThoseWhoWantItAndIsInTheStoredReports(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	nurse, doctor := tech.join(t, cluster), clinic.join(t, cluster)
	screen, chest, unwanted := publish(t, nurse, "screen", harborline.Detail), publish(t, nurse, "chest", harborline.Music), publish(t, nurse, "room", harborline.Speech)
	go every(time.Second/30, func(at time.Time) error { return screen.WriteVideo(at, obey(screen.Orders(), at)...) })
	go every(time.Second/50, func(at time.Time) error { return chest.WriteAudio(at, stamp(at, 80)) })
	go every(time.Second/50, func(at time.Time) error { return unwanted.WriteAudio(at, stamp(at, 80)) })
	go func() {
		for _, e := range doctor.Events() {
			if e, ok := e.(harborline.TrackChange); ok && e.Name != "room" {
				doctor.Want(e.Party, e.Name, harborline.Want{On: true})
			}
		}
	}()

	var dialled []time.Duration // by each frame's word
	for ctx, played := limited(t), map[string]int{}; min(played[""], played["screen"], played["chest"]) < 20; {
		f, err := doctor.Read(ctx)
		if err != nil || f.Track == "room" {
			t.Fatalf("after %v, read %q with %v", played, f.Track, err)
		}
		if !f.DecodeOnly {
			played[f.Track]++
		}
		dialled = append(dialled, time.Duration(binary.BigEndian.Uint64(f.Data))-f.Captured)
	}
	slices.Sort(dialled)
	if spread := dialled[len(dialled)*3/4] - dialled[len(dialled)/4]; spread > 10*time.Millisecond {
		t.Errorf("the frames' times of capture are %v out of step", spread)
	}
	if listed := doctor.Roster()[0].Tracks(); len(listed) != 3 || !slices.Contains(listed, harborline.TrackInfo{Name: "screen", Content: harborline.Detail}) {
		t.Errorf("the roster lists %v", listed)
	}

	reports := hangUp(t, nurse, doctor)
	call := report.Reconcile(nurse.ID(), reports)
	if !call.Reconciled || len(call.Accounts) != 7 || len(reports[1].Streams) != 3 {
		t.Fatalf("want 7 settled accounts, and the doctor's scores of 3 streams: %+v", call)
	}
	for _, a := range call.Accounts {
		if a.Track != "" && (a.Captured == 0 || (a.Played == 0) != (a.Track == "room")) {
			t.Errorf("%+v", a)
		}
	}
}

func TestMisusingTracksGetsAClearError(t *testing.T) {
	t.Parallel()
	call, err := harborline.Join(t.Context(), "127.0.0.1:1", localtest.ForeignToken(t), harborline.Options{Outbox: t.TempDir(), Supplied: new(harborline.Networks)})
	if err != nil {
		t.Fatal(err)
	}
	defer call.Close()
	try := func(name string, o harborline.TrackOptions) error {
		_, err := call.Publish(name, o)
		return err
	}
	one, two := publish(t, call, "one", ""), publish(t, call, "two", harborline.Detail)
	publish(t, call, "three", "").Close()
	one.Close()
	for want, err := range map[string]error{
		"can name 3 of video": try("four", harborline.TrackOptions{}),
		"published already":   try("two", harborline.TrackOptions{Content: harborline.Detail}),
		"keeps its content":   try("one", harborline.TrackOptions{Content: harborline.Music}),
		"every party has":     try(harborline.Camera, harborline.TrackOptions{}),
		"1 to 32 letters":     try("../x", harborline.TrackOptions{}),
		"want one of":         try("x", harborline.TrackOptions{Content: "smell"}),
		"want -1 to 1":        try("x", harborline.TrackOptions{Content: harborline.Music, Priority: 2}),
		"takes no audio":      two.WriteAudio(time.Now(), nil),
		"track is closed":     one.WriteVideo(time.Now()),
		"no such track":       call.Want("nobody", "screen", harborline.Want{On: true}),
	} {
		if err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if err := try("four", harborline.TrackOptions{}); !errors.Is(err, harborline.ErrTooManyTracks) {
		t.Error(err)
	}
	again := publish(t, call, "one", "")
	if one.Close(); again.WriteVideo(time.Now()) != nil {
		t.Error("closing a track again closed its successor")
	}
}
