package gateway_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/pion/webrtc/v4"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestMain(m *testing.M) { localtest.Main(m) }

func start(t *testing.T, dial gateway.Dialer) *gateway.Gateway {
	socket, err := net.ListenPacket("udp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	g, err := gateway.New(dial, socket)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { g.Close() })
	return g
}

func publishersOffer(t *testing.T) string {
	pc, err := webrtc.NewPeerConnection(webrtc.Configuration{})
	if err != nil {
		t.Fatal(err)
	}
	defer pc.Close()
	for _, kind := range []webrtc.RTPCodecType{webrtc.RTPCodecTypeVideo, webrtc.RTPCodecTypeAudio} {
		if _, err := pc.AddTransceiverFromKind(kind, webrtc.RTPTransceiverInit{Direction: webrtc.RTPTransceiverDirectionSendonly}); err != nil {
			t.Fatal(err)
		}
	}
	offer, err := pc.CreateOffer(nil)
	if err != nil {
		t.Fatal(err)
	}
	return offer.SDP
}

func ask(g *gateway.Gateway, request, token, body string) *httptest.ResponseRecorder {
	method, path, _ := strings.Cut(request, " ")
	r, w := httptest.NewRequest(method, path, strings.NewReader(body)), httptest.NewRecorder()
	r.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}}
	g.ServeHTTP(w, r)
	return w
}

func TestTokensOfAnotherClusterCannotFillTheGateway(t *testing.T) {
	need.TimeOrCI(t)
	const places = 32
	cluster, offer, dialled := localtest.Start(t, "a"), publishersOffer(t), make(chan struct{}, 2*places)
	dial := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})
	g := start(t, func(ctx context.Context, token string) (gateway.Call, error) {
		dialled <- struct{}{}
		return dial(ctx, token)
	})
	answers := make(chan int, places)
	for range places {
		token := localtest.ForeignToken(t)
		go func() { answers <- ask(g, "POST /whip", token, offer).Code }()
		<-dialled
	}
	if w := ask(g, "POST /whip", cluster.Token("c1", "tech"), offer); w.Code != http.StatusCreated {
		t.Fatalf("a good token got %d: %s", w.Code, w.Body)
	}
	if got := <-answers; got != http.StatusServiceUnavailable {
		t.Errorf("the stranger who made room got %d", got)
	}
}

func TestBadRequestsGetClearErrorsAndHarmNoCall(t *testing.T) {
	need.TimeOrCI(t)
	cluster := localtest.Start(t, "a")
	g := start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()}))
	offer, token, other := publishersOffer(t), cluster.Token("c1", "tech"), cluster.Token("c2", "tech")
	forged := token[:strings.LastIndex(token, ".")] + other[strings.LastIndex(other, "."):]
	first := ask(g, "POST /whip", token, offer)
	if first.Code != http.StatusCreated {
		t.Fatalf("a good offer got %d: %s", first.Code, first.Body)
	}
	session := first.Header().Get("Location")

	for _, c := range []struct {
		request, token, body string
		status               int
		says                 string
	}{
		{"POST /whip", "", offer, 401, "harborline token"},
		{"POST /whip", "nonsense", offer, 401, "token"},
		{"POST /whip", forged, offer, 401, "token"},
		{"GET /status", forged, "", 401, "in no call"},
		{"DELETE " + session, other, "", 401, "in no call"},
		{"DELETE /sessions/x", token, "", 404, "no such session"},
		{"POST /whip", token, "hello", 400, "not SDP"},
		{"POST /whip", token, strings.ReplaceAll(offer, "a=fingerprint", "a=x"), 400, "fingerprint"},
		{"POST /whip", token, strings.Repeat(offer, 100), 413, "at most"},
		{"POST /whip", token, strings.NewReplacer("VP8/", "H261/", "H264/", "H263/").Replace(offer), 422, "must include H264 or VP8"},
		{"POST /whip", token, strings.ReplaceAll(offer, "opus/", "speex/"), 422, "must include opus"},
		{"POST /whep", token, offer, 422, "send to /whip"},
	} {
		if w := ask(g, c.request, c.token, c.body); w.Code != c.status || !strings.Contains(w.Body.String(), c.says) {
			t.Errorf("%s got %d %q, want %d and %q", c.request, w.Code, w.Body, c.status, c.says)
		}
	}
	if w := ask(g, "DELETE "+session, token, ""); w.Code != http.StatusOK {
		t.Errorf("the first session did not survive: %d %s", w.Code, w.Body)
	}
}

func TestAFifthPartyIsToldThatTheCallIsFull(t *testing.T) {
	need.TimeOrCI(t)
	cluster, offer := localtest.Start(t, "a"), publishersOffer(t)
	g := start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()}))
	for i, want := range []int{201, 201, 201, 201, 409} {
		if w := ask(g, "POST /whip", cluster.Token("c1", "abcde"[i:i+1]), offer); w.Code != want {
			t.Errorf("party %d got %d, want %d: %s", i+1, w.Code, want, w.Body)
		}
	}
}

// An unanswered call is accepted once open is closed, if ever.
type unanswered struct {
	*stage
	open chan struct{}
}

func (u unanswered) Accepted(ctx context.Context) error {
	select {
	case <-u.open:
		return nil
	case <-u.closed:
		return harborline.ErrEnded
	case <-ctx.Done():
		return ctx.Err()
	}
}

// The tool's link is slow, and no coordinator answers the page's tokens.
func TestAPageCannotTakeThePlaceOfAToolThatIsDialling(t *testing.T) { outlastsAFlood(t, "") }

func TestAPageCannotTakeThePlaceOfAnotherSitesThatIsDialling(t *testing.T) {
	outlastsAFlood(t, "https://clinic.example")
}

func outlastsAFlood(t *testing.T, origin string) {
	need.TimeOrCI(t)
	offer, open, dialled := publishersOffer(t), make(chan struct{}), make(chan struct{})
	g := start(t, func(_ context.Context, token string) (gateway.Call, error) {
		call := unanswered{stage: &stage{closed: make(chan struct{})}}
		if token == "good" {
			call.open = open
		}
		dialled <- struct{}{}
		return call, nil
	})
	answer := make(chan *httptest.ResponseRecorder, 1)
	post := func(token, origin string) *httptest.ResponseRecorder {
		w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/whip", strings.NewReader(offer))
		r.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/sdp"}, "Origin": {origin}}
		g.ServeHTTP(w, r)
		return w
	}
	go func() { answer <- post("good", origin) }()
	<-dialled
	for n := range 40 {
		go post(strconv.Itoa(n), "https://elsewhere.example")
		<-dialled
	}
	close(open)
	if w := <-answer; w.Code != http.StatusCreated {
		t.Errorf("it got %d: %s", w.Code, w.Body)
	}
}
