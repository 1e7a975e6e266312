package gateway_test

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"iter"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/interceptor"
	"github.com/pion/rtcp"
	"github.com/pion/rtp"
	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// A stage is a call whose other side is the test.
type stage struct {
	frames    chan harborline.Frame
	confirmed chan bool
	sounds    atomic.Int32
	asked     atomic.Int32
	closed    chan struct{}
}

func staged(t *testing.T) (*gateway.Gateway, *stage) {
	s := &stage{frames: make(chan harborline.Frame), confirmed: make(chan bool, 1), closed: make(chan struct{})}
	return start(t, func(context.Context, string) (gateway.Call, error) { return s, nil }), s
}

func (s *stage) Read(context.Context) (harborline.Frame, error) {
	select {
	case f := <-s.frames:
		f.At = cmp.Or(f.At, time.Now())
		return f, nil
	case <-s.closed:
		return harborline.Frame{}, harborline.ErrEnded
	}
}

func (s *stage) Confirm(_ harborline.Frame, played bool) { s.confirmed <- played }
func (s *stage) WriteAudio(_ time.Time, data []byte) error {
	s.sounds.Add(int32(len(data)))
	return nil
}
func (s *stage) Close()                                                { close(s.closed) }
func (*stage) Accepted(context.Context) error                          { return nil }
func (*stage) MaySend(string) bool                                     { return true }
func (*stage) Watch([]gateway.Watcher)                                 {}
func (*stage) Orders() []harborline.Order                              { return nil }
func (*stage) WriteVideo(time.Time, ...harborline.Encoding) error      { return nil }
func (*stage) SetState(harborline.State)                               {}
func (s *stage) AskForKey(string)                                      { s.asked.Add(1) }
func (*stage) Hangup(context.Context) (r harborline.Report, err error) { return r, nil }
func (*stage) Events() iter.Seq2[time.Time, harborline.Event] {
	return func(func(time.Time, harborline.Event) bool) {}
}

// tool connects a client that sends no RTCP of its own accord.
func tool(t *testing.T, g *gateway.Gateway, request string, prepare func(*webrtc.PeerConnection)) *webrtc.PeerConnection {
	return toolWith(t, g, request, "token", prepare)
}

func toolWith(t *testing.T, g *gateway.Gateway, request, token string, prepare func(*webrtc.PeerConnection)) *webrtc.PeerConnection {
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetInterfaceFilter(func(name string) bool { return name == "lo" || name == "lo0" })
	pc, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings), webrtc.WithInterceptorRegistry(new(interceptor.Registry))).NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { pc.Close() })
	prepare(pc)
	offer, _ := pc.CreateOffer(nil)
	pc.SetLocalDescription(offer)
	answer := ask(g, request, token, offer.SDP).Body.String()
	if err := pc.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: answer}); err != nil {
		t.Fatalf("%v: %s", err, answer)
	}
	return pc
}

// repeat calls done 50 times a second until it reports true.
func repeat(t *testing.T, what string, done func() bool) {
	t.Helper()
	for until := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(until) {
			t.Fatalf("waited in vain for %s", what)
		}
	}
}

func statusOf(t *testing.T, g *gateway.Gateway) (s gateway.Status) {
	once, cancel := context.WithCancel(t.Context())
	cancel()
	r, w := httptest.NewRequestWithContext(once, http.MethodGet, "/status", nil), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer token")
	g.ServeHTTP(w, r)
	json.NewDecoder(w.Body).Decode(&s)
	return s
}

func TestAToolThatIsAlwaysBehindIsNotPlayedAndIsToldWhy(t *testing.T) {
	need.TimeOrCI(t)
	g, call := staged(t)
	sound, _ := webrtc.NewTrackLocalStaticRTP(webrtc.RTPCodecCapability{MimeType: webrtc.MimeTypeOpus, ClockRate: 48000, Channels: 2}, "audio", "audio")
	pc := tool(t, g, "POST /whip", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromTrack(sound, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	})
	var sequence uint16
	speak := func(behind time.Duration, reports bool) {
		now := time.Now()
		stamp := func(at time.Time) uint32 { return uint32(at.UnixMilli() * 48) }
		if sequence++; reports {
			pc.WriteRTCP([]rtcp.Packet{&rtcp.SenderReport{
				SSRC: uint32(pc.GetSenders()[0].GetParameters().Encodings[0].SSRC), RTPTime: stamp(now),
				NTPTime: uint64(now.Unix()+2208988800)<<32 | uint64(now.Nanosecond())<<32/1e9,
			}})
		}
		sound.WriteRTP(&rtp.Packet{Header: rtp.Header{Version: 2, SequenceNumber: sequence, Timestamp: stamp(now.Add(-behind))}, Payload: []byte{0}})
	}
	for _, c := range []struct {
		reports bool
		says    string
	}{{false, "no RTCP sender report"}, {true, "over 400 ms old"}} {
		repeat(t, c.says, func() bool {
			if speak(time.Second, c.reports); call.sounds.Load() > 0 {
				t.Fatal("sound that was a second old was sent")
			}
			return strings.Contains(statusOf(t, g).Unsent.Audio, c.says)
		})
	}
	repeat(t, "fresh sound", func() bool {
		speak(0, true)
		return call.sounds.Load() > 0 && statusOf(t, g).Unsent.Audio == ""
	})
}

// A tool may show whatever its decoder puts out, whatever the timestamp. The decoder puts out all but VP8 that lacks show_frame.
func TestAWatcherIsSentNoLatePictureToShowAndOnlyWhatItWasSentIsPlayed(t *testing.T) {
	need.TimeOrCI(t)
	t.Run("VP8", func(t *testing.T) { watchALatePicture(t, []byte{showFrame, 0, 0, 0x9d, 0x01, 0x2a}, true) })
	t.Run("H.264", func(t *testing.T) {
		watchALatePicture(t, []byte{0, 0, 0, 1, 0x65, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff}, false)
	})
}

const showFrame = 0x10

// watchALatePicture sends pictures that are a head and a mark. If the codec hides a picture, those after it need no key frame.
func watchALatePicture(t *testing.T, head []byte, hides bool) {
	g, call := staged(t)
	packets := make(chan *rtp.Packet, 4096)
	tool(t, g, "POST /whep", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromKind(webrtc.RTPCodecTypeVideo, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		pc.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
			for p, _, err := track.ReadRTP(); err == nil; p, _, err = track.ReadRTP() {
				packets <- p
			}
		})
	})
	const early, late, timely = 1, 2, 3
	number := uint32(0)
	picture := func(mark byte, key bool) harborline.Frame {
		number++
		return harborline.Frame{
			From: "tech", Kind: harborline.Video, Number: number, DecodeOnly: mark == late,
			Encoding: harborline.Encoding{Key: key, Ref: number - 1, Data: append(slices.Clip(head), mark)},
		}
	}
	played := func(f harborline.Frame) bool {
		call.frames <- f
		return <-call.confirmed
	}
	repeat(t, "a picture", func() bool { return played(picture(early, true)) && len(packets) > 0 })

	for _, key := range []bool{false, true} {
		asked := call.asked.Load()
		if played(picture(late, key)) {
			t.Error("a late picture was played")
		}
		if played(picture(early, false)) != hides || (call.asked.Load() == asked) != hides {
			t.Error("the picture after a late one should be played if that can be hidden, and a key frame asked for if not")
		}
		if !played(picture(timely, !hides)) {
			t.Error("the picture did not go on")
		}
		mark, hidden := byte(0), false
		repeat(t, "the picture after the late one", func() bool {
			for len(packets) > 0 && mark != timely {
				p := (<-packets).Payload
				mark = p[len(p)-1]
				shown := !hides || p[len(p)-1-len(head)]&showFrame != 0
				if hidden = hidden || !shown; shown == (mark == late) {
					t.Errorf("picture %d was sent as %x", mark, p)
				}
			}
			return mark == timely
		})
		if hidden != hides {
			t.Error("the watcher lacks a reference")
		}
	}
	if played(harborline.Frame{From: "tech", Kind: harborline.Audio, Encoding: harborline.Encoding{Data: []byte{0}}}) {
		t.Error("sound was played for a watcher that asked for none")
	}
	if number++; played(picture(early, false)) {
		t.Error("a picture was played whose reference the watcher never got")
	}
}

func TestWithNoWatcherNothingCountsAsPlayedAtEitherEnd(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "a")
	g := start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()}))
	if w := ask(g, "POST /whip", cluster.Token("c1", "tech"), publishersOffer(t)); w.Code != http.StatusCreated {
		t.Fatalf("a good offer got %d: %s", w.Code, w.Body)
	}
	clinic, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token("c1", "clinic"), harborline.Options{Outbox: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer clinic.Close()
	sent := 0
	repeat(t, "a second of talk", func() bool {
		clinic.WriteAudio(time.Now(), []byte{0})
		sent += len(clinic.Roster())
		return sent > 50
	})
	unordered := 0
	repeat(t, "the camera to be unwanted", func() bool {
		if unordered++; len(clinic.Orders()) > 0 {
			unordered = 0
		}
		clinic.WriteAudio(time.Now(), []byte{0})
		clinic.WriteVideo(time.Now())
		return unordered > 50
	})
	report, err := clinic.Hangup(t.Context())
	if err != nil || len(report.Ledgers) == 0 {
		t.Fatal(report, err)
	}
	for _, l := range report.Ledgers {
		if !l.Confirmed || l.Played > 0 {
			t.Errorf("the ledger is %+v", l)
		}
	}
}

func TestAPageThatFloodsTheGatewayIsTurnedAwayAndKeepsNoToolOut(t *testing.T) {
	g, _ := staged(t)
	for name, origin := range map[string]func(int) string{"one origin": func(int) string { return "null" }, "many": func(n int) string { return fmt.Sprintf("https://%d.test", n) }} {
		code := 0
		for n := 0; n < 10_000 && code != http.StatusTooManyRequests; n++ {
			r, w := httptest.NewRequest(http.MethodPost, "/whip", nil), httptest.NewRecorder()
			r.Header = http.Header{"Authorization": {"Bearer x"}, "Origin": {origin(n)}}
			g.ServeHTTP(w, r)
			code = w.Code
		}
		if code != http.StatusTooManyRequests {
			t.Errorf("a page with %s was never turned away", name)
		}
	}
	if w := ask(g, "POST /whip", "token", publishersOffer(t)); w.Code != http.StatusCreated {
		t.Errorf("a tool got %d: %s", w.Code, w.Body)
	}
}
