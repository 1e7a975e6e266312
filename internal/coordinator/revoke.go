package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// The roster trusts the backends' keys that a majority of the coordinators have in backends.pem. One that a majority
// lack is revoked: the parties that joined by it are put out. So one coordinator's file may be old, or new.

// emptyFor is how long a file with no key is taken to be one that is being written, as by a slow or failed copy.
const emptyFor = 10 * time.Second

// listKeys tells the registrar what this coordinator's files say. It takes and returns when they last had any key.
func (s *server) listKeys(filled time.Time) time.Time {
	files := roster.Listed{Trusted: s.keys.Backends(), Signers: s.keys.Signers()}
	if len(files.Trusted) > 0 {
		filled = time.Now()
	} else if time.Since(filled) < emptyFor {
		return filled
	}
	s.cell.with(func(d *registrar.Registrar, _ time.Duration) { d.List(files) })
	return filled
}

// unlessRevoked is given this coordinator's verdict on a token, and overrules it if the others have taken its key out.
func (s *server) unlessRevoked(c auth.Claims, err error) (auth.Claims, error) {
	if c.Scope == backend.Operator || c.Signer == "" {
		return c, err
	} else if read(s.cell, (*roster.State).Keys).Revoked[c.Signer] != 0 {
		return auth.Claims{}, auth.ErrForged
	} else if len(s.cell.unrecorded([]string{c.Signer})) > 0 { // it is on its way in, or was taken out before a restore
		return auth.Claims{}, unavailable(roster.ErrUntrusted)
	}
	return c, err
}

// stillTrusted checks a request's key again, by a roster that has just caught up.
func (s *server) stillTrusted(r *http.Request) *refusal {
	if err := s.catchUp(r.Context()); err != nil {
		return unavailable(err)
	}
	who, err := s.unlessRevoked(requestOf(r).who, nil)
	if err != nil {
		return refuseToken(err)
	} else if who.Scope != backend.Operator && !slices.Contains(read(s.cell, (*roster.State).Keys).Trusted, who.Signer) { // a new roster has yet to hear
		return unavailable(roster.ErrUntrusted)
	}
	return nil
}

// unrecorded returns those of a party's keys that this copy of the roster neither trusts nor lists as revoked.
func (l *cell) unrecorded(met []string) []string {
	if len(met) == 0 {
		return nil
	}
	return read(l, func(all *roster.State) []string {
		return slices.DeleteFunc(slices.Clone(met), func(key string) bool { return !all.Lacks(key) || all.Keys().Revoked[key] != 0 })
	})
}

// tellForgotten adds to a Welcome those of a party's keys that were revoked, though the roster has no record of it: its disks may all be new.
// That party has met a certificate with each, so it was trusted once. It may lie, so only it is told.
func (s *server) tellForgotten(ctx context.Context, w *meet.Welcome, met []string) *refusal {
	if w.Refused != "" || len(s.cell.unrecorded(met)) == 0 {
		return nil
	}
	// The key may be a new one. A party that is refused asks again, where one that was told nothing might not for five minutes.
	if err := s.catchUp(ctx); err != nil {
		return unavailable(err)
	}
	w.Revoked = read(s.cell, func(all *roster.State) []string {
		gone := slices.DeleteFunc(slices.Clone(met), func(key string) bool { return !all.Lacks(key) || slices.Contains(w.Revoked, key) })
		return slices.Concat(w.Revoked, gone)
	})
	return nil
}

// ofFormerKeys reports whether a party with an untrusted token joined before all the keys were replaced. Nothing is left to check its place with.
// The SDK speaks only to its own cluster. A page may have been given another's address, so its keys must be known to have been ours.
func (s *server) ofFormerKeys(r *http.Request, who registrar.Caller, h meet.Hello) bool {
	if h.Place == nil || len(h.Met) == 0 {
		return false
	} else if _, ours := s.cell.removals(who, h); ours {
		return false
	}
	page := r.Header.Get("Origin") != ""
	return read(s.cell, func(all *roster.State) bool {
		return !slices.ContainsFunc(h.Met, func(key string) bool { return !all.Lacks(key) || page && all.Keys().Revoked[key] == 0 })
	})
}
