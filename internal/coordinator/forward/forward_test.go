package forward

import (
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A fake is a member of cell eu, which answers with its own address.
type fake struct {
	*Feed
	addr  string
	conns chan net.Conn
	// While it hangs it writes nothing, though its connections stay open.
	hangs, unready atomic.Bool
	ctx            context.Context
}

func (m *fake) Accept() (net.Conn, error) {
	select {
	case conn := <-m.conns:
		return conn, nil
	case <-m.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (m *fake) Close() error   { return nil }
func (m *fake) Addr() net.Addr { return &net.TCPAddr{} }

func (m *fake) awake(ctx context.Context) bool {
	for m.hangs.Load() && ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return !m.unready.Load()
}

func (m *fake) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if m.awake(r.Context()); r.URL.Path == FeedPath {
		m.Stream(w, r, m.ctx.Done())
	} else {
		io.WriteString(w, m.addr)
	}
}

// A rig is a Forwarder, which prefers the second of three members.
type rig struct {
	*Forwarder
	members []*fake
	mu      sync.Mutex
	heard   []uint32
}

func inRig(t *testing.T, test func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		if err := auth.Generate(dir); err != nil {
			t.Fatal(err)
		}
		keys, _ := auth.Load(dir, auth.Coordinator)
		r, peers := new(rig), []string{"a:1", "b:1", "c:1"}
		for _, addr := range peers {
			m := &fake{Feed: NewFeed("eu"), addr: addr, conns: make(chan net.Conn, 16), ctx: t.Context()}
			server := &http.Server{Handler: m, TLSConfig: keys.ServerTLS()}
			t.Cleanup(func() { server.Close(); time.Sleep(time.Minute) })
			go server.ServeTLS(m, "", "")
			go m.Run(m.ctx, func() bool { return m.awake(m.ctx) })
			r.members = append(r.members, m)
		}
		dial := func(_ context.Context, _, addr string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			r.members[slices.Index(peers, addr)].conns <- theirs
			return ours, nil
		}
		r.Forwarder = New(Config{Cell: "us", ID: 1, Client: func() *client.Client { return client.ForNode(keys, dial) }, Hear: r.note})
		defer r.Close()
		r.SetMap(&backend.CellMap{Cells: map[string]backend.Cell{"eu": {Peers: peers}}})
		time.Sleep(time.Second)
		test(t, r)
	})
}

func (r *rig) note(some []meet.Notification) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, n := range some {
		r.heard = append(r.heard, n.ID)
	}
}

// ask returns who answered, if anyone did, and how soon.
func (r *rig) ask() (string, time.Duration) {
	began := time.Now()
	resp, err := r.Do(context.Background(), "eu", Request{Method: http.MethodGet, URI: "/"})
	if err != nil {
		return "", time.Since(began)
	}
	defer resp.Body.Close()
	who, _ := io.ReadAll(resp.Body)
	return string(who), time.Since(began)
}

func TestARequestLeavesAMemberThatHangsAndTheNextIsNotSentThere(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		expect := func(want string, within time.Duration) {
			t.Helper()
			if who, took := r.ask(); who != want || took > within {
				t.Errorf("%q answers after %v, want %q within %v", who, took, want, within)
			}
		}
		expect("b:1", 0)
		r.members[1].hangs.Store(true)
		expect("c:1", goneAfter)
		expect("c:1", 0)
		r.members[2].unready.Store(true)
		time.Sleep(time.Second)
		expect("a:1", 0)
		r.members[0].hangs.Store(true)
		r.members[2].hangs.Store(true)
		time.Sleep(goneAfter + beatEvery)
		expect("", 0)
		r.members[1].hangs.Store(false)
		time.Sleep(time.Second)
		expect("b:1", 0)
	})
}

func TestEachRemovalIsHeardOnceEvenIfItCameDuringASilence(t *testing.T) {
	inRig(t, func(t *testing.T, r *rig) {
		remove := func(member int, id uint32) {
			r.members[member].Add([]meet.Notification{{Seat: 7, ID: id}})
			time.Sleep(time.Second)
		}
		remove(0, 1)
		remove(0, 2)
		remove(1, 1) // it was behind
		r.SetMap(new(backend.CellMap))
		remove(2, 3)
		r.SetMap(&backend.CellMap{Cells: map[string]backend.Cell{"eu": {Peers: []string{"c:1"}}}})
		time.Sleep(time.Second)
		r.mu.Lock()
		defer r.mu.Unlock()
		if !slices.Equal(r.heard, []uint32{1, 2, 3}) {
			t.Errorf("heard %v", r.heard)
		}
	})
}
