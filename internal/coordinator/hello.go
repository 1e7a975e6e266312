package coordinator

import (
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/harborline/harborline/backend"
	"github.com/harborline/harborline/internal/auth"
	"github.com/harborline/harborline/internal/coordinator/cell"
	"github.com/harborline/harborline/internal/coordinator/registrar"
	"github.com/harborline/harborline/internal/protocol/meet"
)

// hello is greet, with this coordinator's protocol named in every Welcome.
func (s *server) hello(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	answer, refused := s.greet(w, r)
	if welcome, ok := answer.(meet.Welcome); ok {
		if welcome.Trial && !s.passesOn(r) {
			if err := s.whyNoCalls(); err != nil {
				welcome.NoPlace = err.Error()
			}
		}
		answer = s.complete(r, welcome)
	}
	return answer, refused
}

// greet checks a Hello's token and body, and has the cell answer it.
func (s *server) greet(w http.ResponseWriter, r *http.Request) (any, *refusal) {
	g := cell.Greeting{PassesOn: s.passesOn(r)}
	unread := readJSON(w, r, maxHello, &g.Hello) // first, since it says how much it matters
	if refused := s.awaitHello(w, r, g.Hello); refused != nil {
		return nil, refused
	}
	claims, err := s.claims(r)
	switch {
	case errors.Is(err, auth.ErrForged): // perhaps only since its party joined
		claims, _ = auth.Peek(bearer(r))
		g.Distrust = err
	case err != nil && !errors.Is(err, auth.ErrRetired) && !errors.Is(err, auth.ErrExpired): // the registrar knows whether it joined in time
		return nil, refuseToken(err)
	case claims.Scope != backend.Join:
		return nil, refuse(http.StatusForbidden, "forbidden", "this needs a join token")
	case errors.Is(err, auth.ErrRetired):
		g.Distrust = err
	}
	if unread != nil && g.Distrust != nil {
		return nil, refuseToken(err)
	} else if unread != nil {
		return nil, unread
	}
	g.Who = s.callerOf(claims)
	h := g.Hello
	switch mismatch := meet.CheckProtocol(h.Protocol); {
	case mismatch != nil && err != nil:
		return nil, refuseToken(err)
	case mismatch != nil:
		if h.InTouch {
			s.cell.NoteMisfitParty(claims.Call)
		}
		return misfit(r.Context(), h, mismatch)
	case errors.Is(err, auth.ErrForged) && s.cell.OfFormerKeys(g.Who, h, fromPage(r)):
		return meet.Welcome{Answers: h.Note.Version, InTouch: h.InTouch, Refused: meet.Removed}, nil
	case h.Watch != 0:
		return s.watch(w, r, g.Who, h)
	case !h.Features.Has(claims.Needs) && !h.Trial && !h.Left:
		return nil, refuse(http.StatusForbidden, "forbidden", "this client is too old to obey its token's direct or relay_regions: it lacks %v", claims.Needs&^h.Features)
	}
	welcome, err := s.cell.Greet(r.Context(), g, httpLine{s, r, claims, h.Stay})
	if err == cell.ErrPassOn {
		return s.passOn(r, h)
	} else if err != nil {
		return nil, refuseHello(err)
	}
	if welcome.Place != nil {
		welcome.Stub = s.keys.StubMark(bearer(r), claims.Signer, h.Stay)
	}
	return fitFor(r, welcome), nil
}

// awaitHello returns when it is a Hello's turn, or refuses it.
func (s *server) awaitHello(w http.ResponseWriter, r *http.Request, h meet.Hello) *refusal {
	if h.Scout {
		return s.awaitSpareTurn(r)
	}
	if fromPage(r) {
		s.pages.Add(visitOf(r.Context()).from)
	}
	refused := s.awaitTurn(r, rankOf(visitOf(r.Context()), h), h.Waited())
	if refused != nil && fromPage(r) && refused.ComeBackMs > int(muteAfter.Milliseconds()) { // a page cannot close its own
		w.Header().Set("Connection", "close")
	}
	return refused
}

func bearer(r *http.Request) string {
	return strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
}

func fromPage(r *http.Request) bool { return r.Header.Get("Origin") != "" }

func (s *server) callerOf(c auth.Claims) registrar.Caller {
	epoch := time.Unix(0, 0)
	who := registrar.Caller{Call: c.Call, Party: c.Party, Issued: c.Issued.Sub(epoch), Signer: c.Signer, Profile: c.Profile, Regions: c.Regions}
	who.TakesOver = c.TakesOver
	who.Expires = min(c.Expires.Sub(epoch), who.Issued+s.cell.TokenLife()) // or its certificate and ticket would outlast the memory of its removal
	if !c.Since.IsZero() {
		who.Since = max(c.Since.Sub(epoch), time.Second)
	}
	return who
}

// claimsOf is for a party whose place has proved whose it is.
func claimsOf(who registrar.Caller) auth.Claims {
	return auth.Claims{Scope: backend.Join, Call: who.Call, Party: who.Party, Issued: time.Unix(0, int64(who.Issued))}
}

// refuseHello answers an error from the cell.
func refuseHello(err error) *refusal {
	switch e := err.(type) {
	case *refusal:
		return e
	case cell.TokenError:
		return refuseToken(e.Why)
	case cell.TooOften:
		return tooMany(e.Wait, e.Error())
	}
	switch err {
	case registrar.ErrCrowded, cell.ErrBusy:
		crowded := busy()
		crowded.Message = err.Error()
		return crowded
	case registrar.ErrBadHello, registrar.ErrStayReused:
		return malformed(err)
	}
	return unavailable(err)
}

// An httpLine is a request as a cell.Line.
type httpLine struct {
	s      *server
	r      *http.Request
	claims auth.Claims
	stay   uint64
}

func (l httpLine) Admit() error {
	if refused := l.s.admit(l.r, claimsOf(l.s.callerOf(l.claims))); refused != nil {
		return refused
	}
	return nil
}

func (l httpLine) Crowded() bool                          { return l.s.roomFor(l.r) == roomForNone }
func (l httpLine) Stopping() <-chan struct{}              { return l.s.stopping }
func (l httpLine) Withdraw()                              { l.s.storeWithdrawal(l.r.Context(), l.claims, l.stay) }
func (l httpLine) OfferWatch(w meet.Welcome) meet.Welcome { return l.s.offerWatch(w) }
