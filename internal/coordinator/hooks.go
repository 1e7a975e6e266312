package coordinator

import (
	"context"
	"path"
	"path/filepath"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/coordinator/webhooks"
	"github.com/harborline/harborline/internal/sys/wait"
)

const webhookFolder = "webhooks"

// openWebhooks leaves s.hooks nil if there is no receiver.
func (s *server) openWebhooks(c Config) (err error) {
	if c.Webhook != "" {
		s.hooks, err = webhooks.Open(webhooks.Config{
			URL: c.Webhook, Secret: backend.WebhookSecret(c.Keys.WebhookSecret), Dir: filepath.Join(c.Store.Dir, webhookFolder),
			Outbox: s, Reports: s.store.Follow, NoteUntold: s.store.NoteUntold, Dates: s.group.Dates, Log: c.Log,
		})
	}
	return err
}

// sendWebhooks lets the outbox drop its events if there is no receiver.
func (s *server) sendWebhooks(ctx context.Context) {
	if s.hooks != nil {
		s.hooks.Run(ctx)
		return
	}
	for wait.For(ctx, followEvery) {
		upTo, progress := s.Webhooks()
		last := read(s.lobby, (*roster.State).LastEvent)
		if term, leads := s.Leading(); leads && last > upTo {
			s.ProposeInTerm(ctx, term, roster.Entry{Delivered: &roster.Delivered{UpTo: last, Progress: progress}})
		}
	}
}

// Events is webhooks.Outbox's, as is Webhooks.
func (s *server) Events(after uint64, most int) []roster.Event {
	return read(s.lobby, func(all *roster.State) []roster.Event { return all.Events(after, most) })
}

func (s *server) Webhooks() (upTo uint64, progress []byte) {
	s.lobby.mu.Lock()
	defer s.lobby.mu.Unlock()
	return s.lobby.desk.Roster().Webhooks()
}

// waitingWebhooks yields the files that a backup must hold.
func (s *server) waitingWebhooks(yield func(string, []byte) bool) {
	if s.hooks != nil {
		s.hooks.Files(func(name string, text []byte) bool { return yield(path.Join(webhookFolder, name), text) })
	}
}
