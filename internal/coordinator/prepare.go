package coordinator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/client"
	"github.com/harborline/harborline/internal/coordinator/consensus"
	"github.com/harborline/harborline/internal/coordinator/reports"
	"github.com/harborline/harborline/internal/coordinator/upgrade"
	"github.com/harborline/harborline/internal/sys/ports"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// prepareRetry is short beside an upgrade, during which no call is set up.
	prepareRetry = time.Second
	// upgradePath is under reports.PeerPrefix.
	upgradePath = "upgrade"
)

// A preparation is a coordinator whose folder needs work before it can be opened: an upgrade, or the end of a restore.
// It answers only to say so.
type preparation struct {
	Config
	// old is nil unless the folder is of an earlier format.
	old *upgrade.Folder
	why atomic.Pointer[string]
}

// prepare returns once the data folder can be opened, or ctx has ended.
func prepare(ctx context.Context, c Config) error {
	if err := c.Store.Check(); err != nil {
		return err
	}
	old, err := upgrade.Open(c.Store.Dir)
	if err != nil {
		return err
	}
	resumed := upgrade.OpenResumed(c.Store.Dir)
	switch {
	case old != nil:
		defer old.Close()
	case resumed != nil:
		defer resumed.Close()
	case !reports.JustFounded(c.Store.Dir):
		return nil
	}
	p := &preparation{Config: c, old: old}
	p.why.Store(new("starting"))
	stop, err := p.listen()
	if err != nil {
		return err
	}
	defer stop()
	if old != nil {
		asker := client.ForNode(c.Keys, nil)
		defer asker.Close()
		ask := func(ctx context.Context, id int, q upgrade.Question) (a upgrade.Answer, err error) {
			err = asker.AskPeer(ctx, c.Store.Peers[id], fmt.Sprint(upgradePath, "?", id), q, &a)
			return a, err
		}
		old.Copy = func(ctx context.Context, draft string, peer int, founded uint64) error {
			store := c.Store
			store.Dir, store.Log, store.TLS = draft, c.Log, c.Keys.ClientTLS(auth.Coordinator)
			return reports.Copy(ctx, store, peer, founded)
		}
		doing := fmt.Sprintf("upgrading its folder, which is of format %d", old.Format())
		if !p.persist(ctx, doing, func() error { return old.Try(ctx, c.Store.ID, len(c.Store.Peers), ask) }) {
			return nil
		}
		c.Log.Info("upgraded the data folder; delete the old files once every coordinator is ready", "old_files", old.Kept())
	}
	if resumed != nil && !p.persist(ctx, "reading what the old release has stored since the upgrade", func() error { return resumed.Hand(ctx) }) {
		return nil
	}
	if c.Store.Log = c.Log; reports.JustFounded(c.Store.Dir) {
		doing := "opening the folder that begins a new cluster"
		if c.Store.Bucket != nil {
			doing = "taking in the reports that the bucket has and its folder lacks"
		}
		p.persist(ctx, doing, func() error {
			if err := reports.AdoptFiles(ctx, c.Store); !errors.Is(err, consensus.ErrUnusableDir) {
				return err
			}
			return nil // opening the store tells of it, and ends the process
		})
	}
	return nil
}

// persist tries until it succeeds, and reports false if ctx ends first.
func (p *preparation) persist(ctx context.Context, doing string, try func() error) bool {
	say := func(why string) {
		if *p.why.Swap(&why) != why {
			p.Log.Info("coordinator is not ready", "why", why)
		}
	}
	say(doing)
	for pause := time.Duration(0); wait.For(ctx, pause) && ctx.Err() == nil; pause = prepareRetry {
		slow := time.AfterFunc(10*prepareRetry, func() { say(doing) }) // the last reason no longer holds
		err := try()
		if slow.Stop(); err == nil {
			return true
		}
		say(doing + ": " + err.Error())
	}
	return false
}

// listen holds the coordinator's ports until stop is called.
func (p *preparation) listen() (stop func(), _ error) {
	newServer := func() *http.Server {
		return &http.Server{
			Handler: p, TLSConfig: p.Keys.ServerTLS(), ReadTimeout: requestTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
			ErrorLog: slog.NewLogLogger(p.Log.Handler(), slog.LevelDebug),
		}
	}
	api, plain := newServer(), newServer()
	tcp, err := patiently(net.Listen, "tcp", p.Listen)
	if err != nil {
		return nil, explainListen(err, "--listen")
	}
	listeners := []net.Listener{tcp}
	stop = func() {
		api.Close()
		plain.Close()
		for _, l := range listeners { // a server may not have begun yet
			l.Close()
		}
	}
	go api.ServeTLS(tcp, "", "")
	if p.Metrics != "" {
		metrics, err := net.Listen("tcp", p.Metrics)
		if err != nil {
			stop()
			return nil, explainListen(err, "--metrics")
		}
		listeners = append(listeners, metrics)
		go plain.Serve(ports.ForOperators(metrics))
	}
	return stop, nil
}

func (p *preparation) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var body any
	refused := unavailable(errors.New(*p.why.Load()))
	refused.RetryAfterMs = int(prepareRetry.Milliseconds())
	switch r.URL.Path {
	case "/v1/status":
		body, refused = client.Status{ID: p.Store.ID, Why: refused.Message}, nil
	case reports.PeerPrefix + upgradePath:
		// A disk must not be counted twice, whatever the asker's --peers.
		if refused = malformed(fmt.Errorf("this is coordinator %d", p.Store.ID)); r.URL.RawQuery == strconv.Itoa(p.Store.ID) {
			body, refused = forRole(auth.Coordinator, answerUpgrade(p.Store.Dir, p.old))(w, r)
		}
	}
	w.Header().Set("Content-Type", "application/json")
	if refused != nil {
		w.WriteHeader(refused.Status)
		body = refused
	}
	json.NewEncoder(w).Encode(body)
}

// answerUpgrade tells another coordinator about a data folder. old is what upgrade.Open returned for it.
func answerUpgrade(dir string, old *upgrade.Folder) handler {
	return func(w http.ResponseWriter, r *http.Request) (any, *refusal) {
		var q upgrade.Question
		if refused := readJSON(w, r, maxPeerBytes, &q); refused != nil {
			return nil, refused
		}
		if a := upgrade.AnswerOf(dir); old == nil || a.Upgraded != nil {
			return a, nil
		}
		a, err := old.Answer(q)
		if err != nil {
			return nil, unavailable(err)
		}
		return a, nil
	}
}
