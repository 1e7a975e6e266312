package coordinator

import (
	"context"
	"errors"
	"net/http"
	"path"
	"path/filepath"
	"slices"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/coordinator/webhook"
)

// webhookTurn is how long each coordinator leaves an event to the one before it.
const webhookTurn = 2 * time.Second

// savePatience is the most that a slow disk adds to a party's joining or leaving.
const savePatience = 250 * time.Millisecond

const webhookFolder = "webhooks"

// openWebhooks leaves s.hooks nil if there is no receiver.
func (s *server) openWebhooks(c Config) (err error) {
	if c.Webhook == "" {
		return nil
	}
	var others []webhook.Peer
	for id, addr := range s.peers {
		if id != s.id {
			others = append(others, func(ctx context.Context, w webhook.Want) (h webhook.Handover, err error) {
				err = s.asker.AskPeer(ctx, addr, "waiting", w, &h)
				return h, err
			})
		}
	}
	s.hooks, err = webhook.Open(webhook.Config{
		URL: c.Webhook, Secret: backend.WebhookSecret(c.Keys.WebhookSecret), Dir: filepath.Join(c.Store.Dir, webhookFolder),
		Delay: time.Duration(s.id) * webhookTurn, Log: c.Log, Others: others, NoteUntold: s.store.NoteUntold,
		Date:   func() time.Time { return s.store.Dates().Earliest },
		Latest: func() time.Time { return s.store.Dates().Latest },
		Elsewhere: func(ctx context.Context, ids []string) []string {
			return slices.Concat(askOthers[[]string](ctx, s, "delivered", ids)...)
		},
	})
	return err
}

// saveWebhooks keeps a party from hearing that it has joined or left, while a crash could still hide that from the backend.
func (s *server) saveWebhooks(ctx context.Context) {
	if s.hooks != nil {
		ctx, cancel := context.WithTimeout(ctx, savePatience)
		defer cancel()
		s.hooks.AwaitSave(ctx)
	}
}

func (s *server) serveDelivered(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var ids []string
	if refused := readJSON(w, r, maxPeerBytes, &ids); refused != nil {
		return nil, refused
	} else if s.hooks == nil {
		return []string{}, nil
	}
	return s.hooks.Known(ids), nil
}

func (s *server) serveWaiting(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	var want webhook.Want
	if refused := readJSON(w, r, maxPeerBytes, &want); refused != nil {
		return nil, refused
	} else if s.hooks == nil {
		return webhook.Handover{}, nil
	}
	h, err := s.hooks.Answer(r.Context(), want)
	if err != nil {
		return nil, unavailable(err)
	}
	return h, nil
}

// waitingWebhooks yields the files that a backup must hold.
func (s *server) waitingWebhooks(yield func(string, []byte) bool) {
	if s.hooks != nil {
		s.hooks.Files(func(name string, text []byte) bool { return yield(path.Join(webhookFolder, name), text) })
	}
}

// hooksUnready keeps an operator who replaces each disk in turn from going on to the next too soon.
func (s *server) hooksUnready() error {
	if s.hooks != nil && !s.hooks.Ready() {
		return errors.New("copying the webhooks that wait at the other coordinators")
	}
	return nil
}
