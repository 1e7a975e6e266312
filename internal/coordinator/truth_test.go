package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/harborline/harborline"
	"github.com/harborline/harborline/internal/coordinator/reports/sealed"
	"github.com/harborline/harborline/internal/driver"
	"github.com/harborline/harborline/internal/ops/overview"
	"github.com/harborline/harborline/internal/protocol/wire"
	"github.com/harborline/harborline/internal/proving/need"
	"github.com/harborline/harborline/internal/proving/nodetest"
	"github.com/harborline/harborline/internal/proving/s3test"
	"github.com/harborline/harborline/internal/relay"
	relayserver "github.com/harborline/harborline/internal/relay/server"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

// An estate is a site with a relay, a bucket and a receiver of webhooks.
type estate struct {
	*site
	storage   *s3test.Storage
	relayAddr netip.AddrPort
	// advertised, if set, is what the relay says in place of relayAddr.
	advertised netip.AddrPort
	stopRelay  func()
	// full is for two of the stores' disks, and refusing for the receiver. told has the bodies that it took.
	full, refusing atomic.Bool
	told           sync.Map
	sealedID       string
	calls          atomic.Int64
}

func newEstate(t *testing.T) *estate {
	e := &estate{site: newSite(t, 3, time.Hour), storage: s3test.Start(t, nil)}
	receiver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); e.refusing.Load() {
			w.WriteHeader(http.StatusInternalServerError)
		} else {
			e.told.Store(string(body), true)
		}
	}))
	t.Cleanup(receiver.Close)
	for id := range e.configs {
		c := &e.configs[id]
		c.Store.Bucket, _ = sealed.Open(e.storage.URL)
		c.Store.SealAfter, c.Webhook = time.Second, receiver.URL
	}
	for id := range 2 {
		e.configs[1+id].Store.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if e.full.Load() && op.Kind == errorfs.OpFileWrite {
				return syscall.ENOSPC
			}
			return nil
		}))
	}
	addrs, err := ports.Free(1)
	must(t, err)
	e.relayAddr = netip.MustParseAddrPort(addrs[0])
	e.startAll()
	e.startRelay()
	e.until("no report is stored", func(ctx context.Context) (err error) { e.sealedID, err = e.file(ctx); return err })
	e.within(3*time.Minute, "it is not sealed", func() bool {
		_, page := e.ask("GET /metrics", e.operator, "")
		return strings.Contains(page, "store_sealed 1")
	})
	return e
}

func (e *estate) startRelay() {
	server, err := relayserver.Listen(relayserver.Config{
		Relay: relay.Config{ID: "a", Region: "eu", Addr: e.advertised, Capacity: 100}, Keys: e.keys, Listen: e.relayAddr,
		Coordinators: e.addrs, Path: relayserver.Plain, ClockWithin: time.Millisecond, Log: slog.New(slog.DiscardHandler),
	})
	must(e.t, err)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { server.Run(ctx) })
	e.stopRelay = func() { cancel(); running.Wait() }
	e.t.Cleanup(e.stopRelay)
}

// misplaceRelay has it advertise an address at which nothing answers.
func (e *estate) misplaceRelay() {
	deaf, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	must(e.t, err)
	e.t.Cleanup(func() { deaf.Close() })
	e.advertise(deaf.LocalAddr().(*net.UDPAddr).AddrPort())
}

func (e *estate) advertise(addr netip.AddrPort) {
	e.stopRelay()
	e.advertised = addr
	e.startRelay()
}

// retire puts the only backend key in retired.pem, or takes it out.
func (e *estate) retire(on bool) {
	keys, err := os.ReadFile(filepath.Join(e.firstKeys(), "coordinator", "backends.pem"))
	if must(e.t, err); !on {
		keys = nil
	}
	must(e.t, os.WriteFile(filepath.Join(e.firstKeys(), "coordinator", "retired.pem"), keys, 0o600))
}

// until gives each try some seconds, and all of them longer than webhooks take to count as stuck.
func (e *estate) until(complaint string, try func(context.Context) error) {
	e.t.Helper()
	if err := nodetest.Retry(e.t.Context(), 3*time.Minute, func(ctx context.Context) error {
		ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
		defer cancel()
		defer time.Sleep(200 * time.Millisecond)
		return try(ctx)
	}); err != nil {
		e.t.Fatalf("%s: %v", complaint, err)
	}
}

// newCall returns the tokens of a call that has not been used.
func (e *estate) newCall(parties ...string) (tokens []string) {
	call := fmt.Sprint("call", e.calls.Add(1))
	for _, party := range parties {
		token, err := e.keys.JoinToken(call, party, time.Now(), time.Hour)
		must(e.t, err)
		tokens = append(tokens, token)
	}
	return tokens
}

func (e *estate) talk(ctx context.Context) error {
	listener, err := e.dial(ctx)
	if err == nil {
		_, err = listener.Read(ctx)
	}
	return err
}

// dial has one party speak to another until ctx ends, with no direct path between them.
func (e *estate) dial(ctx context.Context) (listener *harborline.Call, _ error) {
	rig := driver.Rig{Outbound: func(d wire.Datagram, pass func(wire.Datagram)) {
		if d.Addr == e.relayAddr {
			pass(d)
		}
	}}
	var calls []*harborline.Call
	for _, token := range e.newCall("tech", "clinic") {
		call, err := harborline.Join(driver.WithRig(ctx, rig), strings.Join(e.addrs, ","), token, harborline.Options{Outbox: e.t.TempDir()})
		if err != nil {
			return nil, err
		}
		closeCall := sync.OnceFunc(call.Close)
		context.AfterFunc(ctx, closeCall)
		e.t.Cleanup(closeCall)
		calls = append(calls, call)
	}
	go func() {
		for wait.For(ctx, 20*time.Millisecond) {
			calls[0].WriteAudio(time.Now(), make([]byte, 80))
		}
	}()
	return calls[1], nil
}

func (e *estate) file(ctx context.Context) (id string, _ error) {
	token := e.newCall("tech")[0]
	r := stayOf(token, 1)
	return r.ID(), e.Deliver(ctx, e.addrs, token, r)
}

func (e *estate) report(ctx context.Context) error { _, err := e.file(ctx); return err }

func (e *estate) readSealed(ctx context.Context) error {
	_, err := e.Get(ctx, e.addr, e.operator, e.sealedID)
	return err
}

func (e *estate) webhook(ctx context.Context) error {
	id, err := e.file(ctx)
	for err == nil && wait.For(ctx, 20*time.Millisecond) {
		for body := range e.told.Range {
			if strings.Contains(body.(string), id) {
				return nil
			}
		}
	}
	return errors.Join(err, ctx.Err())
}

// status knows the address of only one coordinator.
func (e *estate) status(ctx context.Context) error {
	if fleet := overview.Survey(ctx, e.Client, e.addrs[:1], e.operator); len(fleet.Troubles) > 0 {
		return errors.New(strings.Join(fleet.Troubles, "; "))
	}
	return nil
}

func TestStatusFailsWhileABrokenPartFailsAUserAndPassesOnceItIsMended(t *testing.T) {
	need.Time(t)
	t.Parallel()
	type use = func(*estate, context.Context) error
	uses := map[string]use{"call": (*estate).talk, "report": (*estate).report, "sealed read": (*estate).readSealed, "webhook": (*estate).webhook}
	for name, part := range map[string]struct {
		harm, mend func(*estate)
		fails      []string
		says       string
	}{
		"coordinators": {func(e *estate) { e.stop(1); e.stop(2) }, (*estate).startAll, []string{"call", "report", "webhook"}, "is unreachable"},
		"disks":        {func(e *estate) { e.full.Store(true) }, func(e *estate) { e.full.Store(false) }, []string{"report", "webhook"}, "is not ready"},
		"relay":        {func(e *estate) { e.stopRelay() }, (*estate).startRelay, []string{"call"}, "is silent"},
		"address":      {(*estate).misplaceRelay, func(e *estate) { e.advertise(e.relayAddr) }, []string{"call"}, "does not answer"},
		"keys":         {func(e *estate) { e.retire(true) }, func(e *estate) { e.retire(false) }, []string{"call", "report", "webhook"}, "no call can start"},
		"bucket":       {func(e *estate) { e.storage.Harm(s3test.Faults["refuses key"]) }, func(e *estate) { e.storage.Harm(nil) }, []string{"sealed read"}, "object storage"},
		"receiver":     {func(e *estate) { e.refusing.Store(true) }, func(e *estate) { e.refusing.Store(false) }, []string{"webhook"}, "webhooks"},
	} {
		t.Run(name, func(t *testing.T) {
			e := newEstate(t)
			try := func(failing ...string) {
				for name, use := range uses {
					e.until("a "+name, func(ctx context.Context) error {
						if err := use(e, ctx); !slices.Contains(failing, name) {
							return err
						} else if err == nil {
							return errors.New("it works")
						}
						return nil
					})
				}
			}
			e.until("status fails at the start", e.status)
			part.harm(e)
			try(part.fails...)
			e.within(3*time.Minute, "status does not say "+part.says, func() bool {
				time.Sleep(200 * time.Millisecond)
				return strings.Contains(fmt.Sprint(e.status(t.Context())), part.says)
			})
			part.mend(e)
			try()
			e.until("status still fails", e.status)
		})
	}
}
