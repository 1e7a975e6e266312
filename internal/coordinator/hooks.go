package coordinator

import (
	"context"
	"net/http"
	"path"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/coordinator/webhooks"
	"github.com/harborline/harborline/internal/sys/wait"
)

const (
	// webhookPath is under reports.PeerPrefix.
	webhookFolder, webhookPath = "webhooks", "webhooks"
	// Waiting webhooks leave the store a fifth of the disk, or spareBytes if that is less.
	spareBytes = 20 << 30
)

// openWebhooks is for a coordinator with no receiver too, since it may lead others that have one.
func (s *server) openWebhooks(c Config) (err error) {
	s.hooks, err = webhooks.Open(webhooks.Config{
		Cell: onWire(s.cells.Cell()), URL: c.Webhook, Secret: backend.WebhookSecret(c.Keys.WebhookSecret), Dir: filepath.Join(c.Store.Dir, webhookFolder),
		Outbox: s.cell, Reports: s.store.Follow, NoteUntold: s.store.NoteUntold, Dates: s.group.Dates, Log: c.Log,
		Findings:  func() roster.Findings { return cell.Read(s.cell, (*roster.State).Findings) },
		Retention: s.retention, ID: s.id, Coordinators: len(s.peers),
		Ask: func(ctx context.Context, id int, q webhooks.Question) (a webhooks.Answer, err error) {
			err = s.asker.AskPeer(ctx, s.peers[id], webhookPath, q, &a)
			return a, err
		},
		HasRoom: func() bool {
			usage, err := vfs.Default.GetDiskUsage(c.Store.Dir)
			return err == nil && usage.AvailBytes > min(usage.TotalBytes/5, spareBytes)
		},
	})
	return err
}

func (s *server) sendWebhooks(ctx context.Context) {
	var sending sync.WaitGroup
	defer sending.Wait()
	sending.Go(func() { s.hooks.Run(ctx) })
	for wait.For(ctx, reloadEvery) {
		if err := s.hooks.Trouble(); err != nil {
			s.troubles.note("webhooks", strings.ReplaceAll(err.Error(), "\n", "; "))
		} else {
			s.troubles.mended("webhooks")
		}
	}
}

func (s *server) serveWebhooks(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var q webhooks.Question
	if refused := readJSON(w, r, 2*maxPeerBytes, &q); refused != nil {
		return nil, refused
	}
	a, err := s.hooks.Answer(r.Context(), q)
	if err != nil {
		return nil, unavailable(err)
	}
	return a, nil
}

// withPresentRoster is for a handler that reads the roster, and would take what a stale one lacks not to exist.
func (s *server) withPresentRoster(h handler) handler {
	return func(w http.ResponseWriter, r *http.Request) (any, *refusal) {
		if err := s.cell.CatchUp(r.Context()); err != nil {
			return nil, unavailable(err)
		}
		return h(w, r)
	}
}

// waitingWebhooks yields the files that a backup must hold. If it cannot, it cuts the answer off.
func (s *server) waitingWebhooks(yield func(string, []byte) bool) {
	err := s.hooks.Files(context.Background(), func(name string, text []byte) bool { return yield(path.Join(webhookFolder, name), text) })
	if err != nil {
		s.log.Warn("a backup has failed, as it would lack some webhooks", "err", err)
		panic(http.ErrAbortHandler)
	}
}
