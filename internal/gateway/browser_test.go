package gateway_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/gateway"
	"github.com/harborline/harborline/internal/ops/local/localtest"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/browser"
	"github.com/harborline/harborline/internal/proving/need"
)

func TestBrowsersSeeAndHearThroughACliffAndADeadRelay(t *testing.T) {
	need.Time(t)
	need.Program(t, browser.Program)
	film := filepath.Join(t.TempDir(), "film.y4m")
	if err := browser.WriteFilm(film); err != nil {
		t.Fatal(err)
	}
	cluster := localtest.Start(t, "a", "b", "c")
	tech, clinic := sit(t, cluster, "tech", film, "VP8"), sit(t, cluster, "clinic", film, "H264")
	bothPlay := func(when string) {
		t.Helper()
		tech.plays(when)
		clinic.plays(when)
	}
	sharp := func(s sight) bool { return s.kbps() > 1000 }

	bothPlay("at first")
	tech.await("a sharp picture", sharp)

	tech.uplink.kbps.Store(400)
	tech.await("a lower target, and why", func(s sight) bool {
		return s.kbps() > 0 && s.kbps() < 400 && s.peer().Why != "" && s.peer().Why != "full rate" && !s.peer().Unreachable
	})
	bothPlay("after the cliff") // only an encoder that obeyed can fit
	tech.uplink.kbps.Store(wideKbps)
	tech.await("a sharp picture again", sharp)

	dead := tech.await("a relay", func(s sight) bool { return s.relay() != "" }).relay()
	cluster.Relay(dead).Kill()
	tech.await("another relay", func(s sight) bool { return s.relay() != "" && s.relay() != dead })
	bothPlay("after the relay died")

	for _, d := range []*desk{tech, clinic} {
		d.leaving.Store(true)
		d.await("its report", func(s sight) bool {
			return strings.HasPrefix(s.Status.Ended, "Report c1/"+d.name+"~") && strings.HasSuffix(s.Status.Ended, " is stored.")
		})
	}
}

// A sight is what a page has had: counts of decoded pictures and of sounds that were not silence, and the gateway's status.
type sight struct {
	Pictures, Sounds int
	Status           gateway.Status
}

func (s sight) kbps() int {
	if s.Status.Hold {
		return 0
	}
	return s.Status.Kbps
}

func (s sight) peer() (only gateway.Peer) {
	for _, only = range s.Status.Peers {
	}
	return only
}

func (s sight) relay() string {
	_, relay, _ := strings.Cut(s.peer().Path, "relay:")
	relay, _, _ = strings.Cut(relay, "+")
	return relay
}

// A desk is a browser, and the gateway beside it.
type desk struct {
	t       *testing.T
	name    string
	uplink  uplink
	sight   atomic.Pointer[sight]
	leaving atomic.Bool
}

func sit(t *testing.T, cluster localtest.Cluster, name string, film, codec string) *desk {
	d := &desk{t: t, name: name}
	d.uplink.kbps.Store(wideKbps)
	dial := gateway.Dial(cluster.URL(), harborline.Options{Outbox: t.TempDir()})
	d.open(func(ctx context.Context, token string) (gateway.Call, error) {
		return dial(driver.WithRig(ctx, driver.Rig{Outbound: d.uplink.offer}), token)
	}, cluster.Token("c1", name), film, codec)
	return d
}

func (d *desk) open(dial gateway.Dialer, token, film, codec string) {
	t := d.t
	d.sight.Store(new(sight))
	elsewhere := httptest.NewServer(start(t, dial))
	t.Cleanup(elsewhere.Close)
	mux := http.NewServeMux()
	mux.Handle("/pages/", http.FileServer(http.Dir("../proving/browser")))
	mux.Handle("/testdata/", http.FileServer(http.Dir(".")))
	mux.HandleFunc("/seen", func(w http.ResponseWriter, r *http.Request) {
		if s := new(sight); json.NewDecoder(r.Body).Decode(s) == nil {
			d.sight.Store(s)
		}
		if d.leaving.CompareAndSwap(true, false) {
			io.WriteString(w, "hang up")
		}
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	url := server.URL + "/testdata/probe.html#gateway=" + elsewhere.URL + "&codec=" + codec + "&token=" + token
	var open sync.WaitGroup
	t.Cleanup(open.Wait)
	open.Go(func() {
		var log bytes.Buffer
		if err := browser.Open(t.Context(), url, film, &log); err != nil || t.Failed() {
			t.Errorf("%s's browser (%v) wrote:\n%s", d.name, err, &log)
		}
	})
}

// await waits a minute for what takes a second or two. Nothing here measures speed.
func (d *desk) await(what string, so func(sight) bool) sight {
	d.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		if s := *d.sight.Load(); so(s) {
			d.t.Logf("%s has %s: %+v", d.name, what, s)
			return s
		} else if time.Now().After(deadline) {
			d.t.Fatalf("%s never had %s: %+v", d.name, what, s)
		}
	}
}

func (d *desk) plays(when string) {
	d.t.Helper()
	before := *d.sight.Load()
	d.await("picture and sound "+when, func(s sight) bool { return s.Pictures > before.Pictures+90 && s.Sounds > before.Sounds+10 })
}

const (
	wideKbps = 3000
	// longestQueue is where the uplink starts to drop.
	longestQueue = time.Second
)

// An uplink is a bottleneck whose rate the test sets. It carries only UDP, and only to relays.
type uplink struct {
	kbps atomic.Int64

	mu   sync.Mutex
	free time.Time
	last chan struct{} // closed once the newest packet has left
}

func (u *uplink) offer(d wire.Datagram, pass func(wire.Datagram)) {
	h, err := wire.ParseHeader(d.Data)
	direct := err == nil && h.Type.Sealed() && binary.BigEndian.Uint32(d.Data[wire.HeaderSize-4:]) == 0
	u.mu.Lock()
	defer u.mu.Unlock()
	wait := max(time.Until(u.free), 0)
	if d.TLS || direct || wait > longestQueue {
		return
	}
	wait += time.Duration(len(d.Data)+wire.IPOverhead) * 8 * time.Millisecond / time.Duration(u.kbps.Load())
	ahead, left := u.last, make(chan struct{})
	u.free, u.last, d.Data = time.Now().Add(wait), left, bytes.Clone(d.Data)
	time.AfterFunc(wait, func() {
		if ahead != nil {
			<-ahead
		}
		pass(d)
		close(left)
	})
}
