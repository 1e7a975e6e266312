package coordinator

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"

	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// A coordinator whose disk has failed, is full or hangs has no roster to answer from. It passes each Hello on to another, since its party may reach no other.

func fromCoordinator(r *http.Request) bool { return auth.PeerRole(r.TLS) == auth.Coordinator }

// passesOn is false for a Hello that has been passed on once.
func (s *server) passesOn(r *http.Request) bool {
	return s.group.Sick() && len(s.peers) > 1 && !fromCoordinator(r)
}

// passOn tries one peer. If that fails, the party asks again.
func (s *server) passOn(r *http.Request, h meet.Hello) (any, *refusal) {
	patience := cell.CommitPatience
	if h.Wait {
		patience += meet.MaxWait
	}
	ctx, stop := s.untilStopping(r.Context())
	defer stop()
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	w, err := s.asker.Hello(ctx, s.anyPeer(), bearer(r), h)
	if refused, ok := errors.AsType[*refusal](err); ok {
		return nil, refused
	} else if err != nil {
		return nil, unavailable(err)
	}
	w.Partial, w.Watch = true, 0 // so that the party turns to another if it can
	return fitFor(r, w), nil
}

// anyPeer draws another coordinator. There must be one.
func (s *server) anyPeer() string {
	n := len(s.peers)
	return s.peers[(s.id+1+rand.N(n-1))%n]
}
