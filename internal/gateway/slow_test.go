package gateway_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/sys/wait"
)

// A slowCall is let in as over a bad link, but within the 20 s that the gateway allows.
type slowCall struct {
	gateway.Call
	hungUp chan struct{}
}

func (c slowCall) Accepted(ctx context.Context) error {
	wait.For(ctx, 17*time.Second)
	return c.Call.Accepted(ctx)
}

func (c slowCall) Hangup(ctx context.Context) (harborline.Report, error) {
	defer close(c.hungUp)
	return c.Call.Hangup(ctx)
}

func TestASlowDialStillConnectsAndItsPartyHangsUpOnceTheToolHasGone(t *testing.T) {
	need.Time(t)
	t.Parallel()
	cluster, hungUp := localtest.Start(t, "a"), make(chan struct{})
	dial := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})
	g := start(t, func(ctx context.Context, token string) (gateway.Call, error) {
		call, err := dial(ctx, token)
		return slowCall{call, hungUp}, err
	})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var settings webrtc.SettingEngine
	settings.SetIncludeLoopbackCandidate(true)
	settings.SetInterfaceFilter(func(name string) bool { return name == "lo" || name == "lo0" })
	tool, err := webrtc.NewAPI(webrtc.WithSettingEngine(settings)).NewPeerConnection(webrtc.Configuration{})
	must(err)
	defer tool.Close()
	connected := make(chan struct{})
	tool.OnConnectionStateChange(func(s webrtc.PeerConnectionState) {
		if s == webrtc.PeerConnectionStateConnected {
			close(connected)
		}
	})
	_, err = tool.AddTransceiverFromKind(webrtc.RTPCodecTypeAudio, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly})
	must(err)
	offer, err := tool.CreateOffer(nil)
	must(err)
	must(tool.SetLocalDescription(offer))

	w := ask(g, "POST /whip", cluster.Token("c1", "tech"), offer.SDP)
	if w.Code != http.StatusCreated {
		t.Fatalf("the offer got %d: %s", w.Code, w.Body)
	}
	must(tool.SetRemoteDescription(webrtc.SessionDescription{Type: webrtc.SDPTypeAnswer, SDP: w.Body.String()}))
	select {
	case <-connected:
	case <-time.After(10 * time.Second):
		t.Error("the tool was told 201, and cannot connect")
	}
	tool.Close()
	select {
	case <-hungUp:
	case <-time.After(time.Minute): // 15 s to lose the session, and 25 s to wait for another
		t.Error("a minute after the tool has gone, its party is still in the call, and has filed no report")
	}
}

// An abandonedCall is let in just after its client has given up.
type abandonedCall struct {
	slowCall
	giveUp func()
}

func (c abandonedCall) Accepted(ctx context.Context) error {
	if _, isRequest := ctx.Deadline(); isRequest {
		c.giveUp()
		return ctx.Err()
	}
	return c.Call.Accepted(context.WithoutCancel(ctx))
}

func TestAPartyThatIsLetInAfterItsClientGaveUpHangsUp(t *testing.T) {
	need.TimeOrCI(t)
	t.Parallel()
	cluster, hungUp := localtest.Start(t, "a"), make(chan struct{})
	dial := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})
	request, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	var call gateway.Call
	g := start(t, func(ctx context.Context, token string) (_ gateway.Call, err error) {
		call, err = dial(ctx, token)
		return abandonedCall{slowCall{call, hungUp}, giveUp}, err
	})
	r := httptest.NewRequestWithContext(request, "POST", "/whip", strings.NewReader(publishersOffer(t)))
	r.Header = http.Header{"Authorization": {"Bearer " + cluster.Token("c1", "tech")}, "Content-Type": {"application/sdp"}}
	g.ServeHTTP(httptest.NewRecorder(), r)
	if err := call.Accepted(t.Context()); err != nil {
		t.Fatal(err)
	}
	g.Close()
	select {
	case <-hungUp:
	default:
		t.Error("it had a place in the call, and left as if it had crashed, with no report")
	}
}
