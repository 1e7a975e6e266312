package gateway

import (
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
)

func TestTheStatusSaysWhyEachTrackIsNotSentAndAHopelessSessionEnds(t *testing.T) {
	const audio, video = webrtc.RTPCodecTypeAudio, webrtc.RTPCodecTypeVideo
	pc, _ := webrtc.NewPeerConnection(webrtc.Configuration{})
	defer pc.Close()
	for _, kind := range []webrtc.RTPCodecType{audio, video} {
		offered, _ := pc.AddTransceiverFromKind(kind)
		offered.SetMid(kind.String())
	}
	closed := make(chan struct{})
	pc.OnConnectionStateChange(func(webrtc.PeerConnectionState) { close(closed) })
	f, b, now, tool := new(feed), new(board), time.Now(), &session{pc: pc}
	f.begin(now, tool, b)
	run := func(frames map[webrtc.RTPCodecType]string, wantAudio, wantVideo string) {
		t.Helper()
		for range 20 {
			now = now.Add(time.Second)
			for kind, why := range frames {
				f.came(now, tool, kind, why, b)
			}
			f.watch(now, b)
		}
		if got := b.status.Unsent; got.Audio != wantAudio || got.Video != wantVideo {
			t.Fatalf("it says %+v", got)
		}
	}
	run(map[webrtc.RTPCodecType]string{audio: ""}, "", nothingComes)
	run(map[webrtc.RTPCodecType]string{audio: fellBehind, video: ""}, fellBehind, "")
	run(map[webrtc.RTPCodecType]string{audio: fellBehind, video: fellBehind}, fellBehind, fellBehind)
	select {
	case <-closed:
	case <-time.After(time.Minute):
		t.Error("its tool was not made to offer again")
	}
	f.begin(now, tool, b)
	f.advise(tool, oddSound, b)
	if run(nil, "", ""); b.status.Unfit != "" {
		t.Error("a session that has ended is still advised")
	}
}

func TestAWatchersTimestampsFollowTheTimeOfCapture(t *testing.T) {
	const ms = time.Millisecond
	var sound, picture outlet
	for _, c := range []struct {
		to       *outlet
		frame    harborline.Frame
		at, want time.Duration
	}{
		{&sound, harborline.Frame{Number: 0}, 1000 * ms, 1000 * ms},
		{&sound, harborline.Frame{Number: 1}, 1017 * ms, 1010 * ms}, // each lasts 10 ms, and is dated with jitter
		{&sound, harborline.Frame{Number: 3}, 1025 * ms, 1030 * ms},
		{&sound, harborline.Frame{Stay: 1}, 9000 * ms, 9000 * ms},
		{&picture, harborline.Frame{Kind: harborline.Video}, 1000 * ms, 1000 * ms},
		{&picture, harborline.Frame{Kind: harborline.Video, Number: 1}, 1016 * ms, 1016 * ms},
		{&picture, harborline.Frame{Kind: harborline.Video, Track: "screen"}, 9000 * ms, 9000 * ms},
		{&picture, harborline.Frame{Kind: harborline.Video, Number: 2}, 8990 * ms, 9001 * ms},
	} {
		c.frame.Data = []byte{0xf0}
		c.to.advance(c.frame, c.at)
		if got := time.Duration(c.to.header.Timestamp) * ms / [...]time.Duration{48, 90}[c.frame.Kind]; got != c.want {
			t.Errorf("%+v is stamped %v, want %v", c.frame, got, c.want)
		}
	}
}

// A refusing call takes no frame.
type refusing struct{ Call }

func (refusing) MaySend(string) bool { return false }

func TestAPictureThatTheTokenBarsHasThatForItsReason(t *testing.T) {
	why := refusalOf(newStudio(refusing{}, new(board)).film(time.Now(), picture{key: true}))
	if !strings.Contains(why, harborline.ErrForbiddenTrack.Error()) {
		t.Errorf("it says %q", why)
	}
}

func TestTheStatusWarnsOfAToolsPace(t *testing.T) {
	const video, opus10, opus20 = webrtc.RTPCodecTypeVideo, 0xf0, 0xf8
	for _, c := range []struct {
		pictures time.Duration
		opus     byte
		want     string
	}{{30, opus20, ""}, {15, opus20, ""}, {50, opus20, tooManyPictures}, {30, opus10, oddSound}} {
		tool, b, now := new(session), new(board), time.Now()
		f := feed{from: tool, tracks: map[webrtc.RTPCodecType]*flow{video: {came: now}}}
		for n := range 60 * c.pictures {
			f.came(now.Add(n/10*10*time.Second/c.pictures), tool, video, "", b) // in bursts
			f.heard(tool, []byte{c.opus}, b)
		}
		if b.status.Unfit != c.want {
			t.Errorf("%+v: it says %q", c, b.status.Unfit)
		}
	}
}
