package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func watchVideo(pc *webrtc.PeerConnection) {
	pc.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
}

func TestAPictureInAnotherCodecIsNotPlayedAndTheStatusSaysSo(t *testing.T) {
	g, call := staged(t)
	tool(t, g, "POST /whep", watchVideo)
	played := func(data ...byte) bool {
		call.frames <- harborline.Frame{From: "tech", Kind: harborline.Video, Encoding: harborline.Encoding{Key: true, Data: data}}
		return <-call.confirmed
	}
	for range 2 {
		repeat(t, "H.264", func() bool { return played(0, 0, 1, 0x65, 1) && statusOf(t, g).Unshown == "" })
		if played(0x12, 0, 0x0a, 0x0b, 0, 0, 0, 4) || !strings.Contains(statusOf(t, g).Unshown, "neither") {
			t.Errorf("AV1 was played, or the status is %+v", statusOf(t, g))
		}
	}
}

func TestAWatcherThatTakesNoFragmentsIsRefused(t *testing.T) {
	g, _ := staged(t)
	offer := strings.NewReplacer("sendonly", "recvonly", "VP8/", "H261/", "packetization-mode=1", "packetization-mode=0").Replace(publishersOffer(t))
	if w := ask(g, "POST /whep", "token", offer); w.Code != http.StatusUnprocessableEntity {
		t.Errorf("got %d: %.100s", w.Code, w.Body)
	}
}

// By RFC 6184, that is mode 0. It must be refused, or else the answer must say what will be sent.
func TestAWatcherThatNamesNoModeIsNotSentFragmentsUnawares(t *testing.T) {
	g, _ := staged(t)
	offer := strings.NewReplacer("sendonly", "recvonly", "VP8/", "H261/", "packetization-mode=1;", "", "packetization-mode=0;", "").Replace(publishersOffer(t))
	if w := ask(g, "POST /whep", "token", offer); w.Code == http.StatusCreated && !strings.Contains(w.Body.String(), "packetization-mode=1") {
		t.Error("it is answered in mode 0")
	}
}

func TestAPictureThatIsStillBeingWrittenAtItsDeadlineIsNotPlayed(t *testing.T) {
	g, call := staged(t)
	tool(t, g, "POST /whep", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
	})
	played := func(age time.Duration, size int) bool {
		data := append([]byte{0, 0, 0, 1, 0x65}, bytes.Repeat([]byte{0xff}, size)...) // H.264, which cannot be sent unshown
		call.frames <- harborline.Frame{From: "tech", Kind: harborline.Video, Age: age, Encoding: harborline.Encoding{Key: true, Data: data}}
		return <-call.confirmed
	}
	repeat(t, "a picture", func() bool { return played(0, 9) })
	asked := call.asked.Load()
	if played(harborline.Deadline-2*time.Millisecond, 8<<20) {
		t.Error("7,000 packets counted as written in 2 ms")
	}
	if call.asked.Load() == asked {
		t.Error("it was finished all the same, since no key frame was asked for")
	}
}

func TestAToolsPacketsMayBeLargerThanEthernets(t *testing.T) {
	g, _ := staged(t)
	camera, _ := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeVP8, ClockRate: 90000}, "video", "video")
	tool(t, g, "POST /whip", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromTrack(camera, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	})
	header := rtp.Header{Version: 2, Marker: true}
	repeat(t, "a whole picture", func() bool {
		header.SequenceNumber++
		camera.WriteRTP(&rtp.Packet{Header: header, Payload: bytes.Repeat([]byte{0x10}, 7900)})
		return strings.Contains(statusOf(t, g).Unsent.Video, "no RTCP sender report")
	})
}

func TestASecondTokenOfAToolsNameWaitsUntilThatToolHasGone(t *testing.T) {
	need.Time(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	dial, first := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()}), cluster.Token("c1", "tech")
	g := start(t, dial)
	pc := toolWith(t, g, "POST /whep", first, watchVideo)
	repeat(t, "the first tool", func() bool { return pc.ConnectionState() == webrtc.PeerConnectionStateConnected })
	second := first
	repeat(t, "another token", func() bool { second = cluster.Token("c1", "tech"); return second != first })
	if w := ask(g, "POST /whip", second, publishersOffer(t)); w.Code != http.StatusConflict {
		t.Fatalf("beside the first, it got %d: %.100s", w.Code, w.Body)
	}
	pc.Close()
	repeat(t, "the name", func() bool { return ask(g, "POST /whip", second, publishersOffer(t)).Code == http.StatusCreated })
}

func TestAGatewayRefusesFiles(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster := localtest.Start(t, "a")
	toolWith(t, start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})), "POST /whep", cluster.Token("c1", "tech"), watchVideo)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	clinic, err := harborline.Join(ctx, cluster.URL(), cluster.Token("c1", "clinic"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer clinic.Hangup(ctx)
	repeat(t, "the tool", func() bool { return len(clinic.Roster()) > 0 })
	file, err := clinic.OfferFile("tech", harborline.FileInfo{Name: "a", Size: 1})
	if err == nil {
		err = file.Send(ctx, strings.NewReader("a"))
	}
	if !errors.Is(err, harborline.ErrFileRefused) {
		t.Errorf("got %v", err)
	}
}

func TestAWatcherThatGivesH264NoSettingsIsToldOfFragments(t *testing.T) {
	g, _ := staged(t)
	offer := strings.NewReplacer("sendonly", "recvonly", "VP8/", "H261/", "a=fmtp:", "a=unknown:").Replace(publishersOffer(t))
	w := ask(g, "POST /whep", "token", offer)
	if answer := w.Body.String(); w.Code != http.StatusCreated || strings.Count(answer, "H264/") != strings.Count(answer, "packetization-mode=1") {
		t.Errorf("got %d: %s", w.Code, answer)
	}
}

// A receiver that follows RFC 3550, as GStreamer does, drops a packet that follows a gap until it has had two in a row.
func TestAWatchersFirstSoundsAreNumberedWithNoGap(t *testing.T) {
	g, call := staged(t)
	numbers := make(chan uint16, 16)
	tool(t, g, "POST /whep", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		pc.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
			for p, _, err := track.ReadRTP(); err == nil; p, _, err = track.ReadRTP() {
				numbers <- p.SequenceNumber
			}
		})
	})
	var tick uint32
	for range 5 {
		repeat(t, "a sound", func() bool {
			tick += 3 // two are lost for each that comes
			call.frames <- harborline.Frame{From: "tech", Kind: harborline.Audio, Number: tick, Encoding: harborline.Encoding{Data: []byte{0xf8, 0xff, 0xfe}}}
			return <-call.confirmed
		})
	}
	var got []uint16
	for len(got) < 4 {
		select {
		case n := <-numbers:
			got = append(got, n)
		case <-time.After(time.Minute):
			t.Fatalf("only %v came", got)
		}
	}
	if got[1] != got[0]+1 || got[3] == got[2]+1 {
		t.Errorf("the numbers are %v: want the first two in a row, and later losses shown", got)
	}
}
