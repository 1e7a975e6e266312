package telephone

import (
	"bytes"
	"context"
	"encoding/json"
	"log/slog"
	"math"
	"net/http/httptest"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/emiago/sipgo/sip"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/telephone/line"
	"github.com/harborline/harborline/internal/telephone/voice"
)

func TestMain(m *testing.M) { localtest.Main(m) }

const (
	backendKey, password = "the-backends-own-key", "the-trunks-own-password"
	// Each speaker hums its own note, which is none of the gateway's tones.
	phoneHz, doctorHz, nurseHz = 450.0, 650.0, 1050.0
)

var loopback = netip.MustParseAddr("127.0.0.1")

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func await(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("after a minute, still not: " + what)
		}
	}
}

// inBursts has all hum only in the first half of each second, so that an ear can tell how late it hears.
var inBursts atomic.Bool

// hum adds a Tick of a note.
func hum(mix []int32, r voice.Rate, hertz float64, tick int) {
	if inBursts.Load() && time.Now().Nanosecond() >= 5e8 {
		return
	}
	for i := range mix {
		mix[i] += int32(5000 * math.Sin(2*math.Pi*hertz*float64(tick*len(mix)+i)/float64(r)))
	}
}

// An ear counts the ticks in which each note that it knows was loud.
type ear struct {
	mu    sync.Mutex
	ticks map[float64]int
	// loudAt is when it last heard any, and onsets how far into its second each burst began.
	loudAt time.Time
	onsets []time.Duration
}

func loudness(pcm []int16, r voice.Rate, hertz float64) float64 {
	var re, im float64
	for i, s := range pcm {
		sin, cos := math.Sincos(2 * math.Pi * hertz * float64(i) / float64(r))
		re, im = re+cos*float64(s), im+sin*float64(s)
	}
	return 2 * math.Hypot(re, im) / float64(max(len(pcm), 1))
}

func (e *ear) listen(pcm []int16, r voice.Rate) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.ticks == nil {
		e.ticks = map[float64]int{}
	}
	for _, hertz := range []float64{phoneHz, doctorHz, nurseHz, recordedTones[0].Hertz} {
		if loudness(pcm, r, hertz) > 2500 {
			if e.ticks[hertz]++; time.Since(e.loudAt) > 300*time.Millisecond {
				e.onsets = append(e.onsets, time.Duration(time.Now().Nanosecond()))
			}
			e.loudAt = time.Now()
		}
	}
}

func (e *ear) heard(hertz float64) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.ticks[hertz]
}

// hears waits for half a second more of each note.
func (e *ear) hears(t *testing.T, who string, notes ...float64) {
	t.Helper()
	for _, hertz := range notes {
		had := e.heard(hertz)
		await(t, who+" hears the others", func() bool { return e.heard(hertz) >= had+25 })
	}
}

// A site is a cluster and a gateway.
type site struct {
	localtest.Cluster
	*Gateway
	t testing.TB
}

// spare returns the first of some free ports in a row.
func spare(t testing.TB, n int) netip.AddrPort {
	addrs, err := ports.Free(n)
	must(t, err)
	return netip.MustParseAddrPort(addrs[0])
}

func configFor(t testing.TB, trunk string) Config {
	first := spare(t, 8).Port()
	c := Config{
		Key: backendKey, Password: password, Listen: netip.AddrPortFrom(loopback, 0), Advertise: loopback,
		FirstPort: first, LastPort: first + 7, MostCalls: 4, Log: slog.New(slog.DiscardHandler),
	}
	must(t, sip.ParseUri(trunk, &c.Trunk))
	return c
}

func newSite(t testing.TB, cluster localtest.Cluster, c Config) site {
	c.URL, c.Options.Outbox, c.Log = cluster.URL(), t.TempDir(), slog.New(slog.NewTextHandler(t.Output(), nil))
	g, err := Start(c)
	must(t, err)
	t.Cleanup(g.Close)
	return site{cluster, g, t}
}

func (s site) token(claims backend.Claims, party string, life time.Duration) string {
	token, err := s.Keys.Sign(claims, party, time.Now(), life)
	must(s.t, err)
	return token
}

func (s site) phoneToken(call string) string {
	return s.token(backend.Claims{Call: call, Telephone: true}, "patient", time.Hour)
}

// askAs returns the status, and the leg or the error.
func (g *Gateway) askAs(key, method, path string, body any) (status int, l Leg, why string) {
	text, isText := body.(string)
	if !isText {
		encoded, _ := json.Marshal(body)
		text = string(encoded)
	}
	r, w := httptest.NewRequest(method, "/v1/legs/"+path, bytes.NewBufferString(text)), httptest.NewRecorder()
	r.Header.Set("Authorization", "Bearer "+key)
	g.Handler().ServeHTTP(w, r)
	var answer struct {
		Leg
		Error string
	}
	_ = json.Unmarshal(w.Body.Bytes(), &answer)
	return w.Code, answer.Leg, answer.Error
}

func (s site) ask(method, path string, body any) Leg {
	s.t.Helper()
	status, l, why := s.askAs(backendKey, method, path, body)
	if status != 200 {
		s.t.Fatalf("%s %s gets %d: %s", method, path, status, why)
	}
	return l
}

// awaitLeg fails at once if the leg ends otherwise.
func (s site) awaitLeg(id, state, why string) {
	s.t.Helper()
	await(s.t, id+" is "+state, func() bool {
		l := s.ask("GET", id, "")
		if l.State == ended && (state != ended || l.Why != why) {
			s.t.Fatalf("want %s, %q: %+v", state, why, l)
		}
		return l.State == state && l.Why == why
	})
}

// A party is in a call by the SDK, and hums.
type party struct {
	*harborline.Call
	ear
}

func (s site) join(token string, hertz float64) *party {
	call, err := harborline.Join(s.t.Context(), s.URL(), token, harborline.Options{Outbox: s.t.TempDir()})
	must(s.t, err)
	p := &party{Call: call}
	var running sync.WaitGroup
	s.t.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		defer cancel()
		call.Hangup(ctx) // or the gateway's own would wait for it
		running.Wait()
	})
	must(s.t, call.Accepted(s.t.Context()))
	n := voice.Wide.Samples(voice.Tick)
	running.Go(func() {
		encoder, pcm := voice.NewEncoder(voice.Opus, voice.Wide), make([]int16, n)
		for tick, ticks := 0, time.Tick(voice.Tick); hertz != 0; tick++ {
			mix := make([]int32, n)
			hum(mix, voice.Wide, hertz, tick)
			if voice.Clip(pcm, mix); call.WriteAudio(<-ticks, encoder.Encode(pcm, 0)) != nil {
				return
			}
		}
	})
	running.Go(func() {
		buffer, pcm, at := voice.NewBuffer(voice.Opus, voice.Wide), make([]int16, n), time.Duration(0)
		for f, err := call.Read(context.Background()); err == nil; f, err = call.Read(context.Background()) {
			if mix := make([]int32, n); f.From == "patient" {
				at += voice.Tick
				buffer.Put(at, f.Data)
				buffer.AddTo(mix)
				voice.Clip(pcm, mix)
				p.listen(pcm, voice.Wide)
			}
		}
	})
	return p
}

// A phone is on a line of the gateway's own kind, and hums. Other programs' telephones are in others_test.go.
type phone struct {
	*line.Line
	ear
	// ctx ends when the gateway hangs up.
	ctx context.Context
	end context.CancelCauseFunc
}

func newPhone(t testing.TB, secure bool) *phone {
	first := spare(t, 2).Port()
	l, err := line.Open(line.Config{Listen: loopback, Advertise: loopback, FirstPort: first, LastPort: first + 1, Secure: secure})
	must(t, err)
	t.Cleanup(l.Close)
	p := &phone{Line: l}
	p.ctx, p.end = context.WithCancelCause(t.Context())
	go func() {
		for tick, ticks := 0, time.Tick(voice.Tick); p.ctx.Err() == nil; tick++ {
			<-ticks
			l.Exchange(func(r voice.Rate, heard []int16, mix []int32) {
				p.listen(heard, r)
				hum(mix, r, phoneHz, tick)
			})
		}
	}()
	return p
}

func (p *phone) awaitHangUp(t *testing.T) {
	t.Helper()
	await(t, "the gateway hangs up", func() bool { return context.Cause(p.ctx) == hungUp })
}

// newTrunk takes calls that show the password, and gives each to answer.
func newTrunk(t testing.TB, c Config, answer func(*agent, *sip.Request, sip.ServerTransaction)) *agent {
	c.DialInPassword = password
	ready := make(chan struct{})
	var a *agent
	a, err := newAgent(c, func(req *sip.Request, tx sip.ServerTransaction) { <-ready; answer(a, req, tx) })
	must(t, err)
	close(ready)
	t.Cleanup(a.close)
	return a
}

// dialIn has a new phone call the gateway.
func (s site) dialIn(from, password string) (_ *phone, hangUp func(), _ error) {
	c := configFor(s.t, "sip:"+from+"@"+s.Addr().String())
	c.Password = password
	a, p := newTrunk(s.t, c, nil), newPhone(s.t, false)
	d, err := a.invite(s.t.Context(), "100", p.Line, p.end)
	return p, func() { a.hangUp(d) }, err
}
