package server

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/sys/public"
	"github.com/harborline/harborline/internal/sys/wait"
)

// troubles are with the relay's certificates. The coordinators are told of them, and so `status` is.
type troubles struct {
	public *public.Served // or nil
	// These are of its public certificate, and of its identity.
	showing, renewing, saving atomic.Pointer[string]
}

func (t *troubles) list() (all []string) {
	for _, text := range []*string{t.showing.Load(), t.renewing.Load(), t.saving.Load()} {
		if text != nil && *text != "" {
			all = append(all, *text)
		}
	}
	return all
}

// noteUnrenewed lets an hour pass, as the alert does, so that a short outage of the coordinators leaves no trouble behind.
func (t *troubles) noteUnrenewed(expires time.Time) {
	if time.Until(expires) < auth.IdentityLife-time.Hour {
		t.renewing.Store(new("it cannot renew its identity, and is dropped at " + expires.UTC().Format(time.RFC3339) + ": its log says why"))
	}
}

// followCertificate does not wait for a browser to come.
func (s *Server) followCertificate(ctx context.Context) {
	for last, due := "", s.troubles.public != nil; due; due = wait.For(ctx, time.Second) {
		text := s.troubles.public.Trouble(s.config.Relay.Web.Host)
		if s.troubles.showing.Store(&text); text != last && text != "" {
			s.config.Log.Warn(text)
		}
		last = text
	}
}
