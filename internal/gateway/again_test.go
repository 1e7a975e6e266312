package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

// A lingering call has a peer that is out of reach, so its hang-up lasts as long as the test.
type lingering struct {
	*stage
	test context.Context
}

func (l lingering) Hangup(context.Context) (r harborline.Report, err error) {
	<-l.test.Done()
	return r, nil
}

func TestAToolThatStopsCanStartAgainWhileItsPartyHangsUp(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	dials, offer := 0, publishersOffer(t)
	g := start(t, func(context.Context, string) (gateway.Call, error) {
		dials++
		return lingering{&stage{closed: make(chan struct{})}, t.Context()}, nil
	})
	for n := 1; n <= 2; n++ {
		w := ask(g, "POST /whip", "token", offer)
		if w.Code != http.StatusCreated || dials != n {
			t.Fatalf("start %d got %d after %d dials: %s", n, w.Code, dials, w.Body)
		}
		if w = ask(g, "DELETE "+w.Header().Get("Location"), "token", ""); w.Code != http.StatusOK {
			t.Fatalf("stop %d got %d: %s", n, w.Code, w.Body)
		}
	}
}

// A stated call remembers what its peers were last told.
type stated struct {
	*stage
	state *atomic.Value
}

func (s stated) SetState(state harborline.State) { s.state.Store(state) }

func TestPeersAreToldWhatAGatewaysPartyDoesNotSend(t *testing.T) {
	need.TimeOrCI(t)
	call := stated{&stage{closed: make(chan struct{})}, new(atomic.Value)}
	g, both := start(t, func(context.Context, string) (gateway.Call, error) { return call, nil }), publishersOffer(t)
	video, audio := strings.Index(both, "m=video"), strings.Index(both, "m=audio")
	sound := strings.Replace(both[:video]+both[audio:], "BUNDLE 0 1", "BUNDLE 1", 1)
	var last string
	for _, c := range []struct {
		request, offer string
		want           harborline.State
	}{
		{"POST /whep", strings.ReplaceAll(both, "a=sendonly", "a=recvonly"), harborline.State{Muted: true, CameraOff: true}},
		{"POST /whip", both, harborline.State{}},
		{"POST /whip", sound, harborline.State{CameraOff: true}},
		{"DELETE ", "", harborline.State{Muted: true, CameraOff: true}},
	} {
		if c.offer == "" {
			c.request += last
		}
		w := ask(g, c.request, "token", c.offer)
		if last = w.Header().Get("Location"); w.Code/100 != 2 {
			t.Fatalf("%s got %d: %s", c.request, w.Code, w.Body)
		}
		if got := call.state.Load(); got != c.want {
			t.Errorf("after %s the peers were told %+v, want %+v", c.request, got, c.want)
		}
	}
}

// A watcher's SRTP takes a step of over half the sequence numbers for a step back, and drops what follows as replays.
func TestAWatcherHearsAPartyAgainAfterALongMute(t *testing.T) {
	need.TimeOrCI(t)
	g, call := staged(t)
	var heard atomic.Uint32
	tool(t, g, "POST /whep", func(pc *webrtc.PeerConnection) {
		pc.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionRecvonly})
		pc.OnTrack(func(track *webrtc.TrackRemote, _ *webrtc.RTPReceiver) {
			for p, _, err := track.ReadRTP(); err == nil; p, _, err = track.ReadRTP() {
				heard.Store(uint32(p.Payload[0]))
			}
		})
	})
	var number uint32
	for i, muted := range []time.Duration{0, 10 * time.Minute, 10 * time.Minute, 15 * time.Minute} {
		number += uint32(muted / (20 * time.Millisecond))
		repeat(t, fmt.Sprint("sound after a mute of ", muted), func() bool {
			number++
			call.frames <- harborline.Frame{From: "tech", Kind: harborline.Audio, Number: number, Encoding: harborline.Encoding{Data: []byte{byte(i + 1)}}}
			return <-call.confirmed && heard.Load() == uint32(i+1)
		})
	}
}

func TestAReportThatAHangUpLeftInTheOutboxIsSentLater(t *testing.T) {
	need.TimeOrCI(t)
	cluster, outbox := localtest.Start(t, "a"), t.TempDir()
	var resubmitting sync.WaitGroup
	t.Cleanup(resubmitting.Wait)
	resubmitting.Go(func() { gateway.Resubmit(t.Context(), outbox, 100*time.Millisecond) })
	call, err := gateway.Dial(cluster.URL(), harborline.Options{Outbox: outbox})(t.Context(), cluster.Token("c1", "tech"))
	if err != nil {
		t.Fatal(err)
	}
	if err := call.Accepted(t.Context()); err != nil {
		t.Fatal(err)
	}
	now, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := call.Hangup(now); !errors.Is(err, harborline.ErrUnacknowledged) {
		t.Fatalf("a hang-up with no time gave %v", err)
	}
	call.Close()
	repeat(t, "the outbox to empty", func() bool {
		pendingReports, err := client.Outbox{Dir: outbox}.Pending()
		return err == nil && len(pendingReports) == 0
	})
}

// An expired call has outlived its token.
type expired struct{ *stage }

func (expired) Accepted(context.Context) error { return harborline.ErrExpired }

func TestAToolWhoseTokenHasExpiredIsToldToGetAnother(t *testing.T) {
	g := start(t, func(context.Context, string) (gateway.Call, error) {
		return expired{&stage{closed: make(chan struct{})}}, nil
	})
	if w := ask(g, "POST /whip", "token", publishersOffer(t)); w.Code != http.StatusUnauthorized {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}

// An overtaken call has something happen while an offer waits to hear that it is accepted.
type overtaken struct {
	*stage
	meanwhile func()
}

func (o overtaken) Accepted(context.Context) error {
	o.meanwhile()
	return nil
}

func TestAToolCanStartAgainThoughItsStopOvertakesItsOffer(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	offer, stop := publishersOffer(t), make(chan func(), 1)
	g := start(t, func(context.Context, string) (gateway.Call, error) {
		return overtaken{&stage{closed: make(chan struct{})}, func() {
			select {
			case do := <-stop:
				do()
			default:
			}
		}}, nil
	})
	first := ask(g, "POST /whip", "token", offer).Header().Get("Location")
	stop <- func() { ask(g, "DELETE "+first, "token", "") }
	if w := ask(g, "POST /whip", "token", offer); w.Code != http.StatusCreated || len(stop) > 0 {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
