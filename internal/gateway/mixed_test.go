//go:build browsers

package gateway_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/clients/web"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/need"
)

// This is added to the Worker. It keeps AV1 however slow the machine is, and says when that is decoded.
const watchAV1 = `
Agreement.prototype.rest = () => {};
const {configure} = VideoDecoder.prototype;
VideoDecoder.prototype.configure = function (config) {
  if (config.codec.startsWith('av01')) fetch('/news', {method: 'POST', body: '["AV1 begins"]'});
  configure.call(this, config);
};`

func TestBrowsersANativePartyAndTheGatewayAllSeeAndHearEachOther(t *testing.T) {
	for _, b := range []string{browser.Chromium, browser.Firefox} {
		need.That(t, browser.Find(b) == nil, b+", and pulseaudio for Firefox")
	}
	site, err := web.Build(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	site["src/worker/video/agree.js"] = append(site["src/worker/video/agree.js"], watchAV1...)
	cluster, news, mux := localtest.StartForBrowsers(t, "a"), &tally{t: t, counts: map[string]int{}}, http.NewServeMux()
	mux.Handle("/src/", site)
	mux.Handle("/pages/", http.FileServer(http.Dir("../proving/browser")))
	mux.Handle("/testdata/", http.FileServer(http.Dir(".")))
	mux.Handle("/news", news)
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	whip := httptest.NewServer(start(t, gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})))
	t.Cleanup(whip.Close)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	open := func(in, party string, given url.Values) {
		given.Set("party", party)
		given.Set("token", cluster.Token("c1", party))
		running.Go(func() {
			var log bytes.Buffer
			if err := (browser.Window{Browser: in, Log: &log}).Open(t.Context(), server.URL+"/testdata/mixed.html#"+given.Encode()); err != nil || t.Failed() {
				t.Errorf("%s's browser (%v) wrote:\n%s", party, err, &log)
			}
		})
	}

	for _, b := range []string{browser.Chromium, browser.Firefox} {
		open(b, b, url.Values{"url": {strings.Join(cluster.WebURLs, ",")}})
	}
	news.await("AV1 begins", 1)
	news.allPlay("chromium", "firefox")

	native, err := harborline.Join(t.Context(), cluster.URL(), cluster.Token("c1", "native"), harborline.Options{Outbox: t.TempDir(), KeyFramesOnly: true})
	if err != nil {
		t.Fatal(err)
	}
	defer native.Close()
	running.Go(func() { mimic(t, native, "chromium", news) })
	open(browser.Chromium, "tool", url.Values{"gateway": {whip.URL}, "from": {"chromium,firefox,native"}})
	news.allPlay("chromium", "firefox", "native", "tool")
}

// mimic is a native party that knows only H.264 and VP8. Having no encoder, it repeats another's sound and its first key frame.
func mimic(t *testing.T, call *harborline.Call, model string, news *tally) {
	var still []byte
	for f, err := call.Read(t.Context()); err == nil; f, err = call.Read(t.Context()) {
		if f.Kind == harborline.Audio {
			if news.add("native hears " + f.From); f.From == model {
				call.WriteAudio(time.Now(), f.Data)
			}
			continue
		}
		known := bytes.HasPrefix(f.Data, []byte{0, 0, 0, 1}) || bytes.Index(f.Data, []byte{0x9d, 0x01, 0x2a}) == 3
		if f.Key && !known {
			t.Errorf("%s sent a native party a key frame that begins %.8x", f.From, f.Data)
		}
		if news.add("native sees " + f.From); f.From != model {
			continue
		}
		if still == nil {
			still = bytes.Clone(f.Data)
		}
		var encodings []harborline.Encoding
		for _, o := range call.Orders() {
			encodings = append(encodings, harborline.Encoding{Layer: o.Layer, Key: true, Data: still})
		}
		call.WriteVideo(time.Now(), encodings...)
	}
}

// A tally counts what the parties say has happened.
type tally struct {
	t      *testing.T
	mu     sync.Mutex
	counts map[string]int
}

func (c *tally) ServeHTTP(_ http.ResponseWriter, r *http.Request) {
	var news []string
	json.NewDecoder(r.Body).Decode(&news)
	c.add(news...)
}

func (c *tally) add(news ...string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, what := range news {
		c.counts[what]++
	}
}

func (c *tally) count(what string) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts[what]
}

func (c *tally) await(what string, times int) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); c.count(what) < times; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.t.Fatalf("want %q %d times, and have %v", what, times, c.counts)
		}
	}
}

// allPlay waits until each party has had some more pictures and sound from every other.
func (c *tally) allPlay(parties ...string) {
	c.t.Helper()
	const frames = 15
	want := map[string]int{}
	for _, party := range parties {
		for _, other := range parties {
			for _, what := range []string{party + " sees " + other, party + " hears " + other} {
				if party != other {
					want[what] = c.count(what) + frames
				}
			}
		}
	}
	for what, times := range want {
		c.await(what, times)
	}
}
