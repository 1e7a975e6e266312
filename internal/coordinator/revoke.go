package coordinator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/roster"
	"github.com/harborline/harborline/internal/sys/wait"
)

// decidingKeys is how long a request waits for a new roster to hear which keys a majority have.
const decidingKeys = 2 * time.Second

// unlessRevoked is given this coordinator's verdict on a token, and overrules it if the others have taken its key out.
func (s *server) unlessRevoked(c auth.Claims, err error) (auth.Claims, error) {
	if c.Scope == backend.Operator || c.Signer == "" {
		return c, err
	} else if cell.Read(s.cell, (*roster.State).Keys).Revoked[c.Signer] != 0 {
		return auth.Claims{}, auth.ErrForged
	} else if len(s.cell.Unrecorded([]string{c.Signer})) > 0 { // it is on its way in, or was taken out before a restore
		return auth.Claims{}, unavailable(roster.ErrUntrusted)
	}
	return c, err
}

// trusts reports whether this copy of the roster has a majority's word for a token's key. That it lists none against it is not enough.
func (s *server) trusts(who auth.Claims) bool {
	return who.Scope == backend.Operator || slices.Contains(cell.Read(s.cell, (*roster.State).Keys).Trusted, who.Signer)
}

// stillTrusted checks a request's key again, by a roster that has just caught up.
func (s *server) stillTrusted(r *http.Request) *refusal {
	if err := s.cell.CatchUp(r.Context()); err != nil {
		return unavailable(err)
	}
	ctx, cancel := context.WithTimeout(r.Context(), decidingKeys)
	defer cancel()
	for {
		who, err := s.unlessRevoked(requestOf(r).who, nil)
		if err != nil {
			return refuseToken(err)
		} else if s.trusts(who) {
			return nil
		} else if !wait.For(ctx, roster.TellEvery) {
			return unavailable(roster.ErrUntrusted)
		}
	}
}
