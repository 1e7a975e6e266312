package coordinator

import (
	"context"
	"crypto/sha256"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/protocol/report"
)

// A filer is whoever may store a report under some id. A signature shows that it is that stay. That the stay was
// let into the call is shown by its token or stub, or, once no key is left to check those, by the cluster's own record of it.
type filer struct {
	auth.Claims
	token string
	// signed is nil if the report is not.
	signed *report.Digest
	// recorded says that the record stood in for the token.
	recorded bool
}

// wrote reports whether a report's canonical bytes are those that were signed, if any were.
func (f filer) wrote(body []byte) bool { return f.signed == nil || *f.signed == sha256.Sum256(body) }

func notItsOwn() *refusal {
	return refuse(http.StatusForbidden, "forbidden", "a party may write only its own report")
}

func owns(c auth.Claims, id string) bool {
	return c.Scope == backend.Join && report.Owns(c.Call, c.Party, c.Issued.Unix(), id)
}

// filerOf checks a request's credentials, and admits it.
func (s *server) filerOf(r *http.Request, id string) (f filer, _ *refusal) {
	claims, err := s.claimsBy(r, func(bearer string, now time.Time) (auth.Claims, error) {
		token, signature, isSigned := strings.Cut(bearer, report.SignatureMark)
		claims, err := s.unlessRevoked(s.keys.VerifyStub(token, now))
		if f.token = token; !isSigned {
			return claims, err
		}
		digest, ok := report.Verify(id, signature)
		if f.signed = &digest; !ok {
			return auth.Claims{}, notItsOwn()
		} else if !errors.Is(err, auth.ErrForged) && !errors.Is(err, auth.ErrRetired) {
			return claims, err
		}
		if had, unsure := s.hadPlace(r.Context(), id); had {
			f.recorded = true
			if claims, err = auth.Peek(token); err == nil && !owns(claims, id) { // or it would spend the allowance of whomever it names
				return auth.Claims{}, notItsOwn()
			}
			return claims, err
		} else if unsure != nil {
			return auth.Claims{}, unavailable(unsure)
		}
		return auth.Claims{}, err
	})
	// A report may wait days for a network, so an expired token still proves whose it is.
	if f.Claims = claims; err != nil && !errors.Is(err, auth.ErrExpired) {
		return f, refuseToken(err)
	}
	if !owns(f.Claims, id) {
		return f, notItsOwn()
	}
	if f.Foreign { // as earlier releases let join
		if had, unsure := s.hadPlace(r.Context(), id); !had && unsure != nil {
			return f, unavailable(unsure)
		} else if !had {
			return f, refuseToken(auth.ErrAudience)
		}
	}
	if f.signed == nil {
		return f, s.checkUnsigned(r.Context(), f, id)
	}
	return f, nil
}

// checkUnsigned keeps a token alone from the id of a stay that signs. One in 4,096 of earlier releases' stays has such an id by chance.
// Its stub tells it apart. If it has none it files under another id, so it must not be refused if it has filed already.
func (s *server) checkUnsigned(ctx context.Context, f filer, id string) *refusal {
	if stay, _ := report.StayOf(id); !report.Signs(stay) || s.keys.IsKeylessStubOf(f.token, f.Signer, stay) {
		return nil
	}
	if stored, err := s.store.Get(ctx, id); err != nil {
		return unavailable(err)
	} else if stored == nil {
		return refuse(http.StatusForbidden, "unsigned", "a report with this id needs the signature of its stay")
	}
	return nil
}

// hadPlace reports whether the stay that a report's id names was ever given one.
func (s *server) hadPlace(ctx context.Context, id string) (bool, error) {
	_, id = report.StayOf(id)
	if open, err := s.store.Expects(id); open || err != nil { // as nearly all are, and so a fleet's reports ask no other node
		return open, err
	}
	unsure := s.cell.CatchUp(ctx)
	if cell.Read(s.cell, func(all *roster.State) bool { return uncopied(all, id) }) {
		return true, nil
	}
	known, err := s.store.KnowsStay(ctx, id) // last, since stays move from the roster to the store
	return known, errors.Join(err, unsure)
}

// uncopied reports whether the roster has a stay that the store may lack.
func uncopied(all *roster.State, id string) bool {
	stay, _ := report.StayOf(id)
	call, _ := report.Split(id)
	events, _ := all.Uncopied(call)
	return all.Unfiled(id) != nil || slices.ContainsFunc(events, func(e roster.Event) bool { return e.Stay == stay && e.ReportID() == id })
}
